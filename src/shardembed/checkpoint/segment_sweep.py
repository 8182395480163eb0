"""The contents of the segment that one commit or local snapshot writes."""

from collections.abc import Collection

from shardembed.checkpoint.files import compute_checksum
from shardembed.checkpoint.format.chunks import ChunkEntry, encode_index
from shardembed.checkpoint.format.names import FileName
from shardembed.checkpoint.format.records import Segment, SlotMapInfo, StoredFile
from shardembed.checkpoint.pacing import CommitPacer
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.relocation.slot_map import SlotSnapshot, compute_layout_checksum
from shardembed.checkpoint.snapshot.tracker import RowTracker


class SegmentSweep:
    """Freezes the dirty rows and those of `retired_names`. No row may be written meanwhile."""

    def __init__(
        self,
        tracker: RowTracker,
        retired_names: Collection[str],
        name: FileName,
        host_index: int,
        pacer: CommitPacer,
    ) -> None:
        self._tracker, self._host_index, self.name = tracker, host_index, name
        self._pacer = pacer
        # `live_bytes` is of the segments that are kept.
        dirty_bytes, self.live_bytes = tracker.get_live_bytes()
        self.row_bytes = dirty_bytes + sum(map(self.live_bytes.pop, retired_names))
        tracker.begin_snapshot(retired_names)
        self._slots = (
            SlotSnapshot(tracker, list(self.live_bytes)) if tracker.slot_contents else None
        )
        self.is_empty = self.row_bytes == 0 and self._slots is None
        if self.is_empty:
            tracker.end_snapshot()
        self._entries: list[ChunkEntry] = []
        self._slot_map: SlotMapInfo | None = None

    def write_contents(self, stream: BlockStream, helper_count: int = 0) -> None:
        tracker, swept_bytes = self._tracker, 0
        for entry in tracker.sweep_snapshot(stream, helper_count):
            self._entries.append(entry)
            self._pacer.packing_ratio = tracker.swept_bytes / stream.byte_count
            self._pacer.wait_for_cpu(tracker.swept_bytes - swept_bytes, tracker.is_sweep_urgent)
            swept_bytes = tracker.swept_bytes
        tracker.end_snapshot()
        if slots := self._slots:
            content, layout_checksum = slots.encode_map(), compute_layout_checksum(slots.layout)
            self._slot_map = SlotMapInfo(
                stream.byte_count, compute_checksum(content), layout_checksum
            )
            stream.append(content)
        stream.append(encode_index(self._entries))

    def build_segment(self, file: StoredFile) -> Segment:
        """`file` has the bytes of `write_contents`."""
        index = encode_index(self._entries)
        return Segment(
            file=file,
            sequence=self.name.sequence,
            generation=self.name.generation,
            host_index=self._host_index,
            index_offset=file.byte_count - len(index),
            index_checksum=compute_checksum(index),
            row_bytes=self.row_bytes,
            live_bytes=self.row_bytes,
            slot_map=self._slot_map,
        )
