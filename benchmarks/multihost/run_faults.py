"""Run one host's agent under a schedule of faults, which each machine applies to itself.

Start the same command on all machines at the same time, as root, each with its own --address:
    python -m benchmarks.multihost.run_faults job.toml --addresses host0:7700,host1:7700,... \\
        --address host1:7700 --state-directory /data/state --result-directory results \\
        -- --job-id faults --etcd http://etcd:2379 --workers 2 --min-hosts 8

The arguments after `--` go to `shardembed agent`. fault_report.py summarizes the files
`events.jsonl` in the result directories of all hosts.
"""

import argparse
import contextlib
import json
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from benchmarks.multihost.run import read_resources
from shardembed.telemetry.events import EVENT_FILE_NAME
from shardembed.telemetry.status import read_latest_status

STATUS_POLL_SECONDS = 0.5
RESOURCE_INTERVAL_SECONDS = 10


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._event_path = arguments.state_directory / EVENT_FILE_NAME
        self._result_path = arguments.result_directory / EVENT_FILE_NAME
        self.start_agent()

    def start_agent(self) -> None:
        arguments = self._arguments
        command = [sys.executable, "-m", "shardembed", "agent", arguments.job]
        command += [f"--address={arguments.address}", f"--state-dir={arguments.state_directory}"]
        command += [f"--name={arguments.address}"]
        self.record_event("agent_launched")
        with (arguments.result_directory / "output.log").open("a") as log:
            self.agent = psutil.Popen(command + arguments.agent_arguments, stdout=log, stderr=log)

    def list_processes(self) -> list[psutil.Process]:
        return [self.agent, *self.agent.children(recursive=True)] if self.is_running() else []

    def is_running(self) -> bool:
        return self.agent.poll() is None

    def is_coordinator(self) -> bool:
        status = read_latest_status([self._arguments.state_directory])
        return status is not None and status.coordinator == self._arguments.address

    def wait_for_commit(self, timeout: float) -> float:
        """Return the Unix time of the job's first commit, which is the same on all hosts."""
        deadline = time.monotonic() + timeout
        while self.is_running() and time.monotonic() < deadline:
            status = read_latest_status([self._arguments.state_directory])
            if status and status.commit_time:
                return status.commit_time
            time.sleep(STATUS_POLL_SECONDS)
        sys.exit(f"the agent has exited, or made no commit within {timeout:g} s")

    def record_resources(self) -> None:
        while True:
            self.record_event("resources", **read_resources(self._arguments.interface))
            time.sleep(RESOURCE_INTERVAL_SECONDS)

    def record_event(self, name: str, **fields: object) -> None:
        event = {"event": name, "time": time.time(), "address": self._arguments.address} | fields
        with self._result_path.open("a") as file:
            file.write(json.dumps(event) + "\n")

    def delete_state(self) -> None:
        with self._result_path.open("ab") as file:
            file.write(self._event_path.read_bytes())
        shutil.rmtree(self._arguments.state_directory)

    def kill_worker(self) -> None:
        events = map(json.loads, self._event_path.read_text().splitlines())
        pids = {event["pid"] for event in events if event["event"] == "worker_started"}
        send_signal([each for each in self.list_processes() if each.pid in pids][:1])

    def kill_processes(self) -> None:
        send_signal(self.list_processes())
        self.agent.wait()

    def restart_agent(self) -> None:
        self.kill_processes()
        self.start_agent()

    def cut_power(self) -> None:
        """Kill the processes and empty the page cache. Unsynced writes are not lost."""
        self.kill_processes()
        Path("/proc/sys/vm/drop_caches").write_text("1")
        time.sleep(self._arguments.restart_seconds)
        self.start_agent()

    def terminate_agent(self) -> None:
        self.agent.terminate()
        self.record_event("agent_exited", exit_status=self.agent.wait())
        time.sleep(self._arguments.restart_seconds)
        self.start_agent()

    def preempt_host(self) -> None:
        self.agent.terminate()
        with contextlib.suppress(psutil.TimeoutExpired):
            self.agent.wait(self._arguments.notice_seconds)
        self.kill_processes()
        self.record_event("agent_exited", exit_status=self.agent.wait())
        self.delete_state()
        self._start_replacement()

    def suspend_processes(self) -> None:
        processes = self.list_processes()
        send_signal(processes, signal.SIGSTOP)
        time.sleep(self._arguments.suspension_seconds)
        send_signal(processes, signal.SIGCONT)

    def destroy_host(self) -> None:
        with drop_tcp_packets(self._arguments.interface):
            self.kill_processes()
            self.delete_state()
            time.sleep(self._arguments.replacement_seconds or self._arguments.interval_seconds)
        if self._arguments.replacement_seconds:
            self.start_agent()

    def _start_replacement(self) -> None:
        if self._arguments.replacement_seconds:
            time.sleep(self._arguments.replacement_seconds)
            self.start_agent()

    def stop_agent(self) -> None:
        if self.is_running():
            self.agent.terminate()
            with contextlib.suppress(psutil.TimeoutExpired):
                self.agent.wait(self._arguments.stop_seconds)
            self.kill_processes()
        if self._event_path.exists():
            self.delete_state()


