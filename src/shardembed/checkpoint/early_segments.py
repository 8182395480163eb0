"""Lets a joining host read a commit while its stripes are sent.

See journal/design/planned-changes.md.
"""

from msgspec import Struct

from shardembed.checkpoint.format.records import Segment


class CommitRequest(Struct, frozen=True):
    """Asks a member to begin the commit `sequence`, unless it has, and for its `EarlySegment`."""

    generation: int
    sequence: int
    # Each step waits this long for the commit, so that the next commit is much smaller.
    step_delay_seconds: float


class EarlySegment(Struct, frozen=True):
    """A member's part of a commit that may never be confirmed."""

    sequence: int
    segment: Segment | None  # Its only piece is the full copy.
