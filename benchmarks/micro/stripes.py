"""Measure the transfer of one commit's stripes in a redundancy group with slow hosts.

As root:
    python -m benchmarks.micro.stripes --hosts 22 --file-bytes 400MB --link-bandwidth 1600mbit \\
        --slow-hosts 3 --pause-fraction 0.1

Each host is a process that writes one file per commit. Both directions of a host's link share
--link-bandwidth, as in a network that runs on the host's cores. Pieces are discarded unless
--directory is set. One JSON line is printed per commit.
"""

import argparse
import contextlib
import json
import random
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from shardembed.checkpoint.directory import DurableFile
from shardembed.checkpoint.format.names import FileName
from shardembed.checkpoint.format.records import GenerationStart
from shardembed.checkpoint.host import START_METHOD, HostCheckpointer
from shardembed.checkpoint.redundancy.remote import DiskResult
from shardembed.config.job import CommitConfig
from shardembed.launcher.namespaces import TOKEN_BUCKET_OPTIONS, create_test_hosts, run_batch
from shardembed.planner.cluster import parse_bandwidth, parse_byte_count
from shardembed.redundancy.groups import assign_groups, build_groups
from shardembed.system.cancellation import Cancellation
from shardembed.transport.event_loop import shorten_switch_interval
from shardembed.transport.methods import call_method
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server

PORT, TOKEN = 7000, "stripe-benchmark-token"


