"""The encoding of the samples that one host decodes for another.

A sample message is a concatenation of sample ranges. A sample range holds consecutive samples of
one step: a header, the float32 labels, sample weights, dense features and sequence values, and the
bags of `data.kernels.bit_packing`. With sequence masks, their element count precedes the bags, and
they follow the bags, as bags of 1-bit values.
"""

import struct
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import MAX_BAG_LENGTH, Job
from shardembed.data.batch import (
    Allocator,
    SampleBatch,
    allocate_array,
    allocate_bags,
    get_request_keys,
)
from shardembed.data.kernels.bags import Bags
from shardembed.data.kernels.bit_packing import (
    KEY_WIDTH,
    PADDING_BYTES,
    measure_bags,
    pack_bags,
    unpack_bags,
)
from shardembed.errors import PeerError

Buffer = bytes | bytearray | memoryview | NDArray[np.uint8]

# Byte count, position in the step, sample count, ID count.
SAMPLE_RANGE_HEADER = struct.Struct("<qqqq")
ELEMENT_COUNT = struct.Struct("<Q")


class EncodedSampleRange(NamedTuple):
    position: int
    sample_count: int
    id_count: int
    content: NDArray[np.uint8]


class SampleCodec:
    def __init__(self, job: Job) -> None:
        features = job.features
        tables = [job.tables[feature.table_index] for feature in features]
        self.row_counts = np.array([table.row_count for table in tables])
        self.id_widths = np.array(
            [KEY_WIDTH if each.dynamic else (each.row_count - 1).bit_length() for each in tables]
        )
        self.max_lengths = np.array([feature.max_length or MAX_BAG_LENGTH for feature in features])
        # The IDs of a table with one row take no bits.
        self.max_zero_width_ids_per_sample = int(self.max_lengths[self.id_widths == 0].sum())
        self.has_weights = np.array([feature.weight_column is not None for feature in features])
        self.has_id_weights = bool(self.has_weights.any())
        self.label_count = len(job.data.label_names)
        has_sample_weights = job.data.has_sample_weights or bool(job.data.max_invalid_rows)
        self.dense_start = self.label_count + has_sample_weights
        self.dense_stop = self.dense_start + len(job.data.dense_features)
        self.key_start = self.dense_stop + job.data.sequence_value_count
        # A request's key takes the bytes of two floats.
        self.float_count = self.key_start + 2 * bool(job.data.request_column)
        self.mask_count = count = len(job.masked_feature_indices)
        self.mask_widths, self.has_mask_weights = (
            np.ones(count, np.int64),
            np.zeros(count, np.bool_),
        )
        self.mask_limits = (np.full(count, 2), self.max_lengths[job.masked_feature_indices])

    def get_prefix_bytes(self, sample_count: int) -> int:
        count_bytes = ELEMENT_COUNT.size if self.mask_count else 0
        return SAMPLE_RANGE_HEADER.size + 4 * self.float_count * sample_count + count_bytes

    def view_floats(self, content: NDArray[np.uint8], sample_count: int) -> NDArray[np.float32]:
        shape = (sample_count, self.float_count)
        return np.ndarray(shape, np.float32, content.data, SAMPLE_RANGE_HEADER.size)

    def encode_sample_range(
        self, batch: SampleBatch, start: int, stop: int, position: int
    ) -> NDArray[np.uint8]:
        """Encode samples `start` to `stop` of `batch`, which belong at `position` in their step."""
        selection = (self.id_widths, self.has_weights, start, stop)
        headers, bag_bytes, id_count = measure_bags(batch.offsets, *selection)
        prefix_bytes = self.get_prefix_bytes(stop - start)
        mask_bytes = 0
        if masks := batch.sequence_masks:
            mask_selection = (self.mask_widths, self.has_mask_weights, start, stop)
            mask_headers, mask_bytes, element_count = measure_bags(masks[0], *mask_selection)
            bag_bytes -= PADDING_BYTES  # Only the end of the sample range is padded.
        # A multiple of 8 bytes keeps the floats of the next sample range of a sample message
        # aligned.
        content = allocate_array(np.uint8, (prefix_bytes + bag_bytes + mask_bytes + 7) & -8)
        output = content[prefix_bytes:]
        pack_bags(batch.offsets, batch.ids, batch.id_weights, *selection, headers, output)
        if masks:
            offsets, values, weights = masks
            pack_bags(offsets, values, weights, *mask_selection, mask_headers, output[bag_bytes:])
            ELEMENT_COUNT.pack_into(content.data, prefix_bytes - ELEMENT_COUNT.size, element_count)
        SAMPLE_RANGE_HEADER.pack_into(
            content.data, 0, len(content), position, stop - start, id_count
        )
        floats = self.view_floats(content, stop - start)
        floats[:, : self.label_count] = batch.labels[start:stop]
        floats[:, self.label_count : self.dense_start] = batch.sample_weights[start:stop, None]
        floats[:, self.dense_start : self.dense_stop] = batch.dense[start:stop]
        if batch.sequence_values is not None:
            floats[:, self.dense_stop : self.key_start] = batch.sequence_values[start:stop]
        if self.float_count > self.key_start:
            floats[:, self.key_start :].view(np.int64)[:, 0] = get_request_keys(batch)[start:stop]
        return content

    def split_message(self, sample_message: Buffer) -> Iterable[EncodedSampleRange]:
        content = np.frombuffer(sample_message, np.uint8)
        while len(content):
            header = (
                content[: SAMPLE_RANGE_HEADER.size].tobytes().ljust(SAMPLE_RANGE_HEADER.size, b"\0")
            )
            byte_count, position, sample_count, id_count = SAMPLE_RANGE_HEADER.unpack(header)
            if sample_count <= 0 or not self.get_prefix_bytes(sample_count) < byte_count <= len(
                content
            ):
                raise PeerError(
                    f"A sample range of {sample_count} samples has {len(content)} bytes."
                )
            if (
                not 0
                <= id_count
                <= 8 * byte_count + sample_count * self.max_zero_width_ids_per_sample
            ):
                raise PeerError(
                    f"A sample range of {byte_count} bytes has an ID count of {id_count}."
                )
            yield EncodedSampleRange(position, sample_count, id_count, content[:byte_count])
            content = content[byte_count:]

    def decode_messages(
        self, sample_messages: Iterable[Buffer], start: int, stop: int, allocate: Allocator
    ) -> SampleBatch:
        """Return the decoded samples, which must cover positions `start` to `stop` once."""
        sample_ranges = [
            sample_range
            for sample_message in sample_messages
            for sample_range in self.split_message(sample_message)
        ]
        sample_ranges.sort(key=lambda sample_range: sample_range.position)
        positions = [sample_range.position for sample_range in sample_ranges]
        stops = [
            sample_range.position + sample_range.sample_count for sample_range in sample_ranges
        ]
        if [*positions, stop] != [start, *stops]:
            raise PeerError(
                f"Expected samples {start} to {stop} of a step, but received "
                f"{list(zip(positions, stops, strict=True))}."
            )
        offsets, ids, id_weights = allocate_bags(
            len(self.id_widths) * (stop - start),
            sum(sample_range.id_count for sample_range in sample_ranges),
            self.has_id_weights,
            allocate,
        )
        floats = np.empty((stop - start, self.float_count), np.float32)
        addresses, end_addresses, sample_counts = np.empty((3, len(sample_ranges)), np.int64)
        for index, (position, count, _, content) in enumerate(sample_ranges):
            floats[position - start : position - start + count] = self.view_floats(content, count)
            address = content.ctypes.data
            addresses[index] = address + self.get_prefix_bytes(count)
            end_addresses[index], sample_counts[index] = address + len(content), count
        features = (self.id_widths, self.has_weights, self.row_counts, self.max_lengths)
        sources = (addresses, end_addresses, sample_counts)
        masks = self.allocate_masks(sample_ranges, allocate) if self.mask_count else None
        is_valid = unpack_bags(*sources, *features, offsets, ids, id_weights)
        if is_valid and masks:
            arguments = (
                *sources,
                self.mask_widths,
                self.has_mask_weights,
                *self.mask_limits,
                *masks,
            )
            is_valid = unpack_bags(*arguments)
        if not is_valid:
            raise PeerError(f"The bags of samples {start} to {stop} of a step are malformed.")
        has_sample_weights = self.dense_start > self.label_count
        return SampleBatch(
            floats[:, : self.label_count].copy(),
            floats[:, self.label_count].copy()
            if has_sample_weights
            else np.ones(stop - start, np.float32),
            floats[:, self.dense_start : self.dense_stop].copy(),
            offsets,
            ids,
            id_weights,
            masks,
            request_keys=floats[:, self.key_start :].copy().view(np.int64).ravel()
            if self.float_count > self.key_start
            else None,
            sequence_values=floats[:, self.dense_stop : self.key_start].copy()
            if self.key_start > self.dense_stop
            else None,
        )

    def allocate_masks(self, sample_ranges: list[EncodedSampleRange], allocate: Allocator) -> Bags:
        bag_count = element_count = 0
        for _, sample_count, _, content in sample_ranges:
            offset = self.get_prefix_bytes(sample_count) - ELEMENT_COUNT.size
            (count,) = ELEMENT_COUNT.unpack_from(content.data, offset)
            if count > 8 * len(content):
                raise PeerError(
                    f"A sample range of {len(content)} bytes has {count} sequence elements."
                )
            bag_count += self.mask_count * sample_count
            element_count += count
        return allocate_bags(bag_count, element_count, False, allocate)
