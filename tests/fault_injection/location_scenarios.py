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
        testbed.record.url_change_times.setdefault(testbed.read_head_step(), fault_time)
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

    def add_commit_url_before_report(self):
        """The job gets its first URL while the head in etcd is one that no host has reported."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        coordinator = testbed.get_coordinator()
        coordinator.arm_trigger("metadata.after_write:head", "pause")
        testbed.wait_until(coordinator.has_trigger_fired, "a new head")
        coordinator.disarm_trigger()
        self.restart_with_new_url(copies_files=False)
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
        self.set_commit_url()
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

    def add_commit_url_on_one_host(self):
        """The job must have no `commit.url`, so the other hosts' disks restore its commit."""
        testbed = self.testbed
        assert self.get_commit_url() is None
        others = self.refuse_commit_url(f"{URL_OPTION}{testbed.directory / 'other-commits'}")
        fault_time = self.kill_hosts("power_loss_on_all", others)
        for host in others:
            host.disk.lose_power()
        self.require_reported_commit(others)
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, fault_time)

    def change_commit_url_on_one_host(self):
        self.set_commit_url()
        self.refuse_commit_url(f"{URL_OPTION}{self.testbed.directory / 'other-commits'}")
        self.lose_all_disks()

    def omit_commit_url_on_one_host(self):
        self.set_commit_url()
        self.refuse_commit_url()
        self.lose_all_disks()

    def set_commit_url(self):
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        if self.get_commit_url() is None:
            testbed.wait_for_members(testbed.hosts, self.restart_with_new_url(copies_files=False))

    def refuse_commit_url(self, *url_arguments):
        """One host restarts with `url_arguments`: alone, and then with all others. Return those.

        It is refused both times, and the others continue. This needs 4 hosts.
        """
        testbed, arguments = self.testbed, self.testbed.agent_arguments
        testbed.wait_for_members(testbed.hosts)
        host, *others = self.rng.sample(testbed.hosts, len(testbed.hosts))
        common_arguments = [each for each in arguments if not str(each).startswith(URL_OPTION)]
        for restarted in ([], others):
            fault_time = self.kill_hosts("other_commit_url", [host, *restarted])
            testbed.agent_arguments = [*common_arguments, *url_arguments]
            testbed.start_agents([host])
            testbed.agent_arguments = arguments
            testbed.start_agents(restarted)
            self.require_refusal(host)
            testbed.wait_for_recovery(fault_time, [host])
        return others

    def wait_for_reason(self, after, *texts):
        def find_event():
            events = self.testbed.record.list_events("waiting", after)
            return any(text in event["reason"] for event in events for text in texts)

        self.testbed.wait_until(find_event, f"a job that waits with one of {texts}")

    def save_etcd_backup(self):
        members = self.testbed.etcd_members
        self.testbed.kill_nodes(members)
        for member in members:
            shutil.copytree(member.directory / "data", member.directory / "backup")
        self.testbed.start_etcd_members(members)

    def replace_etcd_data(self, is_restored):
        for member in self.testbed.etcd_members:
            shutil.rmtree(member.directory / "data")
            if is_restored:
                (member.directory / "backup").rename(member.directory / "data")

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
            self.save_etcd_backup()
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
        self.replace_etcd_data(is_restored)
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

    def empty_etcd_with_one_member(self):
        self.lose_etcd_with_one_member(is_restored=False)

    def restore_etcd_with_one_member(self):
        self.lose_etcd_with_one_member(is_restored=True)

    def lose_etcd_with_one_member(self, is_restored):
        """Two of three members never return. New hosts resume from the disk of the third."""
        testbed, etcd_members = self.testbed, self.testbed.etcd_members
        testbed.wait_for_members(testbed.hosts)
        hosts = self.rng.sample(testbed.hosts, len(testbed.hosts))
        members, former_members = hosts[:REDUNDANT_HOST_COUNT], hosts[REDUNDANT_HOST_COUNT:]
        fault_time = self.terminate_hosts("preemption", former_members)
        self.delete_disks_at_exit(former_members)
        testbed.wait_for_recovery(fault_time, former_members)
        if is_restored:
            self.save_etcd_backup()
            for _ in range(3):
                testbed.wait_for_commit()
        fault_time = self.kill_hosts("etcd_lost_with_one_member", members, is_restored=is_restored)
        testbed.kill_nodes(etcd_members)
        self.replace_etcd_data(is_restored)
        remaining, *new_hosts = hosts
        remaining.disk.lose_power()
        for host in new_hosts:
            host.disk.replace()
        testbed.start_etcd_members(etcd_members)
        # Only the old head in a restored etcd keeps new hosts from starting at step 0.
        if is_restored and self.get_commit_url() is None:
            testbed.start_agents(new_hosts)
            self.wait_for_reason(fault_time, "cannot be restored")
            testbed.start_agents([remaining])
        else:
            testbed.start_agents([remaining])
            testbed.wait_until(
                lambda: testbed.record.list_events("coordinator_elected", fault_time), "an election"
            )
            testbed.start_agents(new_hosts)
            if self.get_commit_url() is None:
                testbed.resume_from_latest_commit(len(hosts))
        testbed.wait_for_members(testbed.hosts, fault_time)
