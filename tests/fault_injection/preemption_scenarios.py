"""All hosts but one get SIGTERM together with another event. They run only with `--scenario`."""

import contextlib
import signal
import sys
import time

from shardembed.checkpoint.inspection import iterate_restored_shards, open_stored_commit
from shardembed.errors import ShardembedError
from shardembed.telemetry.status import read_latest_status
from tests.fault_injection.blocking_scenarios import BlockingScenarios
from tests.fault_injection.disks import run_command
from tests.fault_injection.injector import REDUNDANT_HOST_COUNT
from tests.fault_injection.record import Violation
from tests.fault_injection.testbed import ViolationError

LAST_POINTS = ("cluster.command:ReportTotals", "metadata.before_write:outcome")
REMAINING_STEP_COUNT = 60


class PreemptionScenarios(BlockingScenarios):
    def preempt_beside_silent_host(self):
        """The one that remains is paused or cut off for longer than the host timeout."""
        remaining, leaving = self.choose_remaining_host()
        if self.rng.random() < 0.5:
            remaining.send_signal(signal.SIGSTOP)
        else:
            self.split_network([remaining], self.list_other_nodes(remaining))
        self.testbed.sleep(self.rng.choice([0, 1, 5]))
        self.terminate_hosts("preemption_silent_host", leaving)
        self.delete_disks_at_exit(leaving, timeout=self.rng.uniform(8, 14))
        self.set_partition([])
        remaining.send_signal(signal.SIGCONT)
        self.delete_disks_at_exit(leaving)
        self.restart_from_one_disk(remaining)

    def preempt_with_broken_link(self):
        remaining, leaving = self.choose_remaining_host()
        self.split_network([remaining], [self.rng.choice(leaving)])
        self.terminate_hosts("preemption_broken_link", leaving)
        self.delete_disks_at_exit(leaving)
        self.set_partition([])
        self.restart_from_one_disk(remaining)

    def preempt_during_stop(self):
        """The remaining disk may be full until some time after the stop request."""
        remaining, leaving = self.choose_remaining_host()
        if is_full := self.rng.random() < 0.5:
            remaining.disk.fill()
        remaining.may_exit = True
        self.terminate_hosts("preemption_stop", leaving)
        with contextlib.suppress(OSError):  # The request outlasts the command's timeout.
            self.run_job_command(remaining, "stop", "--timeout", 1)
        self.delete_disks_at_exit(leaving, timeout=self.rng.uniform(2, 8))
        if is_full:
            remaining.disk.delete_filler()
        self.delete_disks_at_exit(leaving)
        self.testbed.wait_until(lambda: self.collect_exit(remaining), "the end of the stopped job")
        self.run_job_command(remaining, "resume")
        self.restart_from_one_disk(remaining)

    def preempt_at_last_commit(self):
        """It ends the job, so no scenario can follow it, and it needs `--no-export`."""
        testbed = self.testbed
        remaining, leaving = self.choose_remaining_host()
        self.kill_hosts("kill_all", testbed.hosts)
        self.set_last_step(REMAINING_STEP_COUNT)
        point = self.rng.choice(LAST_POINTS)
        for host in testbed.hosts:
            host.arm_trigger(point, "block")
        testbed.start_agents(testbed.hosts)
        testbed.wait_until(lambda: any(h.has_trigger_fired() for h in testbed.hosts), point)
        remaining.may_exit = True
        self.terminate_hosts("preemption_last_commit", leaving)
        testbed.sleep(1)
        for host in testbed.hosts:
            host.disarm_trigger()
        testbed.wait_until(lambda: all(h.process.poll() is not None for h in leaving), "the exits")
        self.require_commit_on(remaining)

    def preempt_beside_silent_spare(self):
        """All members leave while the only spare, which has no file, is paused or cut off."""
        testbed = self.testbed
        spare, members = self.create_spare()
        if is_paused := self.rng.random() < 0.5:
            spare.send_signal(signal.SIGSTOP)
        else:
            self.split_network([spare], self.list_other_nodes(spare))
        testbed.sleep(self.rng.choice([0, 1, 5]))
        self.terminate_hosts(f"preemption_{'paused' if is_paused else 'cut_off'}_spare", members)
        self.delete_disks_at_exit(members, timeout=self.rng.uniform(5, 12))
        self.set_partition([])
        spare.send_signal(signal.SIGCONT)
        self.delete_disks_at_exit(members)
        self.restart_from_one_disk(spare)

    def preempt_with_broken_link_to_spare(self):
        """All members leave, and the only spare reaches just one or two of them."""
        spare, members = self.create_spare()
        self.split_network([spare], self.rng.sample(members, self.rng.randint(1, 2)))
        self.terminate_hosts("preemption_broken_link_to_spare", members)
        self.delete_disks_at_exit(members)
        self.set_partition([])
        self.restart_from_one_disk(spare)

    def create_spare(self):
        """Return a spare with an empty disk, and the members: all other hosts. It needs 4 hosts."""
        testbed = self.testbed
        assert len(testbed.hosts) > REDUNDANT_HOST_COUNT
        testbed.wait_for_members(testbed.hosts)
        spare, *members = self.rng.sample(testbed.hosts, len(testbed.hosts))
        fault_time = self.kill_hosts("kill_all", testbed.hosts)
        spare.disk.replace()
        testbed.agent_arguments += ["--max-hosts", len(members)]
        testbed.start_agents(members)
        testbed.wait_for_members(members, fault_time)
        testbed.start_agents([spare])
        del testbed.agent_arguments[-2:]

        def is_spare_connected():
            status = read_latest_status([spare.disk.state_directory])
            return status and status.spare_count

        testbed.wait_until(is_spare_connected, "the spare's status")
        testbed.wait_for_commit()
        return spare, members

    def choose_remaining_host(self):
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        remaining = self.rng.choice([testbed.get_coordinator(), self.rng.choice(testbed.hosts)])
        return remaining, [host for host in testbed.hosts if host is not remaining]

    def run_job_command(self, host, *arguments):
        testbed = self.testbed
        urls = ",".join(member.url for member in testbed.etcd_members)
        command = [*host.network_prefix, sys.executable, "-m", "shardembed", *map(str, arguments)]
        run_command(*command, "--etcd", urls, "--job-id", "fault-injection")

    def require_commit_on(self, host):
        """After a power loss, the disk of `host` alone restores the latest reported step."""
        self.testbed.kill_nodes([host])
        host.disk.lose_power()
        self.require_reported_commit([host])

    def require_reported_commit(self, hosts):
        self.testbed.record.read_new_events()
        reported_step = self.testbed.record.get_committed_step()
        locations = [str(host.disk.state_directory) for host in hosts]
        try:
            with open_stored_commit(locations, None) as commit:
                step = commit.head.step
                for _ in iterate_restored_shards(commit):  # It also compares the digest.
                    pass
        except ShardembedError as error:
            raise ViolationError(Violation("P1", f"with {locations}: {error}")) from error
        if step < reported_step:
            message = f"{locations} have step {step}, but {reported_step} was reported"
            raise ViolationError(Violation("P1", message))

    def restart_from_one_disk(self, host):
        self.require_commit_on(host)
        start_time = time.time()
        self.testbed.start_agents(self.testbed.hosts)
        self.testbed.wait_for_members(self.testbed.hosts, start_time)