FAULTS: dict[str, Callable[[Host], None]] = {
    "worker": Host.kill_worker,
    "power": Host.cut_power,
    "sigterm": Host.terminate_agent,
    "suspend": Host.suspend_processes,
    "coordinator": Host.cut_power,
    "destroy": Host.destroy_host,
    "destroy-coordinator": Host.destroy_host,
    "agent": Host.restart_agent,
    "preempt": Host.preempt_host,
}
DEFAULT_FAULTS = ["worker", "power", "sigterm", "suspend", "coordinator", "destroy"]


def send_signal(processes: list[psutil.Process], number: int = signal.SIGKILL) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


@contextlib.contextmanager
def drop_tcp_packets(interface: str) -> Iterator[None]:
    """A destroyed machine neither closes its connections nor refuses new ones."""
    rules = f"""table inet shardembed {{ chain output {{
        type filter hook output priority 0; oifname "{interface}" meta l4proto tcp drop; }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "shardembed"], check=True)


def break_links(host: Host, addresses: list[str], index: int, pair_count: int) -> None:
    """Break `pair_count` links between members, and as many of the coordinator.

    Every other pair is of adjacent hosts, which exchange commit files on every route.
    """
    count = len(addresses)
    pair_index, remainder = divmod(index - count // 2, 2)
    distance = count // 4 if pair_index % 2 else 1
    peers = [index + distance] if 0 <= pair_index < pair_count and not remainder else []
    peers += [index + 2 + each for each in range(pair_count)] if host.is_coordinator() else []
    for peer in peers:
        ip_address = socket.gethostbyname(addresses[peer % count].rpartition(":")[0])
        rules = f"""table inet shardembed_links {{ chain output {{
            type filter hook output priority 0;
            ip daddr {ip_address} meta l4proto tcp drop; }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_schedule(arguments: argparse.Namespace) -> None:
    host, addresses = Host(arguments), arguments.addresses.split(",")
    threading.Thread(target=host.record_resources, daemon=True).start()
    target_counts = {"preempt": arguments.preempted_host_count, "power": arguments.power_host_count}
    try:
        fault_time = time.monotonic() + arguments.quiet_seconds
        if arguments.launch_timeout:
            commit_time = host.wait_for_commit(arguments.launch_timeout)
            fault_time = time.monotonic() + commit_time - time.time() + arguments.quiet_seconds
        for index, kind in enumerate(arguments.faults):
            time.sleep(max(0.0, fault_time - time.monotonic()))
            if index == arguments.broken_link_index:
                own_index = addresses.index(arguments.address)
                break_links(host, addresses, own_index, arguments.broken_link_count)
            target_count = target_counts.get(kind, 1)
            is_target = (addresses.index(arguments.address) - index - 1) % len(
                addresses
            ) < target_count
            if target_count > 1 and arguments.spares_coordinator:
                is_target = is_target and not host.is_coordinator()
            if (
                kind in FAULTS
                and host.is_running()
                and (host.is_coordinator() if kind.endswith("coordinator") else is_target)
            ):
                host.record_event("fault_injected", kind=kind, is_coordinator=host.is_coordinator())
                FAULTS[kind](host)
            fault_time += arguments.interval_seconds
        time.sleep(max(0.0, fault_time + arguments.final_seconds - time.monotonic()))
        host.record_event("schedule_finished")
    finally:
        if arguments.broken_link_index is not None:
            subprocess.run(["nft", "delete table inet shardembed_links"], capture_output=True)
        host.stop_agent()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("job")
    add_option("--addresses", required=True, help="of all hosts; fault i hits address i + 1")
    add_option("--address", required=True, help="of this host")
    add_option("--state-directory", type=Path, required=True, help="is deleted at the end")
    add_option("--result-directory", type=Path, required=True)
    add_option("--faults", nargs="*", choices=[*FAULTS, "none"], default=DEFAULT_FAULTS)
    add_option("--quiet-seconds", type=float, default=230, help="from launch to the first fault")
    add_option("--launch-timeout", type=float, help="the quiet time begins at the first commit")
    add_option("--stop-seconds", type=float, default=180, help="from the last SIGTERM to SIGKILL")
    add_option("--spares-coordinator", action="store_true", help="in faults of several hosts")
    add_option("--interval-seconds", type=float, default=150)
    add_option("--final-seconds", type=float, default=0, help="after the last interval")
    add_option("--suspension-seconds", type=float, default=20)
    add_option("--preempted-host-count", type=int, default=1)
    add_option("--power-host-count", type=int, default=1)
    add_option("--broken-link-index", type=int, help="links break for good at this fault")
    add_option("--broken-link-count", type=int, default=2)
    add_option("--notice-seconds", type=float, default=120, help="until a preempted host is killed")
    add_option("--restart-seconds", type=float, default=2, help="after power loss and SIGTERM")
    add_option("--replacement-seconds", type=float, help="until a host with an empty disk starts")
    add_option("--interface", default="eth0", help="the interface that reaches the other hosts")
    add_option("agent_arguments", nargs="+")
    arguments = parser.parse_intermixed_args()
    arguments.result_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run_schedule(arguments)


if __name__ == "__main__":
    main()
