"""Real agents and a real etcd cluster, each in its own network namespace."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from shardembed.launcher.namespaces import NAMESPACE_DIRECTORY, create_test_hosts
from tests.fault_injection.disks import LoopDisk, run_command
from tests.fault_injection.handler import FIRED_NAME, TRIGGER_DIRECTORY_VARIABLE
from tests.fault_injection.record import Record, Violation

ETCD_MEMBER_COUNT = 3
POLL_SECONDS = 0.05
# The limit on every wait for the job. It includes the start of agents on a loaded machine.
LIVENESS_TIMEOUT_SECONDS = 150
START_TIME_ERROR_SECONDS = 1  # The kernel gives the boot time in whole seconds.
REPOSITORY_DIRECTORY = Path(__file__).parents[2]


class ViolationError(Exception):
    """The job cannot continue. The argument is a Violation."""


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


def is_stopped(process):
    try:
        return process.status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False


def select_reported_processes(processes, events):
    """A process that began after an event has only reused its `pid`."""
    report_times = {event["pid"]: event["time"] for event in events}  # The latest ones.
    selected = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.create_time() < report_times.get(process.pid, 0) + START_TIME_ERROR_SECONDS:
                selected.append(process)
    return selected


def send_signal(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


class Node:
    """A network namespace that runs one program."""

    def __init__(self, network_host, directory):
        self.network_host, self.directory = network_host, directory
        self.name, self.address = directory.name, network_host.address
        # `ip netns exec` would copy the mount table, and so keep every disk mounted.
        self.network_prefix = ["nsenter", f"--net={NAMESPACE_DIRECTORY / network_host.namespace}"]
        self.process = None
        directory.mkdir(parents=True)

    def start_program(self, arguments, environment=None):
        with (self.directory / "output.log").open("ab") as log:
            self.process = psutil.Popen(
                [*self.network_prefix, *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | (environment or {}),
                process_group=0,
            )

    def list_processes(self):
        """Return every process in this node's own namespace, orphans included."""
        processes = []
        for pid in run_command("ip", "netns", "pids", self.network_host.namespace).split():
            with contextlib.suppress(psutil.NoSuchProcess):
                processes.append(psutil.Process(int(pid)))
        return processes

    def send_signal(self, signal_number):
        if self.process:
            send_signal([self.process], signal_number)
        send_signal(self.list_processes(), signal_number)

    def kill(self):
        if self.process:
            send_signal([self.process], signal.SIGKILL)
        while processes := self.list_processes():
            send_signal(processes, signal.SIGKILL)
            while any(map(is_running, processes)):
                time.sleep(0.005)
        if self.process:
            self.process.wait()
        self.process = None

    def drop_packets_from(self, nodes):
        """Silently drop the packets that arrive from `nodes`. This replaces the previous call."""
        rules = "".join(f"ip saddr {node.address} drop\n" for node in nodes)
        self._set_rules({"input": rules})

    def drop_all_packets(self):
        """Cut this node off in both directions at one moment. It can still reach itself."""
        self._set_rules({"input": "iif != lo drop\n", "output": "oif != lo drop\n"})

    def drop_random_packets(self, percent):
        self._set_rules({"input": f"iif != lo numgen random mod 100 < {percent} drop\n"})

    def limit_link(self, rate):
        command = f"tc qdisc replace dev eth0 root tbf rate {rate} burst 128kb limit 64kb"
        run_command(*self.network_prefix, *command.split())

    def _set_rules(self, rules_by_hook):
        chains = "".join(
            f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n"
            for hook, rules in rules_by_hook.items()
        )
        script = f"flush ruleset\ntable ip faults {{\n{chains}}}\n"
        run_command(*self.network_prefix, "nft", "-f", "-", input_text=script)


class EtcdMember(Node):
    @property
    def url(self):
        return f"http://{self.address}:2379"

    def start(self, members):
        peer_urls = {member.name: f"http://{member.address}:2380" for member in members}
        self.start_program(
            [
                "etcd",
                f"--name={self.name}",
                f"--data-dir={self.directory}/data",
                f"--listen-client-urls={self.url}",
                f"--advertise-client-urls={self.url}",
                f"--listen-peer-urls={peer_urls[self.name]}",
                f"--initial-advertise-peer-urls={peer_urls[self.name]}",
                "--initial-cluster=" + ",".join(map("=".join, peer_urls.items())),
            ]
        )

    def is_leader(self):
        command = ["etcdctl", f"--endpoints={self.url}", "endpoint", "status", "-w", "json"]
        try:
            output = run_command(*self.network_prefix, *command)
        except OSError:
            return False
        status = json.loads(output)[0]["Status"]
        return status.get("leader") == status["header"]["member_id"]


