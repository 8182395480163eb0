"""The faults. Each scenario injects some, requires the promised reaction, and repairs the host.

Without notice, a scenario never corrupts more than two disks between two commits with full
redundancy, so the job must always continue. While at least three connected hosts remain, it must
continue before the repair.
"""

import shutil
import signal
import time

from tests.fault_injection.injector import FaultInjector
from tests.fault_injection.record import Violation
from tests.fault_injection.testbed import (
    LIVENESS_TIMEOUT_SECONDS,
    ViolationError,
    is_running,
    is_stopped,
    send_signal,
)

SLOW_HOST_SECONDS = 15
SLOW_HOST_SLICE_SECONDS = 0.02
COMMIT_POINTS = (
    "cluster.snapshot",
    "commit.create",
    "commit.write",
    "commit.fsync",
    "commit.synced",
    "commit.fsync_directory",
    "commit.rename",
    "commit.delete",
)
DISK_POINTS = ("commit.create", "commit.write", "commit.fsync", "commit.rename")
METADATA_POINTS = ("metadata.before_write", "metadata.after_write")
RECOVERY_POINTS = (
    "cluster.command:Begin",
    "cluster.command:Restore",
    "cluster.command:Train",
    "commit.read",
)
TASK_POINTS = ("worker.task:train_micro_batch", "worker.task")
# The tasks that write rows, and those that follow the first writes of a step.
WRITE_POINTS = tuple(
    f"worker.task:{name}"
    for name in ("update_rows", "install_rows", "publish_replicas", "install_replicas")
)
# Only jobs with the feature `dynamic_tables` reach these.
KEY_POINTS = ("worker.task:resolve_keys", "worker.keys_resolved", "worker.rows_reset")
UNDO_POINTS = ("undo.started", "undo.block", "undo.finished")
SNAPSHOT_POINTS = ("local_snapshot.begin", "local_snapshot.swept", "local_snapshot.stored")
SNAPSHOT_LOAD_POINTS = ("local_snapshot.loading", "local_snapshot.loaded", "commit.synced")

# The relative frequency of each method of Scenarios, by name.
SCENARIO_WEIGHTS = {}


def register_scenario(weight):
    def register(method):
        SCENARIO_WEIGHTS[method.__name__] = weight
        return method

    return register


