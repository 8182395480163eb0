"""Hosts that cannot help, and partitions between groups. They run only with `--scenario`."""

import itertools
import time

from tests.fault_injection.injector import REDUNDANT_HOST_COUNT
from tests.fault_injection.location_scenarios import LocationScenarios

# Enough for an agent's own records, but not for its share of the commits.
FREE_BYTES = 2**19


class MemberScenarios(LocationScenarios):
    def replace_host(self):
        """Return a host with an empty disk and no agent, once the others train without it."""
        (host,) = self.choose_members(1)
        fault_time = self.kill_hosts("lost_disks_1", [host])
        host.disk.replace()
        self.testbed.wait_for_recovery(fault_time, [host])
        return host

    def join_with_full_disk(self):
        testbed, host = self.testbed, self.replace_host()
        reserve_path = host.disk.state_directory.with_name("reserve")
        reserve_path.write_bytes(bytes(FREE_BYTES))
        host.disk.fill()
        reserve_path.unlink()
        fault_time = self.record_fault("join_with_full_disk", host)
        testbed.start_agents([host])
        self.wait_for_reason(fault_time, f"{host.name}: no plan fits")
        self.require_no_recovery(fault_time)
        host.disk.delete_filler()
        testbed.wait_for_members(testbed.hosts, fault_time)

    def join_with_other_token(self):
        testbed, host = self.testbed, self.replace_host()
        host.command_prefix = ["env", "SHARDEMBED_TOKEN=another-token"]
        fault_time = self.record_fault("join_with_other_token", host)
        testbed.start_agents([host])
        host.command_prefix = []
        self.require_refusal(host)
        self.require_no_recovery(fault_time)
        testbed.start_agents([host])
        testbed.wait_for_members(testbed.hosts, fault_time)

    def partition_groups(self):
        """Two hosts reach only each other and etcd. This needs 5 hosts."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, len(testbed.hosts))
        self.split_network(hosts[:2], hosts[2:])
        fault_time = self.record_fault("group_partition", *hosts[:2])
        testbed.wait_for_recovery(fault_time, hosts[:2])
        self.heal_network()

    def partition_chain(self):
        """Each host is cut off from the next, so every second one can train. It needs 5 hosts."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        pairs = list(itertools.pairwise(self.rng.sample(testbed.hosts, len(testbed.hosts))))
        self.set_partition(pairs + [pair[::-1] for pair in pairs])
        testbed.wait_for_recovery(self.record_fault("chain_partition", *testbed.hosts))
        self.heal_network()

    def replace_spare_coordinator(self, spare, members):
        """Restart `spare`. Return the member that commits next, which needs no new generation."""
        testbed = self.testbed
        fault_time = self.kill_hosts("cut_off_spare_coordinator", [spare])
        testbed.start_agents([spare])

        def find_committing_member():
            for election in testbed.record.list_events("coordinator_elected", fault_time)[-1:]:
                commits = testbed.record.list_events("step_committed", election["time"])
                if commits and testbed.get_coordinator() in members:
                    return testbed.get_coordinator()
            return None

        return testbed.wait_until(find_committing_member, "a commit with a member as coordinator")

    def cut_off_spares(self):
        """Most agents are cut-off spares, and the coordinator restarts. This needs 7 hosts."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        self.kill_hosts("kill_all", testbed.hosts)
        testbed.agent_arguments += ["--max-hosts", REDUNDANT_HOST_COUNT]
        start_time = time.time()
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_recovery(start_time)
        testbed.wait_for_commit()
        members, coordinator = testbed.get_members(), testbed.get_coordinator()
        self.split_network(members, [host for host in testbed.hosts if host not in members])
        if coordinator not in members:
            coordinator = self.replace_spare_coordinator(coordinator, members)
        fault_time = self.kill_hosts("cut_off_spares", [coordinator])
        testbed.start_agents([coordinator])
        testbed.wait_for_members(members, fault_time)
        self.heal_network()
        del testbed.agent_arguments[-2:]
        fault_time = self.kill_hosts("kill_all", testbed.hosts)
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, fault_time)
