"""Start one stage of a benchmark on many machines at once, and collect its logs, through etcd.

    python -m benchmarks.multihost.rendezvous ETCD STAGE collect HOST_COUNT OUTPUT  # One machine.
    python -m benchmarks.multihost.rendezvous ETCD STAGE join ADDRESS               # Each host,
    python -m benchmarks.multihost.rendezvous ETCD STAGE upload ADDRESS EVENTS      # then this.

`join` prints the addresses of the stage's hosts, and exits at its start time. The clocks must
agree. OUTPUT gets the events of all hosts as gzipped JSON lines, each with a field `host`.
"""

import argparse
import gzip
import json
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from shardembed.metadata.etcd import EtcdStore
from shardembed.metadata.store import MetadataUnavailableError

POLL_SECONDS = 2.0
START_DELAY_SECONDS = 3 * POLL_SECONDS
# Once this fraction of the hosts has arrived, the others get `--late-seconds`.
QUORUM_FRACTION = 0.9

Result = TypeVar("Result")


def wait_for_result(read_result: Callable[[], Result | None]) -> Result:
    while True:
        try:
            if result := read_result():
                return result
        except MetadataUnavailableError as error:
            print(error, file=sys.stderr)
        time.sleep(random.uniform(0.5, 1) * POLL_SECONDS)


def wait_for_hosts(store: EtcdStore, prefix: str, count: int, late_seconds: float) -> list[str]:
    """Return the addresses that have a key under `prefix`, in the order of their host indices."""
    keys = wait_for_result(
        lambda: len(found := store.list_prefix(prefix)) >= QUORUM_FRACTION * count and found
    )
    deadline = time.monotonic() + late_seconds
    while len(keys) < count and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS / 2)
        keys = wait_for_result(lambda: store.list_prefix(prefix))
    return sorted((key.removeprefix(prefix) for key in keys), key=lambda key: (len(key), key))


def collect_stage(store: EtcdStore, prefix: str, arguments: argparse.Namespace) -> None:
    late_seconds = arguments.late_seconds
    addresses = wait_for_hosts(store, f"{prefix}/joined/", arguments.host_count, late_seconds)
    addresses = addresses[: arguments.max_host_count]
    start = json.dumps([time.time() + START_DELAY_SECONDS, addresses]).encode()
    wait_for_result(lambda: store.transact({}, {f"{prefix}/start": start}))
    print(f"{len(addresses)} of {arguments.host_count} hosts start", flush=True)
    uploaded = wait_for_hosts(store, f"{prefix}/uploaded/", len(addresses), late_seconds)
    print(f"{len(uploaded)} of {len(addresses)} hosts have uploaded their events", flush=True)
    with gzip.open(arguments.output, "wb", compresslevel=3) as output:
        for address in uploaded:
            entry = wait_for_result(lambda key=f"{prefix}/events/{address}": store.get(key))
            output.write(gzip.decompress(entry.value))


def join_stage(store: EtcdStore, prefix: str, arguments: argparse.Namespace) -> None:
    wait_for_result(lambda: store.transact({}, {f"{prefix}/joined/{arguments.address}": b""}))
    start_time, addresses = json.loads(wait_for_result(lambda: store.get(f"{prefix}/start")).value)
    if arguments.address not in addresses:
        sys.exit(f"the stage {arguments.stage} has started without {arguments.address}")
    time.sleep(max(0.0, start_time - time.time()))
    print(",".join(addresses))


def upload_events(store: EtcdStore, prefix: str, arguments: argparse.Namespace) -> None:
    address = arguments.address
    lines = (
        json.dumps(event | {"host": address}) + "\n" for event in read_events(arguments.events)
    )
    puts = {
        f"{prefix}/events/{address}": gzip.compress("".join(lines).encode()),
        f"{prefix}/uploaded/{address}": b"",
    }
    wait_for_result(lambda: store.transact({}, puts))


def read_events(path: Path) -> list[dict]:
    """A power loss can leave zero bytes before a line."""
    return [json.loads(line.rpartition("\0")[2]) for line in path.read_text().splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("etcd")
    parser.add_argument("stage")
    commands = parser.add_subparsers(required=True)
    collect, join, upload = map(commands.add_parser, ("collect", "join", "upload"))
    collect.add_argument("host_count", type=int)
    collect.add_argument("output", type=Path)
    collect.add_argument("--late-seconds", type=float, default=30)
    collect.add_argument("--max-host-count", type=int, help="the others only replace late hosts")
    collect.set_defaults(run=collect_stage)
    join.add_argument("address")
    join.set_defaults(run=join_stage)
    upload.add_argument("address")
    upload.add_argument("events", type=Path)
    upload.set_defaults(run=upload_events)
    arguments = parser.parse_args()
    arguments.run(EtcdStore([arguments.etcd]), f"rendezvous/{arguments.stage}", arguments)


if __name__ == "__main__":
    main()
