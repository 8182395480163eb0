"""The job's records in etcd. Mirrors `JobMetadata`."""

import dataclasses

from shardembed.cluster.common.job_metadata import JobState
from tests.replication.simulator.network import LATENCY_SECONDS


class Store:
    def __init__(self, loop, oracle):
        self._loop, self._oracle = loop, oracle
        self.state = JobState(None, None, None, None, {})
        self.backups = [self.state]
        self.stall_end_time = 0.0
        self.proposed_heads = {}  # By generation, of the transactions that are not applied yet.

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

    def put_records(self, **records):
        self.state = dataclasses.replace(self.state, **records)
        self.backups.append(self.state)
        if "head" in records:
            self._oracle.record_stored_head(records["head"])
        if "reported_head" in records:
            self._oracle.check_report(records["reported_head"])

    def start_transaction(self, generation, **records):
        """A stalled store applies it later, even if its sender has ended by then."""

        def apply_transaction():
            self.proposed_heads[generation] = records.get("head")
            yield from self.wait_for_reply()
            del self.proposed_heads[generation]
            if is_current := self.state.generation == generation:
                self.put_records(**records)
            yield from self.wait_for_reply()
            return is_current

        return self._loop.start_task(apply_transaction())
