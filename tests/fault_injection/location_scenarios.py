"""Faults of `commit.url` and of etcd's records. They run only with `--scenario`."""

import shutil
import signal
import time

from shardembed.telemetry.status import read_latest_status
from tests.fault_injection.directed_scenarios import DirectedScenarios
from tests.fault_injection.injector import REDUNDANT_HOST_COUNT

URL_OPTION = "--set=commit.url="


class LocationScenarios(DirectedScenarios):
    def get_commit_url(self):
        arguments = [str(each) for each in self.testbed.agent_arguments]
        urls = [each.removeprefix(URL_OPTION) for each in arguments if each.startswith(URL_OPTION)]
        return urls[-1] if urls else None

    def restart_with_new_url(self, copies_files):
        """Return at the first report of a commit, which the new URL alone must restore."""
        testbed, previous_url = self.testbed, self.get_commit_url()
        fault_time = self.kill_hosts("new_commit_url", testbed.hosts)
        url = testbed.directory / f"commits-{len(self.faults)}"
        if previous_url and copies_files:
            shutil.copytree(previous_url, url)
        testbed.agent_arguments.append(f"{URL_OPTION}{url}")
        restart_time = time.time()
        testbed.start_agents(testbed.hosts)
        testbed.wait_until(
            lambda: testbed.record.list_events("step_committed", restart_time), "a commit"
        )
        return fault_time

    def lose_all_disks(self):
        testbed = self.testbed
        fault_time = self.kill_hosts("lost_all_disks", testbed.hosts)
        for host in testbed.hosts:
            host.disk.replace()
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, fault_time)

    def add_commit_url(self):
        """Set `commit.url`, or move it with its files, and lose all disks at the first report."""
        self.testbed.wait_for_members(self.testbed.hosts)
        self.restart_with_new_url(copies_files=True)
        self.lose_all_disks()

    def change_commit_url(self):
        """Set `commit.url`, and then replace it with an empty one. It must be the job's first."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, self.restart_with_new_url(copies_files=False))
        self.restart_with_new_url(copies_files=False)
        self.lose_all_disks()

    def unmount_commit_url(self):
        """A host restarts without the mount. The others continue, and then all disks are lost."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        if self.get_commit_url() is None:
            testbed.wait_for_members(testbed.hosts, self.restart_with_new_url(copies_files=False))
        host = self.rng.choice(testbed.hosts)
        fault_time = self.kill_hosts("missing_mount", [host])
        script = 'mount -t tmpfs none "$0" && exec "$@"'
        host.command_prefix = ["unshare", "--mount", "sh", "-c", script, self.get_commit_url()]
        testbed.start_agents([host])
        self.wait_for_reason(fault_time, f"{host.name}: commit.url")
        testbed.wait_for_recovery(fault_time, [host])
        testbed.wait_for_commit()
        host.command_prefix = []
        self.lose_all_disks()

    def wait_for_reason(self, after, *texts):
        def find_event():
            events = self.testbed.record.list_events("waiting", after)
            return any(text in event["reason"] for event in events for text in texts)

        self.testbed.wait_until(find_event, f"a job that waits with one of {texts}")

    def empty_etcd_without_members(self):
        self.lose_etcd_without_members(is_restored=False)

    def restore_etcd_without_members(self):
        self.lose_etcd_without_members(is_restored=True)

    def lose_etcd_without_members(self, is_restored):
        """Enough spares without a head reach etcd first. They must wait. This needs 6 hosts."""
        testbed, etcd_members = self.testbed, self.testbed.etcd_members
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, len(testbed.hosts))
        members, spares = hosts[:REDUNDANT_HOST_COUNT], hosts[REDUNDANT_HOST_COUNT:]
        fault_time = self.terminate_hosts("preemption", spares)
        self.delete_disks_at_exit(spares)
        testbed.wait_for_recovery(fault_time, spares)
        if is_restored:
            testbed.kill_nodes(etcd_members)
            for member in etcd_members:
                shutil.copytree(member.directory / "data", member.directory / "backup")
            testbed.start_etcd_members(etcd_members)
            testbed.wait_for_commit()
        # Without workers, they stay spares and get no head.
        testbed.agent_arguments += ["--workers", 0]
        testbed.start_agents(spares)
        del testbed.agent_arguments[-2:]

        def has_seen_commit(host):
            status = read_latest_status([host.disk.state_directory])
            return status and status.committed_step

        testbed.wait_until(lambda: all(map(has_seen_commit, spares)), "the spares' status")
        for host in members:
            host.send_signal(signal.SIGSTOP)
        testbed.kill_nodes([*spares, *etcd_members])
        fault_time = self.record_fault("etcd_lost_without_members", *hosts, is_restored=is_restored)
        for member in etcd_members:
            shutil.rmtree(member.directory / "data")
            if is_restored:
                (member.directory / "backup").rename(member.directory / "data")
        self.rng.choice(spares).disk.replace()  # A new host.
        testbed.start_etcd_members(etcd_members)
        testbed.start_agents(spares)
        if self.get_commit_url() is None:
            self.wait_for_reason(fault_time, "reported as committed", "cannot be restored")
        else:
            testbed.wait_for_recovery(fault_time, members)
        for host in members:
            host.send_signal(signal.SIGCONT)
        testbed.wait_for_members(testbed.hosts, fault_time)
