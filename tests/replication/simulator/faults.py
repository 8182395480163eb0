"""Applies the faults of a schedule to a simulated cluster."""

import math

from shardembed.checkpoint.format.records import SHARED_ADDRESS
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.redundancy.groups import RedundancyGroup
from shardembed.replication.runs import find_disk_refusal
from tests.replication.simulator.agents import Agent, Disk
from tests.replication.simulator.cluster import get_address
from tests.replication.simulator.coordinator import HOST_SECONDS
from tests.replication.simulator.event_loop import Future
from tests.replication.simulator.generation import MANIFEST_BYTES, build_file, build_head
from tests.replication.simulator.network import POLL_SECONDS
from tests.replication.simulator.oracle import REACTION_SECONDS, PromiseExceeded
from tests.replication.simulator.schedules import COORDINATOR, NEWEST_HOST, RECEIVER

POINT_TIMEOUT_SECONDS = 10
URL_CHECK_SECONDS = 0.5
UNLIMITED_NOTICE_SECONDS = 120  # Such a notice never ends, so only a release is progress.
COMMIT_POINTS = ("commit", "publication", "confirmation", "report")
# These leave a notice usable, if one receiver has a working disk.
DISK_FAULTS = ("blocked_disk", "full_disk")
RATE_FAULTS = ("slow_link", "slow_outbound_link")


