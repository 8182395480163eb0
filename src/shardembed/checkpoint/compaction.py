"""The choice of the segments whose live rows a commit rewrites from memory."""

from collections.abc import Sequence
from typing import NamedTuple

# After a commit, a host's segments hold at most this multiple of its live rows.
MAX_SPACE_AMPLIFICATION = 2.0
MAX_SEGMENT_COUNT = 16
# The limit in a commit without changed rows, which adds no space. A slot map can name this many.
MAX_UNCHANGED_SEGMENT_COUNT = 253
# The small last commits before a join may exceed MAX_SEGMENT_COUNT by this factor, since training
# waits for them. They keep to MAX_SPACE_AMPLIFICATION, for which the planner has checked the disks.
DEFERRED_LIMIT_FACTOR = 1.25


class SegmentUsage(NamedTuple):
    """One host's use of a segment. After a new plan, several hosts can have rows in one segment."""

    name: str
    live_bytes: int
    # The live part of the whole segment, over all hosts.
    live_fraction: float
    is_degraded: bool

    @property
    def dead_bytes(self) -> float:
        """This host's share of the segment's replaced rows."""
        return self.live_bytes / self.live_fraction - self.live_bytes


def select_retired_segments(
    usages: Sequence[SegmentUsage], dirty_bytes: int, is_deferred: bool = False
) -> set[str]:
    """Return the segments to rewrite, among `usages`, which all have live rows."""
    total_live_bytes = dirty_bytes + sum(usage.live_bytes for usage in usages)
    kept = [usage for usage in usages if not usage.is_degraded]
    if not dirty_bytes and len(kept) == len(usages) <= MAX_UNCHANGED_SEGMENT_COUNT:
        return set()
    # The emptiest segment frees the most space per rewritten byte.
    kept.sort(key=lambda usage: usage.live_fraction, reverse=True)
    dead_bytes = sum(usage.dead_bytes for usage in kept)
    max_count = MAX_SEGMENT_COUNT * (DEFERRED_LIMIT_FACTOR if is_deferred else 1)
    while kept and dead_bytes > (MAX_SPACE_AMPLIFICATION - 1) * total_live_bytes:
        dead_bytes -= kept.pop().dead_bytes
    if len(kept) >= max_count:
        # Merging segments of similar size rewrites each row a logarithmic number of times.
        kept.sort(key=lambda usage: usage.live_bytes, reverse=True)
        written_bytes = total_live_bytes - sum(usage.live_bytes for usage in kept)
        while kept and (len(kept) >= max_count or kept[-1].live_bytes <= written_bytes):
            written_bytes += kept.pop().live_bytes
    return {usage.name for usage in usages} - {usage.name for usage in kept}
