"""A spare preloads while a member is silent. They need `--no-start` and `start_with_spare`."""

import signal

from shardembed.telemetry.status import read_latest_status
from tests.fault_injection.testbed import send_signal
from tests.fault_injection.threshold_scenarios import ThresholdScenarios

# Before the load, and between two of its reads.
PRELOAD_POINTS = ("cluster.preload", "commit.read")
# A host that has returned may not preload at once.
BACKOFF_SECONDS = 5


class SpareScenarios(ThresholdScenarios):
    def start_with_spare(self):
        testbed, member_count = self.testbed, len(self.testbed.hosts) - 1
        testbed.agent_arguments += ["--max-hosts", member_count]
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_generation(0, lambda names: len(names) == member_count, "all members")

    def wait_for_spare(self):
        testbed = self.testbed

        def find_spare():
            spares = [host for host in testbed.hosts if host not in testbed.get_members()]
            status = read_latest_status([testbed.get_coordinator().disk.state_directory])
            return status and status.spare_count == len(spares) == 1 and spares[0]

        self.choose_members(1)
        spare = testbed.wait_until(find_spare, "one spare")
        testbed.wait_for_commit()
        return spare

    def start_preload(self, point):
        """Return a silent member, the spare whose load is blocked, and the time of the fault."""
        testbed = self.testbed
        while True:
            spare = self.wait_for_spare()
            members = [h for h in testbed.get_members() if h is not testbed.get_coordinator()]
            spare.arm_trigger(point, "block")
            (member := self.rng.choice(members)).send_signal(signal.SIGSTOP)
            fault_time = self.record_fault("pause_host", member)
            if self.wait_for_trigger(spare):  # Not if the spare is still backing off.
                return member, spare, fault_time
            spare.disarm_trigger()
            member.send_signal(signal.SIGCONT)

    def return_during_preload(self):
        """The member returns before or after the load ends. Then any member is destroyed."""
        testbed, point = self.testbed, self.rng.choice(PRELOAD_POINTS)
        member, spare, _ = self.start_preload(point)
        self.record_fault("return_during_preload", member, spare, point=point)
        actions = [spare.disarm_trigger, lambda: member.send_signal(signal.SIGCONT)]
        for action in self.rng.sample(actions, 2):
            action()
            testbed.sleep(self.rng.choice([0, 0.05, 0.5]))
        for _ in range(self.rng.choice([0, 2])):  # The preloaded rows become obsolete.
            testbed.wait_for_commit()
        lost = self.rng.choice(testbed.get_members())
        self.destroy_hosts("lost_disks_1", [lost])
        self.set_partition([])
        testbed.start_agents([lost])

    def fail_during_preload(self):
        """The spare or one of its sources is killed, and the silent member may return."""
        testbed, point = self.testbed, self.rng.choice(PRELOAD_POINTS)
        member, spare, _ = self.start_preload(point)
        sources = [host for host in testbed.get_members() if host is not member]
        host = self.rng.choice([spare, self.rng.choice(sources)])
        fault_time = self.kill_hosts("kill_during_preload", [host], is_spare=host is spare)
        spare.disarm_trigger()
        if self.rng.random() < 0.5:
            self.require_recovery(fault_time, [member, host])
        member.send_signal(signal.SIGCONT)
        testbed.start_agents([host])
        testbed.wait_for_commit()

    def restore_during_preload(self):
        """The next generation waits for the load. Meanwhile another host may fail, or return."""
        testbed, point = self.testbed, self.rng.choice(PRELOAD_POINTS)
        member, spare, fault_time = self.start_preload(point)
        testbed.wait_until(
            lambda: testbed.record.list_events("phase_started", fault_time, phase="restoring"),
            "the restore",
        )
        testbed.sleep(self.rng.uniform(0, 2))
        others = [host for host in testbed.hosts if host not in (member, spare)]
        kind, host = self.rng.choice(["none", "return", "kill", "worker"]), self.rng.choice(others)
        self.record_fault(f"restore_during_preload_{kind}", spare, host, point=point)
        if kind == "return":
            member.send_signal(signal.SIGCONT)
        elif kind == "kill":
            testbed.kill_nodes([host])
        elif kind == "worker":
            send_signal(testbed.list_workers(self.rng.choice([host, spare])), signal.SIGKILL)
        testbed.sleep(self.rng.uniform(0, 5))
        spare.disarm_trigger()
        testbed.wait_for_recovery(fault_time)
        member.send_signal(signal.SIGCONT)
        testbed.start_agents([] if host.process else [host])

    def pause_member_before_view(self):
        """The others delete the files of the previous head, which the spare then preloads."""
        testbed, coordinator = self.testbed, self.choose_coordinator()
        spare = self.wait_for_spare()
        member = self.rng.choice([h for h in testbed.get_members() if h is not coordinator])
        coordinator.arm_trigger("commit.confirmation", "block")
        testbed.wait_until(coordinator.has_trigger_fired, "a commit")
        member.send_signal(signal.SIGSTOP)
        fault_time = self.record_fault("pause_member_before_view", member, spare)
        coordinator.disarm_trigger()
        testbed.wait_for_recovery(fault_time, [member])
        member.send_signal(signal.SIGCONT)
        testbed.sleep(BACKOFF_SECONDS)
