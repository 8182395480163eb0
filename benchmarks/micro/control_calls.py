"""Measure the calls and connections per second of a one-core server beside a busy Python thread.

    python -m benchmarks.micro.control_calls --switch-microseconds 5000 500 50

The server has the first core, and its clients share the others.
"""

import argparse
import asyncio
import multiprocessing
import os
import sys
import time
from multiprocessing.connection import Connection

from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.system.threads import start_thread
from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server

JOB_ID = "benchmark"
CLIENT_COUNT = 256
MEASURED_SECONDS = 3.0


def create_endpoint() -> tuple[str, ControlRpcClient]:
    server = Server("127.0.0.1:0", JOB_ID, None)
    return server.address, ControlRpcClient(server, RpcClient(JOB_ID, None))


def run_server(pipe: Connection, core: int, switch_seconds: float, is_busy: bool) -> None:
    os.sched_setaffinity(0, {core})
    sys.setswitchinterval(switch_seconds)
    pipe.send(create_endpoint()[0])
    if is_busy:
        start_thread("busy", lambda: sum(index for index in range(2**62)))
    pipe.recv()


async def measure_rate(address: str, is_pooled: bool) -> float:
    clients = [create_endpoint()[1] for _ in range(CLIENT_COUNT)]

    async def repeat_calls(client: ControlRpcClient) -> int:
        call_count = 0
        while time.monotonic() < start_time + MEASURED_SECONDS:
            if is_pooled:
                await client.call_async(address, "ping", None, None, 60)
            else:
                await client.is_reachable(address, 60)
            call_count += 1
        return call_count

    await asyncio.gather(*(each.call_async(address, "ping", None, None, 60) for each in clients))
    start_time = time.monotonic()
    return sum(await asyncio.gather(*map(repeat_calls, clients))) / (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--switch-microseconds", type=float, nargs="+", default=[500, 50])
    intervals = parser.parse_args().switch_microseconds
    server_core, *client_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, client_cores)
    context = multiprocessing.get_context("spawn")
    for microseconds, is_busy in [(intervals[0], False), *((each, True) for each in intervals)]:
        pipe, server_pipe = context.Pipe()
        arguments = (server_pipe, server_core, microseconds / 1e6, is_busy)
        process = context.Process(target=run_server, args=arguments)
        process.start()
        address = pipe.recv()
        rates = [start_coroutine(measure_rate(address, each)).result() for each in (True, False)]
        process.kill()
        print(
            f"{microseconds:g} us, {'busy' if is_busy else 'idle'}: "
            f"{rates[0]:,.0f} calls/s, {rates[1]:,.0f} connections/s"
        )


if __name__ == "__main__":
    main()