class Host(Node):
    def __init__(self, network_host, directory, disk_type):
        super().__init__(network_host, directory)
        self.disk = disk_type(directory)
        self.trigger_directory = directory / "triggers"
        self.trigger_directory.mkdir()
        self.command_prefix = []
        self.may_exit = False

    def start(self, arguments, environment):
        # The record must outlive the disk, so the event log is a link to a file outside of it.
        self.disk.state_directory.mkdir(exist_ok=True)
        if not (link_path := self.disk.state_directory / "events.jsonl").is_symlink():
            link_path.symlink_to(self.directory / "events.jsonl")
        self.may_exit = False
        self.start_program(
            [
                *(*self.command_prefix, sys.executable, "-m", "shardembed", "agent", *arguments),
                *("--name", self.name, "--address", f"{self.address}:7700"),
                *("--state-dir", self.disk.state_directory),
            ],
            environment | {TRIGGER_DIRECTORY_VARIABLE: str(self.trigger_directory)},
        )

    def arm_trigger(self, point, action):
        (temporary_path := self.directory / "trigger").write_text(action)
        temporary_path.rename(self.trigger_directory / point)

    def has_trigger_fired(self):
        return (self.trigger_directory / FIRED_NAME).exists()

    def disarm_trigger(self):
        """Return whether the trigger has fired."""
        for path in self.trigger_directory.iterdir():
            if path.name != FIRED_NAME:
                path.unlink(missing_ok=True)
        has_fired = self.has_trigger_fired()
        (self.trigger_directory / FIRED_NAME).unlink(missing_ok=True)
        return has_fired