class FaultInjector:
    """Each kind of fault is a method with the arguments `agents` and `seconds`."""

    def __init__(self, cluster):
        self._cluster, self._loop = cluster, cluster.loop
        self._fault_time = self._end_time = 0.0

    def inject_faults(self, faults):
        """Return once all have ended, and the operator has done what the manual requires."""
        cluster = self._cluster
        for fault in faults:
            if fault.point:
                cluster.awaited_points[fault.point] = arrival = Future()
                self._loop.call_later(POINT_TIMEOUT_SECONDS, arrival.set_result)
                generation = cluster.coordinator and cluster.coordinator.generation
                if generation and fault.point in COMMIT_POINTS:
                    generation.commit_request.set_result()
                yield arrival
            yield fault.delay_seconds
            cluster.log(fault)
            self._fault_time = self._loop.now
            getattr(self, fault.kind)(self._select_agents(fault.hosts), fault.seconds)
            cluster.request_pass()
        yield max(0, self._end_time - self._loop.now)
        agents = [agent for agent in cluster.agents.values() if not agent.has_fault("full_disk")]
        other_disks = cluster.oracle.other_run_files
        for _ in range(3 - sum(not (a.is_leaving or a.disk in other_disks) for a in agents)):
            cluster.add_host()

    def resume_from_commit(self):
        """Do what `resume --from-commit` does, if only disks know the run."""
        cluster, oracle = self._cluster, self._cluster.oracle
        heads = [disk.get_head() for disk in oracle.list_existing_disks()]
        if not any(map(oracle.continues_report, [cluster.store.state.head, *heads])):
            raise PromiseExceeded("no record of the commit")
        if not (cluster.store.state.run or any(agent.run for agent in cluster.agents.values())):
            cluster.store.put_records(run=cluster.run)

    def _select_agents(self, hosts):
        cluster = self._cluster
        roles = {
            COORDINATOR: cluster.coordinator and cluster.coordinator.agent.address,
            RECEIVER: cluster.receiver_address,
            NEWEST_HOST: get_address(cluster.host_count - 1),
        }
        addresses = [roles.get(index) or get_address(index) for index in hosts]
        return [agent for address, agent in cluster.agents.items() if address in addresses]

    def _extend_faults(self, seconds):
        """Return when a fault of `seconds` ends."""
        self._end_time = max(self._end_time, self._loop.now + seconds)
        self._loop.call_later(seconds, self._cluster.request_pass)
        return self._loop.now + seconds

    def _set_fault(self, name, agents, seconds):
        for agent in agents:
            agent.fault_end_times[name] = self._extend_faults(seconds)

    def revoke_hosts(self, agents, seconds, keeps_disk=False):
        cluster, busy = self._cluster, []
        for coordinator in cluster.list_coordinators():
            generation = coordinator.generation
            busy += [coordinator.agent, *(generation.members.values() if generation else ())]
        cluster.oracle.first_signal_time = min(cluster.oracle.first_signal_time, self._loop.now)
        agents = [agent for agent in agents if not agent.is_leaving]
        cluster.leaving_agents.update(agents)
        self._loop.start_task(self._check_notices())
        for agent in agents:
            agent.signal_time, agent.keeps_disk = self._loop.now, keeps_disk
            agent.needs_release = agent in busy or len(agent.disk.files) > len(agent.disk.heads)
            if not agent.needs_release:
                self._loop.call_later(POLL_SECONDS, self._end_notice, [agent])
            else:
                self._loop.start_task(self._check_url(agent, agent in busy))
        if seconds < UNLIMITED_NOTICE_SECONDS:
            self._loop.call_later(seconds, self._end_notice, agents)

    def _check_url(self, agent, is_busy):
        """Mirrors `Departure`."""
        while (url := self._cluster.url) and agent.is_running:
            yield URL_CHECK_SECONDS
            if url.has_commit(agent.disk.get_head()):
                agent.is_disk_expendable, agent.needs_release = True, is_busy
                self._cluster.request_pass()
                return None if is_busy else self._end_notice([agent])

    def restart_hosts(self, agents, seconds):
        self.revoke_hosts(agents, seconds, keeps_disk=True)

    def _end_notice(self, agents):
        agents = [agent for agent in agents if agent.is_running]
        for agent in agents:
            self._cluster.end_agent(agent)

    def _check_notices(self):
        yield REACTION_SECONDS
        while disks := [agent.disk for agent in self._cluster.leaving_agents]:
            oracle, store = self._cluster.oracle, self._cluster.store
            heads = [oracle.stored_head, store.proposed_heads.get(store.state.generation)]
            heads = list(filter(None, heads))
            oracle.check_notice(heads, disks, *self._measure_notice(heads))
            if self._cluster.schedule.checks_departures:
                self._check_departures()
            yield POLL_SECONDS

    def _check_departures(self):
        """Both checks need a coordinator that hears the leaving hosts and a remaining one."""
        cluster, coordinator, now = self._cluster, self._cluster.coordinator, self._loop.now
        if not (coordinator and cluster.has_store_route(coordinator.agent)):
            return
        heard = [agent for agent in cluster.agents.values() if coordinator.is_heard(agent)]
        leaving = [a.disk for a in heard if a.is_leaving and a is not coordinator.agent]
        remaining = [a.disk for a in heard if not a.is_leaving]
        if not (leaving and remaining):
            return
        seconds = now - max(self._fault_time, cluster.change_time)
        cluster.oracle.check_departure(leaving, min(seconds, now - cluster.store.stall_end_time))
        if len(leaving) > 1 and len(remaining) > 1:
            cluster.oracle.check_further_loss(leaving, seconds)

    def _measure_notice(self, heads):
        """Return for how long nothing has prevented copies, and the rate to the best receiver."""
        cluster, oracle, now = self._cluster, self._cluster.oracle, self._loop.now
        agents = [a for a in cluster.list_peers() if a.disk not in oracle.other_run_files]
        start_time = max(self._fault_time, cluster.change_time)
        is_split = not cluster.coordinator or cluster.list_other_agents(cluster.coordinator)
        if is_split:
            start_time = max(start_time, cluster.peer_time)
        for agent in cluster.agents.values():
            start_time = max(start_time, agent.deletion_end_time)
            if agent.has_fault("blocked_disk"):
                start_time = max(start_time, agent.block_time + 2 * HOST_SECONDS)
            for name, end_time in agent.fault_end_times.items():
                if end_time <= now or name not in DISK_FAULTS + RATE_FAULTS:
                    start_time = max(start_time, end_time)
        receivers = [a for a in agents if not (a.is_leaving or any(map(a.has_fault, DISK_FAULTS)))]
        if not (receivers and oracle.is_restorable([agent.disk for agent in agents])):
            return 0, math.inf
        # Slow sources are needed only if the others lack a file, or all pieces must be copied.
        fast = [a for a in agents if not (a.is_leaving and a.fault_end_times.keys() & RATE_FAULTS)]
        is_avoidable = not is_split and all(
            oracle.is_readable(head, [agent.disk for agent in fast]) for head in heads
        )
        # While a receiver is slow itself, its attempts show nothing about the sources.
        is_avoidable = is_avoidable and not any(
            a.fault_end_times.keys() & RATE_FAULTS for a in receivers
        )
        rates = [a.get_outbound_rate() for a in (fast if is_avoidable else agents) if a.is_leaving]
        return now - start_time, min([*rates, max(a.get_inbound_rate() for a in receivers)])

    def crash_hosts(self, agents, seconds):
        for agent in agents:
            self._cluster.restart_agent(agent, seconds)
            self._extend_faults(seconds)

    def destroy_hosts(self, agents, seconds):
        """Each is replaced by a host with its address and an empty disk."""
        for agent in agents:
            self._cluster.stop_agent(agent, keeps_disk=False)
            disk = Disk(agent.address, agent.disk.rack)
            self._loop.call_later(seconds, self._cluster.start_agent, disk)

    def pause_hosts(self, agents, seconds):
        for agent in agents:
            agent.silence_time = self._loop.now if agent.is_reachable else agent.silence_time
        self._set_fault("pause", agents, seconds)
        self._loop.call_later(HOST_SECONDS, self._expire_lease, agents)

    def _expire_lease(self, agents):
        coordinator = self._cluster.coordinator
        if coordinator and coordinator.agent in agents and not coordinator.agent.is_reachable:
            self._cluster.end_term()

    def slow_links(self, agents, seconds):
        self._set_fault("slow_link", agents, seconds)

    def slow_outbound_links(self, agents, seconds):
        self._set_fault("slow_outbound_link", agents, seconds)

    def break_links(self, agents, seconds):
        """`agents` receive no piece from one other host, on any route."""
        source_address = get_address(self._cluster.generator.randrange(self._cluster.host_count))
        agents = [agent for agent in agents if agent.address != source_address]
        self._set_fault(("broken_link", source_address), agents, seconds)

    def lose_replies(self, agents, seconds):
        self._set_fault("lost_replies", agents, seconds)

    def delay_messages(self, agents, seconds):
        self._set_fault("delayed_messages", agents, seconds)

    def block_disks(self, agents, seconds):
        for agent in agents:
            agent.block_time = self._loop.now - agent.get_blocked_seconds()
        self._set_fault("blocked_disk", agents, seconds)

    def fill_disks(self, agents, seconds):
        self._set_fault("full_disk", agents, seconds)

    def fail_disks(self, agents, seconds):
        """They stay full for as long as their agents run."""
        for agent in agents:
            agent.fault_end_times["full_disk"] = math.inf

    def end_term(self, agents, seconds):
        """The coordinator loses its lease, and remains an agent."""
        self._cluster.end_term(HOST_SECONDS)

    def corrupt_pieces(self, agents, seconds):
        """The background verification finds the piece after `seconds`."""
        for agent in agents:
            if names := sorted(agent.disk.files.keys() - agent.disk.heads.keys()):
                name = self._cluster.generator.choice(names)
                agent.disk.corruption_times.setdefault(name, self._loop.now)
                self._loop.call_later(seconds, self._verify_disk, agent)
                self._cluster.oracle.has_loss = True

    def _verify_disk(self, agent):
        agent.corrupt_names.update(agent.disk.corruption_times)

    def add_host(self, agents, seconds):
        self._cluster.add_host()

    def _build_head_of_other_run(self, address):
        sequence, step = self._cluster.generator.choice([(0, 1), (1, 1000), (50, 1000)])
        group = RedundancyGroup((address,), 0)
        file = build_file(sequence, 1, "manifest-other", group, MANIFEST_BYTES, False)
        if self._cluster.schedule.has_legacy_heads:
            return build_head(file, sequence, 1, step)
        return build_head(file, sequence, 1, step, run_id="other", ancestry=(("nonce", sequence),))

    def add_host_of_other_run(self, agents, seconds):
        agent = self._cluster.add_host()
        disk, stored = agent.disk, self._cluster.store.state
        head = self._build_head_of_other_run(disk.address)
        disk.write_file(head.manifest.name, MANIFEST_BYTES)
        disk.write_head(head)
        disk.logged_step = head.step
        self._cluster.oracle.other_run_files[disk] = dict(disk.files)
        if stored.run and find_disk_refusal(agent.get_inventory(), stored.run, stored.head):
            self._cluster.stop_agent(agent)

    def empty_store_and_add_host_of_other_run(self, agents, seconds):
        self.empty_store(agents, seconds)
        if not self._cluster.schedule.has_legacy_heads:  # Those have only an order.
            self.add_host_of_other_run(agents, seconds)

    def set_url_of_other_run(self, agents, seconds):
        """The job restarts with that `commit.url`, which is removed after `seconds`."""
        self._cluster.url_head = self._build_head_of_other_run("commit.url")
        self._cluster.url_end_time = self._extend_faults(seconds)
        self._cluster.end_term()
        self._cluster.abort_members()

    def set_url(self, agents, seconds):
        """The job restarts with a new `commit.url`, which is slow for `seconds`."""
        cluster = self._cluster
        if cluster.url is None:
            cluster.url = Agent(cluster, SHARED_ADDRESS, disk := Disk(SHARED_ADDRESS, None))
            cluster.locations = Locations("", None, disk, None)
            cluster.oracle.disks.append(disk)
            cluster.oracle.url_disks.append(disk)
            for coordinator in cluster.list_coordinators():
                cluster.end_own_term(coordinator)
            self._cluster.abort_members()
        self._set_fault("slow_link", [cluster.url], seconds)

    def fill_disks_with_snapshots(self, agents, seconds):
        """They are obsolete after `seconds`."""
        for agent in agents:
            agent.disk.has_snapshots = True
            self._loop.call_later(seconds, Disk.delete_snapshots, agent.disk)
        self._extend_faults(seconds)

    def cut_store_routes(self, agents, seconds):
        """`agents` still reach all others. If one is the coordinator, the others elect a second."""
        cluster = self._cluster
        is_running = any(self._loop.now < disk.store_route_time for disk in cluster.oracle.disks)
        for agent in agents:
            agent.last_coordinator = cluster.find_coordinator(agent)
            end_time = self._extend_faults(seconds)
            agent.disk.store_route_time = max(agent.disk.store_route_time, end_time)
            self._loop.call_later(seconds, self._record_change)
        if not is_running:
            self._loop.start_task(cluster.run_partition())

    def _record_change(self, _):
        self._cluster.change_time = self._loop.now

    def stall_store(self, agents, seconds):
        store = self._cluster.store
        store.stall_end_time = max(store.stall_end_time, self._extend_faults(seconds))

    def stall_store_and_crash_coordinator(self, agents, seconds):
        self.stall_store(agents, seconds)
        self.crash_hosts(self._select_agents([COORDINATOR]), POLL_SECONDS)

    def delay_store_requests(self, agents, seconds):
        """The coordinator's running writes arrive after `seconds`, and its lease expires."""
        store = self._cluster.store
        store.delay_end_times = dict.fromkeys(store.delay_end_times, self._extend_faults(seconds))
        self._cluster.end_term(HOST_SECONDS)

    def restore_previous_head(self, agents, seconds):
        """The backup is from just before the last commit, so usually of the same generation."""
        store = self._cluster.store
        backups = [each for each in store.backups if each.head not in (None, store.state.head)]
        self._restore_backup(backups[-1] if backups else store.state)

    def empty_store(self, agents, seconds):
        self._restore_backup(self._cluster.store.backups[0])

    def restore_store(self, agents, seconds):
        backups = [each for each in self._cluster.store.backups if each.head]
        self._restore_backup(self._cluster.generator.choice(backups))

    def _restore_backup(self, backup):
        self._cluster.store.state, oracle = backup, self._cluster.oracle
        if oracle.stored_head not in (backup.head, oracle.reported_head):  # The store loses it.
            oracle.unreported_head, oracle.stored_head = oracle.stored_head, oracle.reported_head
        self._cluster.end_term()

    def stop_job(self, agents, seconds):
        self._cluster.is_stop_requested = True
