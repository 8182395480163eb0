"""Runs the replication state machine against the hosts of a `CheckpointCluster`."""

import threading
import time

from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.replication.commands import PublishHead
from shardembed.replication.events import (
    ClusterObserved,
    DecommissionRequested,
    GenerationStatus,
    HostStatus,
    RepairRequested,
)

TIMEOUT_SECONDS = 120


class ReplicationRun:
    """Replaces the control loop. Tests change its attributes, which have host numbers."""

    def __init__(self, cluster, leaving, remaining, **fields):
        self.leaving, self.remaining, self.blocked, self.slow = leaving, remaining, (), ()
        self.published_heads, self.clock_offset = [], 0
        self.addresses = {number: host.server.address for number, host in cluster.hosts.items()}
        self._has_reply = threading.Event()
        checkpointer = cluster.hosts[(*leaving, *remaining)[0]].checkpointer
        has_shared_storage = checkpointer.locations.shared_store is not None
        self.fields = {"timeout_seconds": 60, "has_shared_storage": has_shared_storage} | fields
        self.replicator = Replicator(checkpointer, self._has_reply.set, lambda _: cluster.head)

    @property
    def state(self):
        return self.replicator.state

    def apply_event(self, event):
        commands = self.replicator.advance(event, time.monotonic() + self.clock_offset)
        self.published_heads += [each.head for each in commands if isinstance(each, PublishHead)]

    def observe_cluster(self):
        hosts = tuple(
            HostStatus(
                str(n),
                self.addresses[n],
                n in self.leaving,
                False,
                n in self.blocked,
                n in self.slow,
            )
            for n in (*self.leaving, *self.remaining)
        )
        self.apply_event(ClusterObserved(hosts, **self.fields))

    def run_until(self, is_expected):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        self.observe_cluster()
        while not is_expected():
            assert time.monotonic() < deadline, f"no progress in {TIMEOUT_SECONDS} s: {self.state}"
            self._has_reply.wait(0.05)
            self._has_reply.clear()
            self.observe_cluster()

    def start_decommission(self):
        self.observe_cluster()
        self.apply_event(DecommissionRequested())

    def finish_decommission(self):
        if self.state.decommission is None:
            self.start_decommission()
        self.run_until(lambda: not self.state.decommission.is_running)
        return self.state.decommission


def build_generation(numbers, **fields):
    return GenerationStatus(1, frozenset(map(str, numbers)), **fields)


def decommission_hosts(cluster, leaving, remaining):
    """Run one attempt on the first leaving host, and return its `DecommissionState`."""
    return ReplicationRun(cluster, leaving, remaining).finish_decommission()


def repair_files(cluster, head, files, corrupt_names):
    numbers = [number for number, host in cluster.hosts.items() if host in cluster.members]
    leaving = [number for number in numbers if number in cluster.leaving_numbers]
    remaining = [number for number in numbers if number not in leaving]
    generation = build_generation(numbers, is_redundant=False)
    run = ReplicationRun(cluster, leaving, remaining, head=head, generation=generation)
    addresses = tuple(run.addresses[number] for number in numbers)
    result = run.replicator.request_repair(
        RepairRequested(1, head, files, addresses, corrupt_names, cluster.coordinator.groups)
    )
    run.run_until(result.done)
    return result.result()
