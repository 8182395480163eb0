"""Racks and spot waves. They need 9 or more hosts, and run only with `--scenario`."""

import math

from shardembed.redundancy.policy import LossTolerance
from shardembed.telemetry.status import read_latest_status
from tests.fault_injection.member_scenarios import MemberScenarios

NOTICE_SECONDS = 30


class CorrelatedScenarios(MemberScenarios):
    def destroy_rack(self):
        """Directly after a report, while the next commit may be running."""
        rack = self.choose_third()
        self.testbed.wait_for_commit()
        self.replace_hosts(rack, self.destroy_hosts("rack_loss", rack))

    def destroy_racks_in_turn(self):
        """The second third is lost as soon as `status` states that the others tolerate it."""
        first = self.choose_third()
        self.destroy_hosts("rack_loss", first)
        survivors = [host for host in self.testbed.hosts if host not in first]
        loss_count = math.ceil(len(survivors) / 3)
        self.wait_for_tolerance(survivors[0], LossTolerance(loss_count))
        second = self.rng.sample(survivors, loss_count)
        self.replace_hosts(first + second, self.destroy_hosts("second_rack_loss", second))

    def partition_rack(self):
        """The rack may keep its connections to etcd, and may have the coordinator."""
        testbed, rack = self.testbed, self.choose_third()
        reachable = testbed.etcd_members if self.rng.random() < 0.5 else []
        self.split_network(rack, self.list_other_nodes(*rack, *reachable))
        fault_time = self.record_fault("rack_partition", *rack, has_etcd=bool(reachable))
        self.require_recovery(fault_time, rack)
        self.heal_network()
        testbed.wait_for_members(testbed.hosts, fault_time)

    def destroy_declared_domain(self):
        """One of two failure domains is lost, which is more than a third of the hosts."""
        hosts = self.testbed.hosts
        domain = self.rng.sample(hosts, math.ceil(len(hosts) / 2))
        fault_time = self.kill_hosts("kill_all", hosts)
        for host in hosts:
            host.command_prefix = ["env", f"SHARDEMBED_FAILURE_DOMAIN=zone-{int(host in domain)}"]
        self.replace_hosts(hosts, fault_time)
        self.wait_for_tolerance(hosts[0], LossTolerance(len(domain), 1))
        self.replace_hosts(domain, self.destroy_hosts("domain_loss", domain))

    def exceed_tolerance(self):
        """The job waits, names the missing pieces, and continues when the disks return."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, len(testbed.hosts))
        observer, lost = hosts[0], hosts[3:]
        fault_time = self.kill_hosts("loss_beyond_tolerance", lost)

        def is_explained():
            status = read_latest_status([observer.disk.state_directory])
            is_named = status and "pieces are missing" in status.waiting_for
            return is_named and status.loss_tolerance is None

        testbed.wait_until(is_explained, "a status that names the missing pieces")
        self.replace_hosts(lost, fault_time)

    def revoke_half_with_notice(self):
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, math.ceil(len(testbed.hosts) / 2))
        self.revoke_hosts("spot_wave", hosts, NOTICE_SECONDS)

    def revoke_third_with_short_notice(self):
        self.revoke_hosts("short_spot_wave", self.choose_third(), self.rng.uniform(0, 1))

    def revoke_third_beside_lost_rack(self):
        """The leaving hosts have pieces without which the commit is unreadable."""
        rack = self.choose_third()
        others = [host for host in self.testbed.hosts if host not in rack]
        self.kill_hosts("rack_loss", rack)
        for host in rack:
            host.disk.replace()
        hosts = self.rng.sample(others, len(others) // 2)
        self.revoke_hosts("spot_wave_after_rack_loss", hosts, NOTICE_SECONDS)

    def choose_third(self):
        """Return adjacent, interleaved or random hosts. In half of the cases, one coordinates."""
        testbed, count = self.testbed, math.ceil(len(self.testbed.hosts) / 3)
        testbed.wait_for_members(testbed.hosts)
        first = self.rng.choice([testbed.get_coordinator(), self.rng.choice(testbed.hosts)])
        index = testbed.hosts.index(first)
        hosts = testbed.hosts[index:] + testbed.hosts[:index]
        random_hosts = [first, *self.rng.sample(hosts[1:], count - 1)]
        return self.rng.choice([hosts[:count], hosts[::3], random_hosts])

    def destroy_hosts(self, kind, hosts):
        """The others must continue without replacements. Return the time of the fault."""
        fault_time = self.kill_hosts(kind, hosts)
        for host in hosts:
            host.drop_all_packets()
            host.disk.replace()
        self.require_recovery(fault_time, hosts)
        return fault_time

    def revoke_hosts(self, kind, hosts, notice_seconds):
        """The hosts lose their disks when their agents exit, or when the notice ends."""
        fault_time = self.terminate_hosts(kind, hosts)
        self.delete_disks_at_exit(hosts, notice_seconds)
        self.testbed.kill_nodes(late_hosts := [host for host in hosts if host.process])
        for host in late_hosts:
            host.disk.replace()
        self.require_recovery(fault_time, hosts)
        self.replace_hosts([host for host in self.testbed.hosts if not host.process], fault_time)

    def replace_hosts(self, hosts, fault_time):
        self.set_partition([])
        self.testbed.start_agents(hosts)
        self.testbed.wait_for_members(self.testbed.hosts, fault_time)

    def wait_for_tolerance(self, host, expected):
        def is_stated():
            status = read_latest_status([host.disk.state_directory])
            return status and status.loss_tolerance == expected

        self.testbed.wait_until(is_stated, f"a status with the tolerance {expected}")