class Scenarios(FaultInjector):
    @register_scenario(4)
    def kill_worker(self):
        (host,) = self.choose_members(1)
        workers = self.testbed.wait_until(lambda: self.testbed.list_workers(host), "workers")
        fault_time = self.record_fault("kill_worker", host)
        send_signal([self.rng.choice(workers)], signal.SIGKILL)
        self.testbed.wait_for_recovery(fault_time)

    @register_scenario(3)
    def hang_worker(self, points=TASK_POINTS):
        """Stop a worker in a task, and wake it after the rollback if it still exists."""
        (host,) = self.choose_members(1)
        host.arm_trigger(point := self.rng.choice(points), "pause")
        if self.wait_for_trigger(host):
            workers = self.testbed.list_workers(host)
            fault_time = self.record_fault("hang_worker", host, point=point)

            # A generation that was planned before the stop can start after it, without a rollback.
            def find_reaction_time():
                record = self.testbed.record
                if phases := record.list_events("phase_started", fault_time, phase="planning"):
                    return phases[0]["time"]
                return None if any(map(is_stopped, workers)) else fault_time

            reaction_time = self.testbed.wait_until(find_reaction_time, "the next generation")
            self.testbed.wait_for_recovery(reaction_time)
            if (seconds := time.time() - fault_time) > LIVENESS_TIMEOUT_SECONDS:
                message = f"the recovery from a hung worker of {host.name} took {seconds:.0f} s"
                raise ViolationError(Violation("P5", message))
            # Whether a surviving worker's write changes a digest depends on the memory layout.
            if host in self.testbed.get_members() and any(map(is_stopped, workers)):
                message = f"a worker of {host.name} that hangs in a task survived the rollback"
                raise ViolationError(Violation("fencing", message))
        host.disarm_trigger()
        host.send_signal(signal.SIGCONT)
        self.testbed.wait_for_commit()

    @register_scenario(2)
    def hang_worker_in_update(self):
        self.hang_worker(["worker.task:update_rows"])

    @register_scenario(4)
    def kill_worker_in_task(self, points=WRITE_POINTS + TASK_POINTS, actions=("kill", "crash")):
        (host,) = self.choose_members(1)
        point, action = self.rng.choice(points), self.rng.choice(actions)
        start_time = time.time()
        host.arm_trigger(point, action)
        self.wait_for_trigger(host)
        if host.disarm_trigger():
            self.record_fault(f"{action}_worker_in_task", host, point=point)
            self.testbed.wait_for_recovery(start_time)

    def kill_worker_in_key_task(self):
        self.kill_worker_in_task(KEY_POINTS)

    def kill_worker_after_first_update(self):
        self.kill_worker_in_task(["worker.task:publish_replicas"], ["kill"])

    @register_scenario(4)
    def fail_during_commit_on_failure(self):
        """Kill a worker, and then a second worker or a whole host while the first is handled."""
        testbed = self.testbed
        first, second = self.choose_members(1)[0], self.choose_members(1)[0]
        point, kills_host = self.rng.choice(UNDO_POINTS), self.rng.random() < 0.5
        workers = testbed.wait_until(lambda: testbed.list_workers(first), "workers")
        second.arm_trigger(point, "block")
        fault_time = self.record_fault("kill_worker", first)
        send_signal([self.rng.choice(workers)], signal.SIGKILL)
        if self.wait_for_trigger(second):
            if point == "undo.finished":  # The host continues until its commit's next point.
                second.disarm_trigger()
                second.arm_trigger(point := self.rng.choice(COMMIT_POINTS), "block")
                self.wait_for_trigger(second)
            if kills_host:
                fault_time = self.kill_hosts("kill_host_in_undo", [second], point=point)
            else:
                self.record_fault("kill_worker_in_undo", second, point=point)
                send_signal(testbed.list_workers(second)[:1], signal.SIGKILL)
        second.disarm_trigger()
        if second.process:
            testbed.wait_for_recovery(fault_time)
        else:
            self.restart_hosts([second], fault_time)

    @register_scenario(1)
    def kill_worker_template(self):
        (host,) = self.choose_members(1)
        workers = self.testbed.wait_until(lambda: self.testbed.list_workers(host), "workers")
        children = host.process.children()
        fault_time = self.record_fault("kill_worker_template", host, worker_count=len(workers))
        send_signal(children, signal.SIGKILL)
        self.testbed.wait_for_recovery(fault_time)

    @register_scenario(2)
    def kill_agent(self):
        """Kill only the agent. Its workers must die with it."""
        (host,) = self.choose_members(1)
        processes, host.may_exit = host.list_processes(), True
        host.process.kill()
        fault_time = self.record_fault("kill_agent", host)
        self.testbed.wait_until(lambda: not any(map(is_running, processes)), "workers to exit")
        host.kill()
        self.restart_hosts([host], fault_time)

    @register_scenario(2)
    def kill_coordinator(self):
        host = self.choose_coordinator()
        self.restart_hosts([host], self.kill_hosts("kill_coordinator", [host]))

    @register_scenario(1)
    def terminate_agent(self):
        (host,) = self.choose_members(1)
        fault_time = self.terminate_hosts("terminate_agent", [host])
        self.testbed.wait_until(lambda: self.collect_exit(host), "an exit after SIGTERM")
        self.restart_hosts([host], fault_time)

    @register_scenario(3)
    def preempt_hosts(self):
        """Any hosts but all get SIGTERM. Nothing is lost or replayed when their disks go."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, self.rng.randint(1, len(testbed.hosts) - 1))
        fault_time = self.terminate_hosts("preemption", hosts)
        self.delete_disks_at_exit(hosts)
        self.restart_corrupt_hosts(hosts, fault_time)
        self.require_no_replay(fault_time)

    @register_scenario(4)
    def preempt_hosts_during_fault(self):
        """The other fault comes just before the signals or just after them."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        other, *candidates = self.rng.sample(testbed.hosts, len(testbed.hosts))
        hosts = candidates[: self.rng.randint(1, len(candidates) - 1)]
        kind = self.rng.choice(["kill", "lost_disk", "pause", "partition", "etcd", "worker"])

        def inject_other_fault():
            if kind in ("kill", "lost_disk"):
                testbed.kill_nodes([other])
            if kind == "lost_disk":
                other.disk.replace()
            elif kind == "pause":
                other.send_signal(signal.SIGSTOP)
            elif kind == "partition":  # A leaving host cannot hand over anything until the repair.
                self.split_network(hosts[:1], self.list_other_nodes(hosts[0]))
            elif kind == "etcd":
                testbed.kill_nodes(testbed.etcd_members)
            elif kind == "worker":
                send_signal(testbed.list_workers(hosts[0])[:1], signal.SIGKILL)

        actions = [inject_other_fault, lambda: self.terminate_hosts(f"preemption_{kind}", hosts)]
        fault_time = time.time()
        for action in self.rng.sample(actions, 2):
            action()
            self.delete_disks_at_exit(hosts, timeout=self.rng.choice([0, 0.3, 1]))
        self.delete_disks_at_exit(hosts, timeout=self.rng.uniform(0, 12))
        self.set_partition([])
        other.send_signal(signal.SIGCONT)
        if kind == "etcd":
            testbed.start_etcd_members(testbed.etcd_members)
        if not other.process:
            testbed.start_agents([other])
        self.delete_disks_at_exit(hosts)
        self.restart_corrupt_hosts(hosts, fault_time)

    @register_scenario(4)
    def pause_member(self):
        self.pause_host("pause_host", *self.choose_members(1))

    @register_scenario(3)
    def pause_coordinator(self):
        self.pause_host("pause_coordinator", self.choose_coordinator())

    @register_scenario(3)
    def pause_coordinator_at_write(self):
        """The old coordinator continues its metadata write after it has been replaced."""
        host = self.choose_coordinator()
        host.arm_trigger(point := self.rng.choice(METADATA_POINTS), "pause")
        if self.wait_for_trigger(host):
            fault_time = self.record_fault("pause_coordinator_at_write", host, point=point)
            self.require_recovery(fault_time, [host])
        host.disarm_trigger()
        host.send_signal(signal.SIGCONT)
        self.testbed.wait_for_commit()

    @register_scenario(3)
    def lose_power_in_commit(self):
        point = self.rng.choice(COMMIT_POINTS + METADATA_POINTS)
        host = self.choose_coordinator() if point in METADATA_POINTS else self.choose_members(1)[0]
        host.arm_trigger(point, "pause")
        self.wait_for_trigger(host)
        fault_time = self.kill_hosts("power_loss_in_commit", [host], point=point)
        host.disarm_trigger()
        host.disk.lose_power()
        self.restart_hosts([host], fault_time)

    @register_scenario(4)
    def lose_power_in_local_snapshot(self):
        """Any hosts restart at once. Their snapshots may be corrupt, or a second fault may follow.

        Only jobs with the feature `local_snapshots` take any between their frequent commits.
        """
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, self.rng.choice([1, 1, 2, len(testbed.hosts)]))
        point, sequel = self.rng.choice(SNAPSHOT_POINTS), self.rng.choice(["", "corrupt", "kill"])
        testbed.sleep(self.rng.uniform(0, 1))
        hosts[0].arm_trigger(point, "pause")
        testbed.poll_until(hosts[0].has_trigger_fired, 2)
        fault_time = self.kill_hosts("power_loss_in_snapshot", hosts, point=point, sequel=sequel)
        hosts[0].disarm_trigger()
        for host in hosts:
            host.disk.lose_power()
            if sequel == "corrupt":
                host.disk.corrupt_files(self.rng, "snapshots/*")
        second = self.rng.choice(testbed.hosts)
        if sequel == "kill":
            second.arm_trigger(point := self.rng.choice(SNAPSHOT_LOAD_POINTS), "pause")
        testbed.start_agents(hosts)
        if sequel == "kill":
            testbed.wait_until(
                lambda: second.has_trigger_fired() or testbed.record.list_generations(fault_time),
                "a restore",
            )
            fault_time = self.kill_hosts("power_loss_in_restore", [second], point=point)
            second.disarm_trigger()
            second.disk.lose_power()
            testbed.start_agents([second])
        testbed.wait_for_members(testbed.hosts, fault_time)

    @register_scenario(1)
    def hang_agent_thread(self):
        """One thread hangs while the agent's heartbeats and lease continue."""
        (host,) = self.choose_members(1)
        start_time = time.time()
        host.arm_trigger(point := self.rng.choice(["cluster.step", "commit.fsync"]), "block")
        if self.wait_for_trigger(host):
            self.testbed.wait_for_recovery(
                self.record_fault("hang_agent_thread", host, point=point)
            )
            self.hang_intervals.append((start_time, time.time()))
        host.disarm_trigger()
        self.testbed.wait_for_commit()
        # A host whose fsync hangs has a degraded disk, and stays out for at least 5 minutes.
        if point == "commit.fsync" and self.is_penalized(host, start_time, resource="disk"):
            self.restart_straggler(host)

    @register_scenario(4)
    def isolate_hosts(self):
        hosts = self.choose_members(self.rng.choice([1, 1, 2]))
        side = hosts + self.rng.sample(self.testbed.etcd_members, self.rng.randint(0, 1))
        self.split_network(side, self.list_other_nodes(*side))
        self.require_recovery(self.record_fault("full_partition", *side), hosts)
        self.heal_network()

    @register_scenario(3)
    def isolate_host_from_peers(self):
        """The host keeps its lease, and so does the coordinator."""
        is_coordinator = self.rng.random() < 0.5
        host = self.choose_coordinator() if is_coordinator else self.choose_members(1)[0]
        self.split_network([host], [peer for peer in self.testbed.hosts if peer is not host])
        self.require_recovery(self.record_fault("partition_from_peers", host), [host])
        self.heal_network()

    @register_scenario(2)
    def isolate_host_from_etcd(self):
        is_coordinator = self.rng.random() < 0.5
        host = self.choose_coordinator() if is_coordinator else self.choose_members(1)[0]
        self.split_network([host], self.testbed.etcd_members)
        self.record_fault("partition_from_etcd", host)
        self.testbed.sleep(self.rng.uniform(3, 7))
        self.testbed.wait_for_commit()
        self.heal_network()

    @register_scenario(3)
    def partition_one_way(self):
        (host,) = self.choose_members(1)
        is_outgoing = self.rng.random() < 0.5
        others = self.list_other_nodes(host)
        self.set_partition([(host, node) if is_outgoing else (node, host) for node in others])
        fault_time = self.record_fault("one_way_partition", host, is_outgoing=is_outgoing)
        self.require_recovery(fault_time, [host])
        self.heal_network()

    @register_scenario(4)
    def partition_pair(self):
        self.choose_members(1)
        first, second = self.rng.sample(self.testbed.get_members(), 2)
        self.set_partition([(first, second), (second, first)][: self.rng.randint(1, 2)])
        self.record_fault("pair_partition", first, second)
        self.testbed.sleep(1)
        self.testbed.wait_for_commit()
        self.heal_network()

    @register_scenario(2)
    def lose_disks(self):
        hosts = self.choose_members(self.rng.randint(1, 2))
        fault_time = self.kill_hosts(f"lost_disks_{len(hosts)}", hosts)
        for host in hosts:
            host.disk.replace()
        self.restart_corrupt_hosts(hosts, fault_time)

    @register_scenario(2)
    def restore_old_disk(self):
        (host,) = self.choose_members(1)
        if not host.disk.has_backup:
            fault_time = self.kill_hosts("kill_host", [host])
            host.disk.save_backup()
            self.restart_corrupt_hosts([host], fault_time)
            self.testbed.wait_for_commit()
        fault_time = self.kill_hosts("old_disk", [host])
        host.disk.restore_backup()
        self.restart_corrupt_hosts([host], fault_time)

    @register_scenario(2)
    def corrupt_disk(self):
        """Corrupt files under a running agent, and lose another disk so that they are needed."""
        corrupt, lost = self.choose_members(2)
        corrupt.disk.corrupt_files(self.rng)
        self.record_fault("corrupt_disk", corrupt)
        self.testbed.sleep(self.rng.uniform(0, 2))
        fault_time = self.kill_hosts("lost_disks_1", [lost])
        lost.disk.replace()
        self.require_recovery(fault_time, [lost])
        # A host verifies its files when it joins, which ends the silent corruption.
        fault_time = self.kill_hosts("kill_host", [corrupt])
        self.restart_corrupt_hosts([corrupt, lost], fault_time)

    @register_scenario(3)
    def fill_disk(self):
        (host,) = self.choose_members(1)
        host.disk.fill()
        self.record_fault("full_disk", host)
        step = self.testbed.record.get_committed_step
        for _ in range(3):
            previous_step = step()
            self.testbed.wait_until(
                lambda previous=previous_step: host.disk.fill() or step() > previous,
                f"a commit while the disk of {host.name} is full",
            )
        host.disk.delete_filler()
        self.testbed.wait_for_commit()

    @register_scenario(2)
    def fail_disk_call(self):
        (host,) = self.choose_members(1)
        host.arm_trigger(point := self.rng.choice(DISK_POINTS), "io_error")
        self.wait_for_trigger(host)
        if host.disarm_trigger():
            self.record_fault("io_error", host, point=point)
        self.testbed.wait_for_commit()

    @register_scenario(4)
    def fail_etcd_leader(self):
        testbed, action = self.testbed, self.rng.choice(["kill", "pause", "isolate"])
        leader = testbed.get_etcd_leader()
        if action == "kill":
            leader.kill()
        elif action == "pause":
            leader.send_signal(signal.SIGSTOP)
        else:
            self.split_network([leader], self.list_other_nodes(leader, *testbed.hosts))
        self.record_fault(f"{action}_etcd_leader", leader)
        testbed.sleep(2)
        testbed.wait_for_commit()
        if action == "kill":
            testbed.start_etcd_members([leader])
        leader.send_signal(signal.SIGCONT)
        self.heal_network()

    @register_scenario(2)
    def lose_etcd(self):
        """Lose the quorum, and then bring etcd back with its own data, no data or old data."""
        testbed, data = self.testbed, self.rng.choice(["kept", "emptied", "restored"])
        members = testbed.etcd_members
        if data == "restored":
            testbed.kill_nodes(members)
            for member in members:
                shutil.copytree(member.directory / "data", member.directory / "backup")
            self.record_fault("etcd_outage_data_kept", *members)
            testbed.start_etcd_members(members)
            for _ in range(3):
                testbed.wait_for_commit()
        testbed.kill_nodes(members)
        self.record_fault(f"etcd_outage_data_{data}", *members)
        for member in members if data != "kept" else ():
            shutil.rmtree(member.directory / "data")
            if data == "restored":
                (member.directory / "backup").rename(member.directory / "data")
        testbed.sleep(self.rng.uniform(0, 6))
        testbed.start_etcd_members(members)
        testbed.wait_for_commit()

    @register_scenario(5)
    def fail_during_recovery(self):
        testbed = self.testbed
        first, second = self.choose_members(2)
        point = self.rng.choice(RECOVERY_POINTS)
        action = self.rng.choice(["kill", "pause", "partition"])
        second.arm_trigger(point, "pause")
        first.send_signal(signal.SIGSTOP)
        fault_time = self.record_fault("pause_host", first)
        if self.wait_for_trigger(second):
            if action == "kill":
                second.kill()
            elif action == "partition":
                self.split_network([second], self.list_other_nodes(second))
                second.send_signal(signal.SIGCONT)
            self.record_fault(f"{action}_during_recovery", second, point=point)
            self.require_recovery(fault_time, [first, second])
        second.disarm_trigger()
        for host in (first, second):
            host.send_signal(signal.SIGCONT)
        if not second.process:
            testbed.start_agents([second])
        self.heal_network()

    @register_scenario(1)
    def lose_power_and_etcd(self):
        self.lose_power_on_all_hosts(is_etcd_emptied=True)

    @register_scenario(1)
    def lose_power_on_all_hosts(self, is_etcd_emptied=False):
        """Cut the power as soon as a commit is reported."""
        testbed = self.testbed
        testbed.wait_for_commit()
        self.kill_hosts("power_loss_on_all", testbed.hosts, is_etcd_emptied=is_etcd_emptied)
        for host in testbed.hosts:
            host.disk.lose_power()
        if is_etcd_emptied:
            testbed.kill_nodes(testbed.etcd_members)
            for member in testbed.etcd_members:
                shutil.rmtree(member.directory / "data")
            testbed.start_etcd_members(testbed.etcd_members)
        self.restart_all_hosts(is_etcd_emptied)

    @register_scenario(0)
    def lose_three_hosts(self):
        """The job continues if the right pieces remain. Otherwise it must wait and say why."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, 3)
        log_path = (
            next(host for host in testbed.hosts if host not in hosts).directory / "output.log"
        )
        log_size = log_path.stat().st_size
        fault_time = self.kill_hosts("three_hosts_lost", hosts)

        def has_reacted():
            is_explained = b"cannot be restored" in log_path.read_bytes()[log_size:]
            return is_explained or testbed.record.list_generations(fault_time)

        testbed.wait_until(has_reacted, "a recovery, or a message that names the missing files")
        testbed.start_agents(hosts)
        testbed.wait_for_members(hosts, fault_time)

    @register_scenario(0)
    def flip_replica_bit(self):
        self.testbed.wait_for_members(self.testbed.hosts)
        host = self.rng.choice(self.testbed.hosts)
        host.arm_trigger("step.applied", "flip_replica_bit")
        self.wait_for_trigger(host)
        if host.disarm_trigger():
            self.record_fault("flipped_replica_bit", host)
        for _ in range(2):
            self.testbed.wait_for_commit()

    @register_scenario(1)
    def slow_down_host(self):
        self.testbed.wait_for_members(self.testbed.hosts)
        self.run_slow_host(self.rng.choice(self.testbed.hosts), SLOW_HOST_SECONDS)

    def run_slow_host(self, host, seconds):
        """Let `host` run for a tenth of the time. That is not a failure."""
        processes, start_time = host.list_processes(), self.record_fault("slow_host", host)
        while time.time() < start_time + seconds:
            send_signal(processes, signal.SIGSTOP)
            time.sleep(9 * SLOW_HOST_SLICE_SECONDS)
            send_signal(processes, signal.SIGCONT)
            time.sleep(SLOW_HOST_SLICE_SECONDS)
        self.require_no_recovery(start_time)
        if self.is_penalized(host, start_time):
            self.restart_straggler(host)

    def is_penalized(self, host, start_time, **fields):
        findings = self.testbed.record.list_events("straggler_found", start_time, **fields)
        return any(event["expiry_time"] and event["name"] == host.name for event in findings)

    def lose_packets(self):
        (host,) = self.choose_members(1)
        host.drop_random_packets(percent=20)
        self.require_link_straggler(host)
        host.drop_packets_from([])
        self.restart_straggler(host)

    def throttle_coordinator_link(self):
        host = self.testbed.get_coordinator()
        host.limit_link("2mbit")
        self.require_link_straggler(host)
        host.limit_link("100gbit")
        self.restart_straggler(host)

    def require_link_straggler(self, host):
        """The job names only the link of `host`, and continues without it."""
        fault_time = self.record_fault("degrade_link", host)

        def list_findings():
            events = self.testbed.record.list_events("straggler_found")
            return [event for event in events if event["time"] > fault_time]

        self.testbed.wait_until(lambda: any(e["expiry_time"] for e in list_findings()), "a penalty")
        self.testbed.wait_for_recovery(fault_time, [host])
        named = {(event["name"], event["resource"]) for event in list_findings()}
        if named != {(host.name, "link")}:
            raise ViolationError(Violation("stragglers", f"expected {host.name}, named {named}"))

    def restart_straggler(self, host):
        self.testbed.kill_nodes([host])
        self.testbed.start_agents([host])
        self.testbed.wait_for_members(self.testbed.hosts, time.time())

    def run_without_faults(self, seconds):
        start_time = time.time()
        self.testbed.sleep(seconds)
        self.require_no_recovery(start_time)