def run_host(arguments: argparse.Namespace) -> None:
    """Write a file for each line of the standard input, and print the counters for an empty one."""
    shorten_switch_interval()
    addresses = arguments.addresses.split(",")
    address, client = addresses[arguments.host_index], RpcClient("benchmark", TOKEN)
    if arguments.discards_pieces:
        DurableFile._write = lambda file, content: time.sleep(0)
    directory = Path(arguments.directory, f"host-{arguments.host_index}")
    server = Server(address, "benchmark", TOKEN)
    host = HostCheckpointer("benchmark", CommitConfig(), directory, server, client, instance_id="0")
    start = GenerationStart(instance_id="0", generation=1, head=None)
    call_method(client, address, START_METHOD, start, DiskResult, 60)
    if not arguments.hides_slowdowns:
        slow_addresses = addresses[: arguments.slow_hosts]
        host.files.receiver_slowdowns = dict.fromkeys(slow_addresses, arguments.slowdown)
    group = assign_groups(build_groups(addresses, {}))[address]
    content = np.random.default_rng(0).bytes(10**6)

    def produce(stream):
        for _ in range(parse_byte_count(arguments.file_bytes) // len(content) * bool(sequence)):
            stream.append(content)
        stream.append(content[:1])

    for line in sys.stdin:
        start_time = time.perf_counter()
        if line.strip():
            sequence = int(line)
            name = FileName(host.job_tag, sequence, 1, f"h{arguments.host_index}")
            host.files.create_writer(name, group, Cancellation()).write_file(produce)
        else:
            for path in directory.glob("commits/*"):
                path.unlink()
        usage = resource.getrusage(resource.RUSAGE_SELF)
        counters = sum(usage[:2]), usage.ru_nvcsw, host.files.activity.sent_bytes
        print(
            json.dumps([time.perf_counter() - start_time, usage.ru_maxrss, *counters]), flush=True
        )


def limit_link(namespace: str, bits_per_second: float, is_duplex: bool) -> None:
    discipline = f"root tbf rate {round(bits_per_second)}bit {TOKEN_BUCKET_OPTIONS}"
    redirect = "u32 match u32 0 0 action mirred egress redirect dev"
    run_batch("ip", namespace, [f"link add name ifb{index} up type ifb" for index in range(2)])
    commands = [f"qdisc add dev ifb{index} {discipline}" for index in range(2)]
    commands += ["qdisc add dev eth0 clsact", f"filter add dev eth0 ingress {redirect} ifb0"]
    commands += [f"filter add dev eth0 egress {redirect} ifb{int(is_duplex)}"]
    run_batch("tc", namespace, commands)


def pause_randomly(process: subprocess.Popen, arguments: argparse.Namespace, has_ended) -> None:
    rng, fraction = random.Random(process.args[3].rpartition("-")[2]), arguments.pause_fraction
    while not has_ended.wait(rng.expovariate(fraction / (1 - fraction) / arguments.pause_seconds)):
        process.send_signal(signal.SIGSTOP)
        time.sleep(arguments.pause_seconds)
        process.send_signal(signal.SIGCONT)


def send_line(processes: list[subprocess.Popen], line: object) -> np.ndarray:
    for process in processes:
        print(line, file=process.stdin, flush=True)
    return np.array([json.loads(process.stdout.readline()) for process in processes])


def launch_hosts(arguments: argparse.Namespace) -> None:
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory or "/dev/shm") as directory,
        create_test_hosts(arguments.hosts, None) as hosts,
        contextlib.ExitStack() as stack,
    ):
        options = [f"--addresses={','.join(f'{host.address}:{PORT}' for host in hosts)}"]
        options += [f"--directory={directory}", *["--discards-pieces"] * (not arguments.directory)]
        processes, has_ended = [], threading.Event()
        for index, host in enumerate(hosts):
            slowdown = arguments.slowdown if index < arguments.slow_hosts else 1
            bandwidth = 8 * parse_bandwidth(arguments.link_bandwidth) / slowdown
            limit_link(host.namespace, bandwidth, arguments.duplex)
            command = [*host.command_prefix, sys.executable, *sys.argv, f"--host-index={index}"]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            processes.append(stack.enter_context(subprocess.Popen(command + options, **pipes)))
            stack.callback(processes[-1].kill)
        stack.callback(has_ended.set)
        send_line(processes, "")
        send_line(processes, 0)  # As in a job, a small commit opens the connections.
        previous = send_line(processes, "")
        for process in processes if arguments.pause_fraction else ():
            threading.Thread(target=pause_randomly, args=(process, arguments, has_ended)).start()
        gigabytes = arguments.hosts * parse_byte_count(arguments.file_bytes) / 10**9
        for sequence in range(1, 1 + arguments.commits):
            seconds, totals = send_line(processes, sequence)[:, 0], send_line(processes, "")
            cpu_seconds, switch_count, sent_bytes = (totals - previous)[:, 2:].sum(axis=0)
            result = {
                "seconds_p50_p90_max": np.percentile(seconds, (50, 90, 100)).round(2).tolist(),
                "cpu_seconds_per_gb": round(cpu_seconds / gigabytes, 2),
                "thread_switches_per_mb": round(switch_count / gigabytes / 1000, 1),
                "sent_bytes_per_byte": round(sent_bytes / gigabytes / 10**9, 3),
                "peak_mib": round(np.median(totals[:, 1]) / 1024),
            }
            print(json.dumps(result), flush=True)
            previous = totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory")
    parser.add_argument("--hosts", type=int, default=22)
    parser.add_argument("--commits", type=int, default=3)
    parser.add_argument("--file-bytes", default="400MB")
    parser.add_argument("--link-bandwidth", default="1600mbit")
    parser.add_argument("--duplex", action="store_true", help="limit each direction by itself")
    parser.add_argument("--slow-hosts", type=int, default=0)
    parser.add_argument("--slowdown", type=float, default=2.5, help="of the slow hosts' links")
    parser.add_argument("--hides-slowdowns", action="store_true", help="from the writers")
    parser.add_argument("--pause-fraction", type=float, default=0.0, help="of each host's time")
    parser.add_argument("--pause-seconds", type=float, default=0.3)
    parser.add_argument("--host-index", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--addresses", help=argparse.SUPPRESS)
    parser.add_argument("--discards-pieces", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.host_index is None:
        launch_hosts(arguments)
    else:
        run_host(arguments)


if __name__ == "__main__":
    main()