class Testbed:
    __test__ = False

    def __init__(self, directory, hosts, etcd_members, agent_arguments, environment):
        self.directory, self.hosts, self.etcd_members = directory, hosts, etcd_members
        self.record = Record(directory)
        urls = ",".join(member.url for member in etcd_members)
        self.agent_arguments = [*agent_arguments, "--job-id", "fault-injection", "--etcd", urls]
        python_path = [*filter(None, [os.environ.get("PYTHONPATH")]), str(REPOSITORY_DIRECTORY)]
        self.token = secrets.token_hex(16)
        self._environment = environment | {
            "SHARDEMBED_TOKEN": self.token,
            "SHARDEMBED_FAULT_HANDLER": "tests.fault_injection.handler:handle_fault",
            "PYTHONPATH": os.pathsep.join(python_path),
        }

    @property
    def nodes(self):
        return [*self.hosts, *self.etcd_members]

    def start_agents(self, hosts):
        for host in hosts:
            host.start(self.agent_arguments, self._environment)

    def start_etcd_members(self, members):
        for member in members:
            member.start(self.etcd_members)

    def kill_nodes(self, nodes):
        """Stop the programs first, so that none observes the death of another."""
        send_signal([node.process for node in nodes if node.process], signal.SIGSTOP)
        for node in nodes:
            node.kill()

    def get_members(self):
        names = self.record.get_members()
        return [host for host in self.hosts if host.name in names]

    def get_coordinator(self):
        return next(host for host in self.hosts if host.name == self.record.get_coordinator())

    def get_etcd_leader(self):
        return self.wait_until(
            lambda: next(filter(EtcdMember.is_leader, self.etcd_members), None), "an etcd leader"
        )

    def read_head_step(self):
        """Return the step of the head in etcd, which may not have been reported yet."""
        member, key = self.get_etcd_leader(), "/shardembed/fault-injection/state/head"
        command = ["etcdctl", f"--endpoints={member.url}", "get", "--print-value-only", key]
        return json.loads(run_command(*member.network_prefix, *command))["step"]

    def resume_from_latest_commit(self, agent_count):
        """What an operator does after etcd was emptied while no agent ran, without `commit.url`."""
        member, prefix = self.get_etcd_leader(), "/shardembed/fault-injection/agents/"

        def have_all_agents_started():
            command = ["etcdctl", f"--endpoints={member.url}", "get", "--keys-only", "--prefix"]
            keys = run_command(*member.network_prefix, *command, prefix).split()
            return len(keys) == agent_count

        def run_job_command(*arguments):
            command = [*member.network_prefix, sys.executable, "-m", "shardembed", *arguments]
            return run_command(*command, "--etcd", member.url, "--job-id", "fault-injection")

        self.wait_until(have_all_agents_started, "the records of all disks")
        disks = json.loads(run_job_command("status", "--json"))["disks"]
        if disks:  # Otherwise the job starts again, which the checker reports.
            disk = max(disks, key=lambda disk: (disk["step"], disk["commit_time"]))
            run_job_command("resume", "--from-commit", disk["commit_id"])

    def list_workers(self, host):
        """Return the worker processes that `host` has reported and that are alive."""
        events = self.record.list_events("worker_started", host=host.name)
        return select_reported_processes(host.list_processes(), events)

    def poll_until(self, get_value, timeout):
        """Return the first true value, or None after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while True:
            self.record.read_new_events()
            if value := get_value():
                return value
            for host in self.hosts:
                if host.process and not host.may_exit and host.process.poll() is not None:
                    output = (host.directory / "output.log").read_text()[-600:]
                    message = f"{host.name} exited with status {host.process.returncode}: {output}"
                    raise ViolationError(Violation("P5", message))
            if time.monotonic() > deadline:
                return None
            time.sleep(POLL_SECONDS)

    def sleep(self, seconds):
        self.poll_until(lambda: False, seconds)

    def wait_until(self, get_value, description):
        if value := self.poll_until(get_value, LIVENESS_TIMEOUT_SECONDS):
            return value
        reasons = [event["reason"] for event in self.record.list_events("waiting")[-1:]]
        message = f"waited {LIVENESS_TIMEOUT_SECONDS} s for {description}; last reason: {reasons}"
        raise ViolationError(Violation("P5", message))

    def wait_for_commit(self, description="a new commit"):
        """Wait for a commit of a step that no host had reported."""
        self.record.read_new_events()
        step = self.record.get_committed_step()
        self.wait_until(lambda: self.record.get_committed_step() > step, description)

    def wait_for_generation(self, after, is_expected, description):
        """Wait until a generation that began later than `after` has committed a new step.

        `is_expected` receives the names of its members. Return its first event.
        """

        def find_generation():
            for events in self.record.list_generations(after)[-1:]:
                first, names = events[0], {event["host"] for event in events}
                is_complete = len(names) == first["host_count"]
                has_committed = self.record.get_committed_step() > first["step"]
                if is_complete and has_committed and is_expected(names):
                    return first
            return None

        return self.wait_until(find_generation, description)

    def wait_for_members(self, hosts, after=0.0):
        names = {host.name for host in hosts}
        return self.wait_for_generation(after, names.__le__, f"a commit with {sorted(names)}")

    def wait_for_recovery(self, after, excluded_hosts=()):
        names = {host.name for host in excluded_hosts}
        description = f"a commit of a new generation without {sorted(names)}"
        return self.wait_for_generation(after, names.isdisjoint, description)


@contextlib.contextmanager
def create_testbed(
    directory, host_count, agent_arguments, environment, bandwidth=None, disk_type=LoopDisk
):
    """Start etcd. The logs stay in `directory` afterwards."""
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(create_test_hosts(host_count + ETCD_MEMBER_COUNT, bandwidth))
        hosts, etcd_members = [], []
        for index, network_host in enumerate(network[host_count:]):
            etcd_members.append(member := EtcdMember(network_host, directory / f"etcd-{index}"))
            stack.callback(shutil.rmtree, member.directory / "data", ignore_errors=True)
        for index, network_host in enumerate(network[:host_count]):
            hosts.append(host := Host(network_host, directory / f"host-{index}", disk_type))
            stack.callback(host.disk.unmount)
        testbed = Testbed(directory, hosts, etcd_members, agent_arguments, environment)
        stack.callback(testbed.kill_nodes, testbed.nodes)
        testbed.start_etcd_members(etcd_members)
        yield testbed
