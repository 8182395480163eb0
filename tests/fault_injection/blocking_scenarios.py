"""Faults that last longer than the progress timeout. They run only with `--scenario`."""

from tests.fault_injection.record import Violation
from tests.fault_injection.scenarios import Scenarios
from tests.fault_injection.testbed import ViolationError

# More than twice the campaign's progress timeout, which doubles after a stall.
OUTAGE_SECONDS = 50


class BlockingScenarios(Scenarios):
    def lose_etcd_for_long(self):
        """No generation ends, and no step is replayed."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        testbed.wait_for_commit()
        testbed.kill_nodes(testbed.etcd_members)
        fault_time = self.record_fault("long_etcd_outage", *testbed.etcd_members)
        testbed.sleep(OUTAGE_SECONDS)
        testbed.start_etcd_members(testbed.etcd_members)
        self.require_no_recovery(fault_time)
        self.require_no_replay(fault_time)

    def freeze_coordinator_disk(self):
        """Every write to the coordinator's file system blocks. This needs 4 hosts."""
        self.testbed.wait_for_members(self.testbed.hosts)
        self.freeze_disk("frozen_coordinator_disk", self.choose_coordinator())

    def freeze_member_disk(self):
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        others = [host for host in testbed.hosts if host is not testbed.get_coordinator()]
        self.freeze_disk("frozen_member_disk", self.rng.choice(others))

    def freeze_disk(self, kind, host):
        testbed = self.testbed
        with host.disk.block_writes():
            fault_time = self.record_fault(kind, host)
            self.require_recovery(fault_time, [host])
            if testbed.get_coordinator() is host:
                raise ViolationError(Violation("P5", f"{host.name} is still the coordinator"))
            # An agent whose generation is stuck exits, which it can only do after the fault.
            host.may_exit = True
        testbed.kill_nodes([host])
        testbed.start_agents([host])
        testbed.wait_for_members(testbed.hosts, fault_time)
