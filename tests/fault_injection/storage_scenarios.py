"""Outages of S3 in each phase of a job. They run only with `--s3` and `--scenario`."""

import time

from shardembed.telemetry.status import read_latest_status
from tests.fault_injection.correlated_scenarios import CorrelatedScenarios
from tests.fault_injection.record import Violation
from tests.fault_injection.storage import COMMITS, INPUT, OUTPUT, PREFIXES, WARM_START
from tests.fault_injection.testbed import ViolationError
from tests.support.s3_outage import UNAVAILABLE_RESPONSE

# HTTP status 503, and a connection that closes without a response.
OUTAGE_RESPONSES = (UNAVAILABLE_RESPONSE, b"")
# After `status` has named the outage. The longest exceeds the campaign's progress timeout.
OUTAGE_SECONDS = (0, 3, 8, 25)
MAX_READ_AHEAD_STEP_COUNT = 2000
# In the order in which a job reaches them: the fault point, and the storage that it precedes.
START_POINTS = (
    ("cluster.listing", INPUT),
    ("cluster.statistics", INPUT),
    ("cluster.command:Restore", WARM_START),
    ("cluster.command:Evaluate", INPUT),  # The baseline of the quality gate.
)
RESTART_POINTS = (("cluster.phase:planning", COMMITS), ("cluster.command:Restore", COMMITS))
END_POINTS = (
    # After a resume, only an evaluation reads step 0. The final one can precede its command.
    ("input.read:0", INPUT),
    ("cluster.phase:exporting", OUTPUT),
    ("cluster.command:Export", OUTPUT),
    ("export.rename", OUTPUT),
)


