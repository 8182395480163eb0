"""Records what `shardembed status` returns to a client while the faults are injected."""

import contextlib
import json
import subprocess
import sys
import threading
import time

POLL_SECONDS = 3


def run_client_command(testbed, *arguments):
    """Run a command that takes `--etcd`, in the network namespace of the first etcd member."""
    urls = ",".join(member.url for member in testbed.etcd_members)
    prefix = [*testbed.etcd_members[0].network_prefix, sys.executable, "-m", "shardembed"]
    command = [*prefix, *map(str, arguments), "--etcd", urls, "--job-id", "fault-injection"]
    return subprocess.run(command, capture_output=True, text=True)


@contextlib.contextmanager
def record_statuses(testbed):
    """Append `status_read` events to the record, until the context ends."""
    (directory := testbed.directory / "client").mkdir()
    is_ended = threading.Event()

    def poll_status():
        while not is_ended.wait(POLL_SECONDS):
            start_time, result = time.time(), run_client_command(testbed, "status", "--json")
            event = {"event": "status_read", "start_time": start_time, "time": time.time()}
            event |= {"status": json.loads(result.stdout or "{}"), "error": result.stderr}
            with (directory / "events.jsonl").open("a") as file:
                print(json.dumps(event), file=file)

    (thread := threading.Thread(target=poll_status)).start()
    try:
        yield
    finally:
        is_ended.set()
        thread.join()
