# An aborted restore discarded all rows

- **Found by** an independent model-run test of 0.5.0 with 4 billion rows on 64 hosts.
- **Showed as** a pause of 121 s for one partitioned member, in which the other hosts seeded and loaded everything again.
- **Cause.** A load took the rows' versions from the previous tracker, and a failed one left neither tracker valid.
- **Fix.** A failed load records what each row holds, and the next one continues. See [restore-at-scale](../design/restore-at-scale.md).
- **Cost.** An abort first hashes the rows that were loaded, outside relocated tables.
- **Test.** `tests/checkpoint/test_interrupted_restores.py`.

## A repaired plan ignored the disks

Found in the first run on 22 machines. After the loss of a third, the survivors dropped all of their shards, although the memory sufficed for a repair.
A repair that overfilled one disk was replaced by a new plan. It now places the lost shards again within the disks' capacities (`tests/planner/test_migration.py`).
That this was the cause in that run is inferred: on one machine, only a disk limit gave a plan with the same memory. With disks that are all within 1% of full, a repair can still fail.