class StorageScenarios(CorrelatedScenarios):
    def __init__(self, testbed, rng, proxies):
        super().__init__(testbed, rng)
        self.proxies = proxies

    def lose_storage_at_start(self):
        """An outage in each phase before the first step. It comes first, with `--no-start`."""
        testbed = self.testbed
        self.start_outage("storage_outage", testbed.hosts, PREFIXES, point="agent.launched")
        self.start_agents_in_outage(testbed.hosts)
        self.arm_hosts(START_POINTS[0][0])
        self.end_outage()
        self.lose_storage_at_points(START_POINTS)
        testbed.wait_for_members(testbed.hosts)

    def lose_input_in_training(self):
        self.lose_storage_in_training("input.read", INPUT)

    def lose_commit_url_in_commit(self):
        self.lose_storage_in_training(
            self.rng.choice(["cluster.snapshot", "commit.write"]), COMMITS
        )
        self.lose_all_disks()

    def lose_commit_url_in_restore(self):
        """All disks are lost, so the restore reads every row from the URL."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        fault_time = self.kill_hosts("lost_all_disks", testbed.hosts)
        for host in testbed.hosts:
            host.disk.replace()
        self.arm_hosts(RESTART_POINTS[0][0])
        testbed.start_agents(testbed.hosts)
        self.lose_storage_at_points(RESTART_POINTS)
        testbed.wait_for_members(testbed.hosts, fault_time)

    def lose_storage_on_one_host(self):
        """The others continue without it, and it joins after the outage. This needs 4 hosts."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        host = self.rng.choice([testbed.get_coordinator(), self.rng.choice(testbed.hosts)])
        prefixes = self.rng.choice([[INPUT], [COMMITS], PREFIXES])
        fault_time = self.start_outage("storage_outage_on_one_host", [host], prefixes)
        self.wait_for_failure(fault_time)
        testbed.wait_for_recovery(fault_time, [host])
        self.end_outage()
        testbed.wait_for_members(testbed.hosts, fault_time)

    def join_without_storage(self):
        testbed, host = self.testbed, self.replace_host()
        prefix = self.rng.choice([INPUT, COMMITS, OUTPUT])
        fault_time = self.start_outage("join_without_storage", [host], [prefix])
        self.start_agents_in_outage([host])
        self.require_no_recovery(fault_time)
        self.end_outage()
        testbed.wait_for_members(testbed.hosts, fault_time)

    def lose_storage_at_end(self):
        """An outage in the evaluation and in each part of the export. It needs `--no-export`."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        self.kill_hosts("kill_all", testbed.hosts)
        last_step = self.set_last_step()
        self.arm_hosts(END_POINTS[0][0])
        testbed.start_agents(testbed.hosts)
        self.lose_storage_at_points(END_POINTS)
        for host in testbed.hosts:
            host.may_exit = True
        testbed.wait_until(
            lambda: all(host.process.poll() is not None for host in testbed.hosts), "the end"
        )
        self.require_finished_job(testbed.hosts, last_step)

    def lose_storage_in_training(self, point, prefix):
        self.testbed.wait_for_members(self.testbed.hosts)
        self.arm_hosts(point)
        self.lose_storage_at_points([(point, prefix)])
        self.testbed.wait_for_commit()
        self.testbed.wait_for_members(self.testbed.hosts)

    def lose_storage_at_points(self, points):
        """The first point is armed. Each later one is armed while the previous outage lasts."""
        testbed = self.testbed
        for index, (point, prefix) in enumerate(points):
            testbed.wait_until(lambda: any(h.has_trigger_fired() for h in testbed.hosts), point)
            fault_time = self.start_outage("storage_outage", testbed.hosts, [prefix], point=point)
            for host in testbed.hosts:
                host.disarm_trigger()
            if point == "input.read":
                self.wait_for_failure(fault_time)
            self.wait_for_outage_status(fault_time, prefix, point)
            testbed.sleep(self.rng.choice(OUTAGE_SECONDS))
            for next_point, _ in points[index + 1 : index + 2]:
                self.arm_hosts(next_point)
            self.end_outage()

    def wait_for_failure(self, fault_time):
        """The hosts read this small input several epochs ahead, and commit until they lack it."""
        testbed, record = self.testbed, self.testbed.record
        max_step = record.get_committed_step() + MAX_READ_AHEAD_STEP_COUNT
        while not record.list_events("generation_failed", fault_time):
            if (step := record.get_committed_step()) > max_step:
                raise ViolationError(Violation("harness error", "the job ignores the outage"))
            testbed.wait_until(
                lambda previous_step=step: (
                    record.list_events("generation_failed", fault_time)
                    or record.get_committed_step() > previous_step
                ),
                "a commit or a failure",
            )

    def wait_for_outage_status(self, fault_time, prefix, point):
        names = (prefix, "commit.url") if prefix == COMMITS else (prefix,)

        def is_named():
            directories = [host.disk.state_directory for host in self.testbed.hosts]
            status = read_latest_status(directories)
            has_failed = any(proxy.failed_request_count for proxy in self.proxies.values())
            is_current = has_failed and status and status.time > fault_time
            return is_current and any(name in status.waiting_for for name in names)

        self.testbed.wait_until(is_named, f"a status that names {prefix} after {point}")

    def start_agents_in_outage(self, hosts):
        """Each must name the outage: in its status before it has joined, and then in an event."""
        testbed, start_time = self.testbed, time.time()

        def is_named(host):
            events = testbed.record.list_events("waiting", start_time, host=host.name)
            status = read_latest_status([host.disk.state_directory])
            reasons = [status.waiting_for if status else "", *(e["reason"] for e in events)]
            return any("storage is unavailable" in reason for reason in reasons)

        testbed.start_agents(hosts)
        testbed.wait_until(lambda: all(map(is_named, hosts)), "the starting agents' reports")
        testbed.sleep(self.rng.choice(OUTAGE_SECONDS))

    def arm_hosts(self, point):
        for host in self.testbed.hosts:
            host.arm_trigger(point, "block")

    def start_outage(self, kind, hosts, prefixes, **details):
        response = self.rng.choice(OUTAGE_RESPONSES)
        for host in hosts:
            self.proxies[host].failed_request_count = 0
            self.proxies[host].outage_responses = dict.fromkeys(prefixes, response)
        return self.record_fault(kind, *hosts, prefixes=prefixes, is_503=bool(response), **details)

    def end_outage(self):
        for proxy in self.proxies.values():
            proxy.outage_responses = {}
