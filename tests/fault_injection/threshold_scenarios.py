"""Faults in the mechanisms of `thresholds.py`. They run only with `--scenario` and its feature."""

import itertools
import signal

from tests.fault_injection.ending_scenarios import EndingScenarios

CONTROL_RELAY_POINTS = ("routing.relay_requested", "routing.relayed")
PART_POINTS = ("worker.task:send_complete_replies", "worker.task:send_complete_gradients")


class ThresholdScenarios(EndingScenarios):
    def find_host_at_point(self, points):
        """Return a member that has reached one of `points`."""
        self.choose_members(1)
        members = self.testbed.get_members()
        for host, point in itertools.product(members, points):
            host.arm_trigger(point, "continue")
        hosts = self.testbed.wait_until(
            lambda: [host for host in members if host.has_trigger_fired()], f"one of {points}"
        )
        for host in members:
            host.disarm_trigger()
        return self.rng.choice(hosts)

    def fail_stopped_host(self, role, host, kind, **details):
        """A trigger has stopped one process of `host`."""
        if kind == "pause":
            self.pause_host(f"pause_{role}", host)
        elif kind == "partition":
            self.split_network([host], self.list_other_nodes(host))
            fault_time = self.record_fault(f"partition_{role}", host, **details)
            host.send_signal(signal.SIGCONT)
            self.require_recovery(fault_time, [host])
            self.heal_network()
        else:
            fault_time = self.kill_hosts(f"{kind}_{role}", [host], **details)
            host.disk.replace() if kind == "destroy" else host.disk.lose_power()
            self.restart_corrupt_hosts([host], fault_time)

    def fail_relay(self, role, points, kind):
        """The relays change with the members, so a host that is no relay any more is replaced."""
        self.testbed.wait_for_members(self.testbed.hosts)
        for point in itertools.cycle(self.rng.sample(points, len(points))):
            host = self.find_host_at_point(points)
            host.arm_trigger(point, "pause")
            self.wait_for_trigger(host)
            if host.disarm_trigger():
                return self.fail_stopped_host(role, host, kind, point=point)

    def pause_control_relay(self):
        self.fail_relay("control_relay", CONTROL_RELAY_POINTS, "pause")

    def partition_control_relay(self):
        self.fail_relay("control_relay", CONTROL_RELAY_POINTS, "partition")

    def kill_control_relay(self):
        self.fail_relay("control_relay", CONTROL_RELAY_POINTS, self.rng.choice(["kill", "destroy"]))

    def fail_grid_relay(self):
        self.fail_relay("grid_relay", PART_POINTS, self.rng.choice(["kill", "pause", "partition"]))

    def kill_worker_in_relay_part(self):
        self.kill_worker_in_task(PART_POINTS, ["kill"])

    def wait_for_paced_commit(self):
        """The fault of the next scenario occurs during a commit that has just begun to wait."""
        self.testbed.wait_for_members(self.testbed.hosts)
        self.testbed.wait_for_commit()
        self.find_host_at_point(["commit.paced"])

    def list_listing_pieces(self):
        """Return the paths of each host that has any."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        for _ in range(2):  # The first commit of a generation replaces the listing.
            testbed.wait_for_commit()
        paths = {h: list(h.disk.state_directory.glob("commits/*-listing-*")) for h in testbed.hosts}
        assert any(paths.values()), "no host has a piece of the listing"
        return {host: paths[host] for host in testbed.hosts if paths[host]}

    def delete_listing(self):
        """Running hosts lose some pieces or all. Later commits must survive any two losses."""
        testbed, pieces = self.testbed, self.list_listing_pieces()
        hosts = self.rng.sample(list(pieces), self.rng.choice([1, len(pieces)]))
        self.record_fault("deleted_listing", *hosts)
        for path in itertools.chain(*(pieces[host] for host in hosts)):
            path.unlink(missing_ok=True)
        for _ in range(2):  # The first may have begun before the deletion.
            testbed.wait_for_commit()
        fault_time = self.kill_hosts("kill_all", testbed.hosts)
        for remaining in itertools.combinations(testbed.hosts, len(testbed.hosts) - 2):
            self.require_reported_commit(remaining)
        self.replace_hosts(testbed.hosts, fault_time)

    def corrupt_listing(self):
        """One bit flips in the pieces of two hosts. The next coordinator must read the others."""
        testbed, pieces = self.testbed, self.list_listing_pieces()
        hosts = self.rng.sample(list(pieces), 2)
        self.record_fault("corrupt_listing", *hosts)
        for path in itertools.chain(*(pieces[host] for host in hosts)):
            with path.open("r+b") as file:
                first_byte = file.read(1)[0]
                file.seek(0)
                file.write(bytes([first_byte ^ 4]))
        killed = self.rng.choice([[testbed.get_coordinator()], testbed.hosts])
        self.replace_hosts(killed, self.kill_hosts("kill_coordinator", killed))
