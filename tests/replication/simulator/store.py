"""The job's records in etcd. Mirrors `JobMetadata`."""

import dataclasses
import threading

from shardembed.cluster.common.job_metadata import GenerationRecord, JobMetadata, JobState
from tests.replication.simulator.event_loop import Future
from tests.replication.simulator.network import LATENCY_SECONDS


def build_generation_record(generation):
    return generation and GenerationRecord(generation[0], str(generation[1]), 0, 0)


class AdoptionMetadata(JobMetadata):
    """Runs the product's `adopt_generation` on a `Store`, whose nonce also stands for the term."""

    def __init__(self, store):
        self.store = store

    def read_state(self):
        state = self.store.state
        return dataclasses.replace(state, generation=build_generation_record(state.generation))

    def _try_transaction(self, operation, state, compared, puts):
        if puts["generation"] != state.generation:
            self.store.raise_generation(increment=0)
        return True


class Store:
    def __init__(self, loop, oracle):
        self._loop, self._oracle = loop, oracle
        self.state = JobState(None, None, None, None, {})
        self.backups = [self.state]
        self.stall_end_time = 0.0
        self.proposed_heads = {}  # By generation, of the transactions that are not applied yet.
        self.delay_end_times = {}  # Of the same transactions, by their `Future`.

    @property
    def is_stalled(self):
        return self._loop.now < self.stall_end_time

    def wait_for_reply(self):
        yield LATENCY_SECONDS
        while self.is_stalled:
            yield self.stall_end_time - self._loop.now + LATENCY_SECONDS

    def raise_generation(self, increment=1, min_number=0):
        """Return the number and the nonce. With an `increment` of 0, it is only a fence."""
        number, _ = self.state.generation or (0, 0)
        self.put_records(generation=(max(number + increment, min_number), len(self.backups)))
        return self.state.generation

    def adopt_generation(self, generation):
        """Return the new generation and the head, or raise FencedError."""
        running = build_generation_record(generation)
        _, head = AdoptionMetadata(self).adopt_generation(None, running, threading.Event())
        return self.state.generation, head

    def put_records(self, **records):
        self.state = dataclasses.replace(self.state, **records)
        self.backups.append(self.state)
        if "head" in records:
            self._oracle.record_stored_head(records["head"])
        if "reported_head" in records:
            self._oracle.check_report(records["reported_head"])

    def start_transaction(self, generation, previous_head=None, **records):
        """A stalled store applies it later, even if its sender has ended by then."""
        task = Future()

        def apply_transaction():
            self.proposed_heads[generation], self.delay_end_times[task] = records.get("head"), 0
            yield from self.wait_for_reply()
            if (seconds := self.delay_end_times.pop(task) - self._loop.now) > 0:
                yield seconds
                yield from self.wait_for_reply()
            self.proposed_heads.pop(generation, None)
            has_same_head = "head" not in records or self.state.head == previous_head
            if is_current := self.state.generation == generation and has_same_head:
                self.put_records(**records)
            yield from self.wait_for_reply()
            return is_current

        return self._loop.start_task(apply_transaction(), task)
