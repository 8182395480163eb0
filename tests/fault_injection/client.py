"""Runs a client's commands while the faults are injected, and records them with their replies."""

import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

POLL_SECONDS = 3


def append_client_event(testbed, event):
    (directory := testbed.directory / "client").mkdir(exist_ok=True)
    with (directory / "events.jsonl").open("ab", buffering=0) as file:
        file.write(f"{json.dumps(event | {'time': time.time()})}\n".encode())


def run_recorded_command(testbed, *arguments, prefix=()):
    """Run `shardembed` with `arguments`, and append a `command_run` event to the record."""
    event = {"event": "command_run", "start_time": time.time(), "arguments": [*map(str, arguments)]}
    command = [*prefix, sys.executable, "-m", "shardembed", *event["arguments"]]
    environment = os.environ | {"SHARDEMBED_TOKEN": testbed.token}
    result = subprocess.run(command, capture_output=True, text=True, env=environment)
    reply = {"exit_status": result.returncode, "output": result.stdout, "error": result.stderr}
    append_client_event(testbed, event | reply)
    return result


def run_client_command(testbed, *arguments):
    """Run a command that takes `--etcd`, in the network namespace of the first etcd member."""
    urls = ",".join(member.url for member in testbed.etcd_members)
    arguments += ("--etcd", urls, "--job-id", "fault-injection")
    return run_recorded_command(testbed, *arguments, prefix=testbed.etcd_members[0].network_prefix)


@contextlib.contextmanager
def repeat_in_thread(function, interval_seconds):
    """Call `function` until the context ends, and then raise its error, if any."""
    is_ended = threading.Event()

    def repeat_call():
        while not is_ended.wait(interval_seconds):
            function()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_call)
        try:
            yield
        finally:
            is_ended.set()
    future.result()


def record_statuses(testbed):
    return repeat_in_thread(lambda: run_client_command(testbed, "status", "--json"), POLL_SECONDS)
