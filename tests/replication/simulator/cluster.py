"""The simulated machines: starts and exits of agents, and elections."""

import random

from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.config.run_record import RunRecord
from tests.replication.simulator.agents import Agent, Disk
from tests.replication.simulator.coordinator import HOST_SECONDS, Coordinator
from tests.replication.simulator.event_loop import EventLoop
from tests.replication.simulator.membership import MembershipCoordinator
from tests.replication.simulator.network import LATENCY_SECONDS, POLL_SECONDS, Network
from tests.replication.simulator.oracle import Commit, Oracle, PromiseExceeded
from tests.replication.simulator.peers import PeerDecommission
from tests.replication.simulator.store import Store

RESTART_SECONDS = 5


def get_address(host_index):
    return f"host{host_index}:1"


class Cluster:
    def __init__(self, schedule, trace=None):
        self.schedule, self._trace = schedule, trace
        self.loop, self.generator = EventLoop(), random.Random(schedule.seed + 2**32)
        self.agents, self.manifests = {}, {}  # The running agents by address; by head.
        self.leaving_agents, self.peer_addresses = set(), set()
        self.oracle = Oracle(self.loop)
        self.store = Store(self.loop, self.oracle)
        self.network = Network(self.loop, self.generator, self.find_location)
        self.coordinator, self.receiver_address = None, get_address(0)
        self.replaced_coordinator = None  # It has no route to etcd, and so no lease.
        self.member_state = None  # Of the latest generation that has trained.
        self.peers = PeerDecommission(self)
        self.url, self.locations = None, Locations("", None, None, None)  # `url` is an `Agent`.
        self.awaited_points = {}  # A `Future` by fault point.
        self.url_head, self.url_end_time = None, 0.0
        self.is_stop_requested = self.is_commit_due = False
        self.host_count = self._agent_count = 0
        self.run = RunRecord(run_id="run")
        self.store.put_records(run=self.run)
        for _ in range(schedule.member_count + schedule.spare_count):
            self.add_host()
        self.loop.start_task(self._elect_coordinator(0))

    def log(self, *entries):
        if self._trace is not None:
            self._trace += [(self.loop.now, entry) for entry in entries]

    def reach_fault_point(self, name):
        if future := self.awaited_points.pop(name, None):
            self.loop.call_later(0, future.set_result)

    def get_url_head(self):
        if self.url:
            return self.url.disk.get_head()
        return self.url_head if self.loop.now < self.url_end_time else None

    def find_location(self, address):
        return self.url if self.url and address == self.url.address else self.agents.get(address)

    def has_store_route(self, agent):
        return self.loop.now >= agent.disk.store_route_time

    def list_coordinators(self):
        return [each for each in (self.coordinator, self.replaced_coordinator) if each]

    def find_coordinator(self, agent):
        """An agent learns of a new coordinator only from etcd."""
        if self.has_store_route(agent):
            return self.coordinator
        return (
            agent.last_coordinator if agent.last_coordinator in self.list_coordinators() else None
        )

    def list_other_agents(self, coordinator):
        return [a for a in self.list_peers() if self.find_coordinator(a) is not coordinator]

    def run_partition(self):
        """Runs until all agents reach etcd again."""
        lease_time = self.loop.now + HOST_SECONDS
        while any(self.loop.now < disk.store_route_time for disk in self.oracle.disks):
            yield POLL_SECONDS
            coordinator, replaced = self.coordinator, self.replaced_coordinator
            if replaced and self.has_store_route(replaced.agent):
                self.end_own_term(replaced)
            if coordinator is None or self.has_store_route(coordinator.agent):
                lease_time = self.loop.now + HOST_SECONDS
            elif self.loop.now > lease_time:
                self.end_own_term(self.replaced_coordinator)
                self.coordinator, self.replaced_coordinator = None, coordinator
                self.loop.start_task(self._elect_coordinator(0))
            self.peers.poll_agents()
            self.request_pass()

    def list_peers(self):
        """Without etcd, agents know only the addresses that a coordinator has named."""
        agents = self.agents.values()
        return [a for a in agents if a.is_reachable and a.address in self.peer_addresses]

    def record_commit(self, head, parent, manifest, members):
        self.manifests[head] = manifest
        files = [head.manifest, *(segment.file for segment in manifest.segments)]
        self.oracle.commits[head] = Commit(parent, files, [agent.disk for agent in members])

    def request_pass(self, _=None):
        for coordinator in self.list_coordinators():
            coordinator.request_pass()

    def add_host(self):
        index, rack_count = self.host_count, self.schedule.rack_count
        self.host_count += 1
        racks = self.schedule.host_racks or range(rack_count)
        rack = f"rack{racks[index % len(racks)]}" if racks else None
        return self.start_agent(Disk(get_address(index), rack))

    def start_agent(self, disk):
        if disk not in self.oracle.disks:
            self.oracle.disks.append(disk)
        self._agent_count += 1
        agent = Agent(self, f"{disk.address}/{self._agent_count}", disk)
        self.agents[disk.address] = agent
        self.log(f"{agent.agent_id} starts")
        self.change_time = self.loop.now
        self.request_pass()
        return agent

    def stop_agent(self, agent, keeps_disk=True):
        self.log(f"{agent.agent_id} exits, {keeps_disk=}")
        if agent.is_reachable:
            agent.silence_time = self.loop.now
        agent.is_running, self.change_time = False, self.loop.now
        del self.agents[agent.address]
        self.leaving_agents.discard(agent)
        if not keeps_disk:
            agent.disk.loss_time, self.oracle.has_loss = self.loop.now, True
        if self.coordinator and self.coordinator.agent is agent:
            self.end_term(HOST_SECONDS)
        elif self.replaced_coordinator and self.replaced_coordinator.agent is agent:
            self.end_own_term(self.replaced_coordinator)
        self.request_pass()

    def restart_agent(self, agent, seconds=RESTART_SECONDS):
        self.stop_agent(agent)
        self.loop.call_later(seconds, self.start_agent, agent.disk)

    def end_agent(self, agent):
        if agent.keeps_disk:
            self.restart_agent(agent)
        else:
            self.stop_agent(agent, keeps_disk=False)

    def refuse_agent(self, agent_id):
        for agent in [agent for agent in self.agents.values() if agent.agent_id == agent_id]:
            self.stop_agent(agent)

    def release_agents(self, agents):
        agents = [agent for agent in agents if agent.is_reachable]
        self.oracle.check_release([agent.disk for agent in agents])
        for agent in agents:
            agent.disk.is_released = not agent.keeps_disk
            self.end_agent(agent)

    def end_job(self, coordinator, agents):
        """The job is then started again. If all hosts are leaving, their disks must be kept."""
        others = self.list_other_agents(coordinator)
        self.end_own_term(coordinator)
        self.is_stop_requested &= not self.has_store_route(coordinator.agent)
        if not all(agent.is_leaving for agent in [*agents, *others]):
            self.release_agents([agent for agent in agents if agent.is_leaving])
        for agent in agents:
            if agent.is_reachable:
                self.restart_agent(agent)

    def abort_members(self):
        """End a generation that has outlived its coordinator."""
        if self.member_state and self.member_state.driver.task.is_done:
            self.member_state.abort_tasks()

    def end_own_term(self, coordinator):
        if coordinator is self.coordinator:
            self.end_term()
        elif coordinator:
            coordinator.end_term()
            self.replaced_coordinator, self.peer_time = None, self.loop.now + 2 * HOST_SECONDS

    def end_term(self, lease_seconds=LATENCY_SECONDS):
        """The requests and the writes that the coordinator has sent are still delivered."""
        if self.coordinator:
            self.coordinator.end_term()
            self.coordinator = None
            self.loop.start_task(self._elect_coordinator(lease_seconds))

    def _elect_coordinator(self, lease_seconds):
        def list_candidates():
            return [a for a in self.agents.values() if a.is_reachable and self.has_store_route(a)]

        self.peer_time = self.loop.now + 2 * HOST_SECONDS
        yield lease_seconds
        while self.store.is_stalled or not (candidates := list_candidates()):
            self.peers.poll_agents()
            yield POLL_SECONDS
        agent = self.generator.choice([a for a in candidates if not a.is_leaving] or candidates)
        self.log(f"{agent.agent_id} is elected")
        has_other_run = self.oracle.other_run_files or (self.get_url_head() and not self.url)
        if has_other_run and not (self.store.state.run or any(each.run for each in candidates)):
            raise PromiseExceeded("only disks know either of two runs")
        coordinator_type = MembershipCoordinator if self.schedule.has_membership else Coordinator
        self.coordinator, self.change_time = coordinator_type(self, agent), self.loop.now
        self.peers.poll_agents()
