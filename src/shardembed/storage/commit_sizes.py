"""The limits of a host's commits, which the planner also needs to predict memory and traffic."""

# For the rows of the steps that run before the commit has read anything.
SNAPSHOT_STEP_BYTES = 2**27
MIN_SNAPSHOT_BYTES = 2**24
# The lowest slots are used first, and the others only while the disk is slow. Besides the rows of
# one step, this part of the buffer is populated in advance. See journal/design/commit-pipeline.md.
RESIDENT_BUFFER_FRACTION = 1 / 3
# What a restore needs for each relocated row besides its planned bookkeeping: the slot maps of two
# plans and the lists of copies. See journal/bugs/restore-exceeds-planned-memory.md.
RESTORED_SLOT_BYTES = 28


def get_snapshot_budget(shard_bytes: float, buffer_fraction: float) -> int:
    """Return the size of a host's copy-on-write buffer."""
    budget = min(shard_bytes, shard_bytes * buffer_fraction + SNAPSHOT_STEP_BYTES)
    return max(int(budget), MIN_SNAPSHOT_BYTES)
