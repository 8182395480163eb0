"""Sequences of faults that aim at one mechanism. They run only with `--scenario`."""

import collections
import contextlib
import itertools
import shutil
import signal

from tests.fault_injection.preemption_scenarios import PreemptionScenarios
from tests.fault_injection.record import Violation
from tests.fault_injection.testbed import ViolationError, is_stopped, send_signal

JOINING_HOST_POINTS = ("cluster.preload", "cluster.command:Restore")
MEMBER_POINTS = (
    "commit.early_segment",
    "commit.synced",
    "restore.permuted",
    "restore.prepared",
    "cluster.command:Train",
)
WORKER_KILL_COUNT = 6


class DirectedScenarios(PreemptionScenarios):
    def kill_workers_rapidly(self):
        """Kill workers at arbitrary instructions, also while an earlier kill is being handled."""
        testbed = self.testbed
        self.choose_members(1)
        for _ in range(WORKER_KILL_COUNT):
            host = self.rng.choice(testbed.hosts)
            self.record_fault("kill_worker_in_burst", host)
            send_signal(testbed.list_workers(host)[: self.rng.randint(1, 2)], signal.SIGKILL)
            testbed.sleep(self.rng.choice([0.01, 0.05, 0.5, 2]))
        for _ in range(2):
            testbed.wait_for_commit()

    def lose_two_disks_twice(self):
        """The first commit after the loss of one or two disks must survive any two more."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        first = self.rng.sample(testbed.hosts, self.rng.randint(1, 2))
        others = [host for host in testbed.hosts if host not in first]
        if self.rng.random() < 0.5:  # The others repair the files while they wait.
            self.split_network(first, self.list_other_nodes(*first))
        fault_time = self.kill_hosts(f"lost_disks_{len(first)}", first)
        for host in first:
            host.disk.replace()
        testbed.wait_for_recovery(fault_time, first)
        self.require_tolerance_of_two_losses(others)
        self.set_partition([])
        second = self.rng.sample(others, 2)
        fault_time = self.kill_hosts("lost_disks_2_after_repair", second)
        for host in second:
            host.disk.replace()
        testbed.start_agents(first + second)
        testbed.wait_for_members(testbed.hosts, fault_time)

    def require_tolerance_of_two_losses(self, hosts):
        """Kill `hosts`, restore the commit without each pair of their disks, and restart them."""
        testbed = self.testbed
        self.kill_hosts("power_loss_after_repair", hosts)
        for host in hosts:
            host.disk.lose_power()
        for remaining in itertools.combinations(hosts, len(hosts) - 2):
            self.require_reported_commit(remaining)
        testbed.start_agents(hosts)

    def fail_during_repair(self):
        """Lose a disk, and a second disk or the power of all hosts once pieces have been copied."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        coordinator = testbed.get_coordinator()
        first = self.rng.choice([host for host in testbed.hosts if host is not coordinator])
        others = [host for host in testbed.hosts if host is not first]
        coordinator.arm_trigger("commit.pieces_copied", "block")
        fault_time = self.kill_hosts("lost_disks_1", [first])
        first.disk.replace()
        second = []
        if self.wait_for_trigger(coordinator):
            lost = self.rng.choice(others)
            second = self.rng.choice([[lost], others])
            fault_time = self.kill_hosts("lost_disk_in_repair", second, lost=lost.name)
            for host in second:
                host.disk.lose_power()
            lost.disk.replace()
        coordinator.disarm_trigger()
        testbed.start_agents([first, *second])
        testbed.wait_for_members(testbed.hosts, fault_time)

    def preempt_starting_agents(self):
        """After a power loss on all, most agents get SIGTERM before they have imported anything."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        self.kill_hosts("power_loss_on_all", testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, len(testbed.hosts) - 2)
        for host in testbed.hosts:
            host.disk.lose_power()
        for host in hosts:
            host.arm_trigger("agent.launched", "pause")
        testbed.start_agents(testbed.hosts)
        testbed.wait_until(lambda: all(is_stopped(host.process) for host in hosts), "the launches")
        fault_time = self.terminate_hosts("preemption_at_launch", hosts)
        for host in hosts:
            host.disarm_trigger()
            host.send_signal(signal.SIGCONT)
        self.delete_disks_at_exit(hosts)
        testbed.start_agents(hosts)
        testbed.wait_for_members(testbed.hosts, fault_time)

    def restore_stale_snapshots(self):
        """All hosts lose power, and some or all return with older local snapshots."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, self.rng.choice([1, 2, len(testbed.hosts)]))
        testbed.sleep(self.rng.uniform(0.3, 1))
        for host in testbed.hosts:
            host.send_signal(signal.SIGSTOP)
        for host in hosts:
            shutil.rmtree(backup := host.directory / "stale-snapshots", ignore_errors=True)
            backup.mkdir()
            for path in host.disk.state_directory.glob("snapshots/*"):
                with contextlib.suppress(FileNotFoundError):
                    shutil.copy(path, backup)
        for host in testbed.hosts:
            host.send_signal(signal.SIGCONT)
        testbed.sleep(self.rng.choice([0.1, 0.5, 3]))
        fault_time = self.kill_hosts("stale_snapshots", testbed.hosts, stale_count=len(hosts))
        for host in testbed.hosts:
            host.disk.lose_power()
        for host in hosts:
            snapshot_directory = host.disk.state_directory / "snapshots"
            if self.rng.random() < 0.5:
                shutil.rmtree(snapshot_directory, ignore_errors=True)
            shutil.copytree(
                host.directory / "stale-snapshots", snapshot_directory, dirs_exist_ok=True
            )
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, fault_time)

    def restart_with_new_host(self):
        """The members return with their local snapshots, and one more host starts with them."""
        testbed, record = self.testbed, self.testbed.record
        testbed.wait_for_members(testbed.hosts)
        new, *members = self.rng.sample(testbed.hosts, len(testbed.hosts))
        fault_time = self.terminate_hosts("preemption", [new])
        self.delete_disks_at_exit([new])
        start_time = testbed.wait_for_recovery(fault_time, [new])["time"]

        def find_snapshot_step():
            events = record.list_events("local_snapshot_ended", start_time, is_stored=True)
            counts = collections.Counter(event["step"] for event in events)
            step = max((step for step in counts if counts[step] == len(members)), default=0)
            return step if step > record.get_committed_step() else None

        snapshot_step = testbed.wait_until(find_snapshot_step, "a local snapshot")
        fault_time = self.kill_hosts("power_loss_on_all", members)
        for host in members:
            host.disk.lose_power()
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, fault_time)
        if (start := record.list_generations(fault_time)[0][0])["step"] < snapshot_step:
            message = f"all members had a local snapshot of step {snapshot_step} before {start}"
            raise ViolationError(Violation("local snapshots", message))
        stops = record.list_events("stop_requested", fault_time, reason=f"{new.name} can join")
        if (count := len(stops)) > 1:
            raise ViolationError(Violation("joins", f"{count} stops for the join of {new.name}"))

    def flip_replica_bit_before_restart(self):
        """A local snapshot must not contain a step that read a corrupt replica."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        host = self.rng.choice(testbed.hosts)
        host.arm_trigger("step.applied", "flip_replica_bit")
        self.wait_for_trigger(host)
        if host.disarm_trigger():
            self.record_fault("flipped_replica_bit", host)
        testbed.sleep(self.rng.choice([0.1, 0.3, 0.6]))
        fault_time = self.kill_hosts("kill_all", testbed.hosts)
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, fault_time)

    def resume_with_full_disk(self):
        """All hosts lose power, and one has no space for the commit of its local snapshot."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        full = self.rng.choice(testbed.hosts)
        testbed.sleep(self.rng.uniform(0.3, 1.5))
        fault_time = self.kill_hosts("power_loss_with_full_disk", testbed.hosts)
        for host in testbed.hosts:
            host.disk.lose_power()
        full.arm_trigger("cluster.command:Restore", "block")
        testbed.start_agents(testbed.hosts)
        testbed.wait_until(full.has_trigger_fired, "a restore")
        full.disk.fill()
        full.disarm_trigger()
        testbed.wait_for_recovery(fault_time)
        full.disk.delete_filler()
        testbed.wait_for_commit()

    def fail_during_join(self):
        """A host leaves and joins again. Meanwhile any host loses power or a worker."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        joining, member = self.rng.sample(testbed.hosts, 2)
        fault_time = self.terminate_hosts("preemption", [joining])
        self.delete_disks_at_exit([joining])
        testbed.wait_for_recovery(fault_time, [joining])
        point = self.rng.choice(JOINING_HOST_POINTS + MEMBER_POINTS)
        target = joining if point in JOINING_HOST_POINTS else member
        if point == "commit.synced":  # In a commit whose segments the joining host loads.
            joining.arm_trigger("cluster.preload", "continue")
            testbed.start_agents([joining])
            testbed.wait_until(joining.has_trigger_fired, "a preload")
            joining.disarm_trigger()
            target.arm_trigger(point, "block")
        else:
            target.arm_trigger(point, "block")
            testbed.start_agents([joining])
        testbed.wait_until(
            lambda: target.has_trigger_fired() or joining in testbed.get_members(), "the join"
        )
        testbed.sleep(self.rng.choice([0, 0.5]))
        victim = self.rng.choice([joining, member, testbed.get_coordinator()])
        kills_worker = self.rng.random() < 0.3
        if target.has_trigger_fired() and kills_worker:
            self.record_fault("kill_worker_in_join", victim, point=point)
            send_signal(testbed.list_workers(victim)[:1], signal.SIGKILL)
        elif target.has_trigger_fired():
            self.kill_hosts("power_loss_in_join", [victim], point=point)
            victim.disk.lose_power()
        target.disarm_trigger()
        if not victim.process:
            testbed.start_agents([victim])
        testbed.wait_for_commit()
        testbed.wait_for_members(testbed.hosts, fault_time)
