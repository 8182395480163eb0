"""One host's share of the input: it decodes some extents, for the hosts that train on them."""

import atexit
import dataclasses
import heapq
import itertools
import threading
import time
import traceback
import weakref
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import (
    Allocator,
    SampleBatch,
    allocate_array,
    count_batch_bytes,
    permute_batch,
    rebatch_samples,
    slice_batch,
)
from shardembed.data.decoding.row_limits import limit_row_counts
from shardembed.data.kernels.keys import hash_bags
from shardembed.data.listing import Listing, Split
from shardembed.data.loading.input_memory import InputMemory
from shardembed.data.loading.interleaving import PREDICTION_STEP, compute_interleaved_order
from shardembed.data.loading.sample_messages import Buffer, SampleCodec
from shardembed.data.reading.extents import InputReader
from shardembed.data.reading.invalid_rows import (
    SkippedSample,
    SkippedSampleQueue,
    read_valid_batches,
)
from shardembed.data.reading.schedule import Run, StepSchedule, draw_permutation
from shardembed.data.statistics.collector import CountCollector
from shardembed.data.statistics.counter import SampleCounter
from shardembed.data.statistics.counts import SampleCounts
from shardembed.errors import AbortedError
from shardembed.faults import reach_fault_point
from shardembed.system.arrow_memory import release_arrow_memory_if_low
from shardembed.system.worker_priority import set_worker_niceness

# One thread decodes Parquet for about this many workers. See journal/design/parquet-decoding.md.
WORKERS_PER_THREAD = 4
MAX_THREAD_COUNT = 8
# A thread pauses while either limit is exceeded, unless the next step needs it.
MAX_BUFFERED_BYTES = 32 << 20
MAX_LOOKAHEAD_STEPS = 256
# A thread cannot pause within a batch, whose size the reader limits by the free memory. The ranges
# of its latest batch therefore belong to the reader's memory, up to those of the largest row group.
MAX_ENCODED_BATCH_BYTES = 160 << 20
# After a smaller batch, reading the free memory would cost more than its pages are worth.
MIN_RELEASED_BATCH_BYTES = 512 << 10
# A decoded shuffle buffer exists as its parts, their concatenation and its permutation.
SHUFFLE_COPY_COUNT = 3
# It grows by one per step. Otherwise all hosts would delay the first step's reads with later ones.
INITIAL_LOOKAHEAD_STEPS = 4
EXIT_TIMEOUT_SECONDS = 5
# At the agent's priority, decoding such a batch would suspend a worker for tens of milliseconds in
# a task that all hosts wait for. Smaller batches spend too much of their time holding the GIL.
MIN_LOW_PRIORITY_ID_COUNT = 2**17

live_loaders: "weakref.WeakSet[SampleLoader]" = weakref.WeakSet()


@atexit.register
def stop_live_loaders() -> None:
    """A thread that is inside Arrow while the interpreter exits can abort the process."""
    for loader in list(live_loaders):
        loader.close()
        deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
        for thread in loader.threads:
            thread.join(deadline - time.monotonic())


class HostShare(NamedTuple):
    """The positions in a step on which one host trains."""

    start: int
    stop: int
    # For interleaved micro-batches, the index of each position's sample among the received ones.
    order: NDArray[np.int64] | None

    def assemble_batch(
        self,
        codec: SampleCodec,
        sample_messages: Iterable[Buffer],
        allocate: Allocator = allocate_array,
        allocate_temporary: Allocator = allocate_array,
    ) -> SampleBatch:
        """Return a copy of the samples. `allocate` provides the memory of its bags."""
        if self.order is None:
            return codec.decode_messages(sample_messages, self.start, self.stop, allocate)
        batch = codec.decode_messages(sample_messages, self.start, self.stop, allocate_temporary)
        return permute_batch(batch, self.order, allocate)


@dataclasses.dataclass
class DecoderState:
    """The progress of one decoding thread. The loader's condition guards it."""

    reader: InputReader
    first_incomplete_step: int
    # By step, with the destination host.
    sample_ranges: dict[int, list[tuple[int, NDArray[np.uint8]]]]
    # By step, with the read index.
    skipped_samples: dict[int, list[tuple[int, SkippedSample]]]
    counts: dict[int, list[SampleCounts]]  # By step.
    buffered_bytes: int = 0
    shuffled_bytes: int = 0  # Of the shuffle buffer that is being decoded.
    read_index: int = 0  # The one that is being decoded, or that raised `error`.
    error: Exception | None = None
    batch_bytes: int = 0  # The ranges of the latest batch, unless it is a shuffle buffer.

    def count_held_bytes(self) -> int:
        """Return the size of the samples that count in `InputMemory`."""
        return max(0, self.buffered_bytes - self.batch_bytes) + self.shuffled_bytes


def count_decoding_threads(worker_count: int) -> int:
    return min(MAX_THREAD_COUNT, -(-worker_count // WORKERS_PER_THREAD))


class SampleLoader:
    """Read index `i` is decoded by host `i % host_count`, whose threads alternate.

    With `is_interleaved`, hosts train on ranges of the order of `interleaving`. A host's
    samples travel in input order, and it permutes them on arrival.
    """

    def __init__(
        self,
        job: Job,
        listing: Listing,
        split: Split,
        host_index: int,
        host_count: int,
        start_step: int,
        is_interleaved: bool = False,
        skipped_samples: SkippedSampleQueue | None = None,
        thread_count: int = 1,
        host_weights: Sequence[int] = (),
        row_counts: dict[str, int] | None = None,
        collector: CountCollector | None = None,
        yields_to_workers: bool = False,
        memory: InputMemory | None = None,
    ) -> None:
        """`row_counts` limits the decoded IDs, not the tables for which messages are encoded.

        `collector` receives the input statistics of each step that is read. With
        `yields_to_workers`, a thread that reads large batches takes the priority of the workers.
        `read_messages` raises WorkerError at a step whose samples exceed the budget of `memory`.
        """
        self.job = job
        self.skipped_samples = skipped_samples or SkippedSampleQueue(job)
        self.is_training = split == "train"
        self.is_interleaved = is_interleaved
        self.yields_to_workers = yields_to_workers
        self.memory = memory
        self.schedule = StepSchedule(job, listing, split, host_weights)
        self.host_index = host_index
        self.host_count = host_count
        self.start_step = start_step
        self.shuffle_buffer_size = job.data.shuffle_buffer_size
        self.codec = SampleCodec(job)
        self.collector, self.counter = collector, None
        if collector:
            extents = self.schedule.extents
            self.counter = SampleCounter(job, listing, extents, collector.known_sketches)
        is_hashed = [job.tables[feature.table_index].hash for feature in job.features]
        # The statistics need the keys, since the rows of a full table hide a change of its IDs.
        self.defers_hashing = collector is not None and any(is_hashed)
        self.hashed_row_counts = self.codec.row_counts * is_hashed
        # Rises with each read, also while a thread skips to its first row.
        self.activity_counter = 0
        self.condition = threading.Condition()
        # The following attributes are guarded by `condition`.
        self.next_step = start_step
        self.is_closed = False
        self.message_bytes = 0  # Of the latest result of `read_messages`.
        self.states = []
        decoding_job = limit_row_counts(job, row_counts) if row_counts else job
        for _ in range(thread_count):
            reader = InputReader.create_for_listing(decoding_job, listing)
            reader.uses_threads, reader.on_progress = thread_count > 1, self.record_activity
            reader.decoder.defers_hashing = self.defers_hashing
            self.states.append(
                DecoderState(
                    reader, start_step, defaultdict(list), defaultdict(list), defaultdict(list)
                )
            )
        self.threads = [
            threading.Thread(target=self.run_decoder, args=(index,), name="decoder", daemon=True)
            for index in range(thread_count)
        ]
        for thread in self.threads:
            thread.start()
        live_loaders.add(self)

    @property
    def unseen_id_count(self) -> int:
        return sum(state.reader.decoder.unseen_id_count for state in self.states)

    def record_activity(self) -> None:
        if self.is_closed:
            raise AbortedError("The sample loader was closed.")
        self.activity_counter += 1

    def update_budget(self, added_bytes: int = 0) -> None:
        """Raise WorkerError if the samples and `added_bytes` exceed the budget. Hold `condition`.

        A thread calls it before it records its bytes, so that its error fails no earlier step.
        """
        if self.memory:
            byte_count = sum(state.count_held_bytes() for state in self.states)
            byte_count += self.message_bytes + added_bytes
            self.memory.set_size(self, 0 if self.is_closed else byte_count)

    def get_source_hosts(self, step: int) -> list[int]:
        """Return the hosts, possibly this one too, that have samples of `step` for this host."""
        start, stop = self.schedule.get_host_range(step, self.host_index, self.host_count)
        if self.is_interleaved:
            indices = np.sort(self.compute_order(step, start, stop))
            runs = self.schedule.get_runs(step, 0, self.schedule.get_sample_count(step))
            bounds = indices.searchsorted([run.position for run in runs])
            runs = list(itertools.compress(runs, np.diff(bounds, append=len(indices))))
        else:
            runs = self.schedule.get_runs(step, start, stop)
        return sorted({run.read_index % self.host_count for run in runs})

    def compute_order(self, step: int, start: int, stop: int) -> NDArray[np.int64]:
        sample_count = self.schedule.get_sample_count(step)
        order_step = step if self.is_training else PREDICTION_STEP
        return compute_interleaved_order(self.job, order_step, sample_count, start, stop)

    def read_messages(self, step: int) -> dict[int, Buffer]:
        """Return this host's messages of `step` by destination host. Call it for steps in order.

        An input error is raised at the first step that needs the batch of rows with the error.
        """

        def list_incomplete_states() -> list[DecoderState]:
            return [state for state in self.states if step >= state.first_incomplete_step]

        with self.condition:
            self.condition.wait_for(
                lambda: self.is_closed or all(state.error for state in list_incomplete_states())
            )
            if self.is_closed:
                raise AbortedError("The sample loader was closed.")
            # Skipped rows count, and errors are raised, in input order for any number of threads.
            failed = min(list_incomplete_states(), key=lambda state: state.read_index, default=None)
            skipped = (
                item for state in self.states for item in state.skipped_samples.pop(step, ())
            )
            for read_index, sample in sorted(skipped):
                if failed is None or read_index <= failed.read_index:
                    self.skipped_samples.add_sample(sample)
            if failed and failed.error:
                raise failed.error
            sample_ranges = []
            for state in self.states:
                sample_ranges += (taken := state.sample_ranges.pop(step, []))
                state.buffered_bytes -= sum(len(sample_range) for _, sample_range in taken)
            # The ranges of each host are concatenated.
            has_copies = len(sample_ranges) > len({host_index for host_index, _ in sample_ranges})
            self.message_bytes = (1 + has_copies) * sum(len(each) for _, each in sample_ranges)
            self.update_budget()
            counts = [each for state in self.states for each in state.counts.pop(step, ())]
            self.next_step = step + 1
            if any(map(self.may_decode, self.states)):
                self.condition.notify_all()
        if self.collector:
            self.collector.add_step(step, counts)
        sample_messages = defaultdict(list)
        for host_index, sample_range in sample_ranges:
            sample_messages[host_index].append(sample_range)
        return {
            host_index: (parts[0] if len(parts) == 1 else np.concatenate(parts)).data
            for host_index, parts in sample_messages.items()
        }

    def get_share(self, step: int) -> HostShare:
        start, stop = self.schedule.get_host_range(step, self.host_index, self.host_count)
        if not self.is_interleaved or start == stop:
            return HostShare(start, stop, None)
        return HostShare(start, stop, np.argsort(np.argsort(self.compute_order(step, start, stop))))

    def assemble_batch(self, step: int, sample_messages: Mapping[int, Buffer]) -> SampleBatch:
        """Return a copy of this host's samples of `step`, from the messages by source host."""
        return self.get_share(step).assemble_batch(self.codec, sample_messages.values())

    def close(self) -> None:
        """Make `read_messages` raise AbortedError. Each thread ends after its current read."""
        with self.condition:
            self.is_closed = True
            for state in self.states:
                state.sample_ranges.clear()
            self.update_budget()
            self.condition.notify_all()

    def may_decode(self, state: DecoderState) -> bool:
        distance = state.first_incomplete_step - self.next_step
        max_distance = min(
            INITIAL_LOOKAHEAD_STEPS + self.next_step - self.start_step, MAX_LOOKAHEAD_STEPS
        )
        has_capacity = state.buffered_bytes < MAX_BUFFERED_BYTES and distance < max_distance
        return distance <= 0 or has_capacity

    def run_decoder(self, thread_index: int) -> None:
        state = self.states[thread_index]
        try:
            for step in self.decode_extents(thread_index):
                if state.batch_bytes + state.shuffled_bytes >= MIN_RELEASED_BATCH_BYTES:
                    release_arrow_memory_if_low()
                with self.condition:
                    state.first_incomplete_step, state.shuffled_bytes = step, 0
                    self.condition.notify_all()
                    self.condition.wait_for(lambda: self.is_closed or self.may_decode(state))
                    if self.is_closed:
                        break
            error = None
        except Exception as caught_error:
            error = caught_error
            traceback.clear_frames(error.__traceback__)  # They refer to the batch and its reader.
        with self.condition:
            # The loader is in a reference cycle, so it outlives its generation.
            if self.is_closed:
                state.sample_ranges.clear()
                return
            state.error = error
            if error is None:
                state.first_incomplete_step = self.schedule.step_count
            self.condition.notify_all()

    def decode_extents(self, thread_index: int) -> Iterator[int]:
        """Decode one thread's extents, and yield the earliest incomplete step before each read."""
        schedule = self.schedule
        if self.start_step >= schedule.step_count:
            return
        read_index = schedule.get_first_read_index(self.start_step)
        state, stride = self.states[thread_index], self.host_count * len(self.states)
        read_index += (self.host_index + thread_index * self.host_count - read_index) % stride
        # (next step, read_index, decoder) of the open extents, which belong to at most two windows.
        decoders: list[tuple[int, int, Iterator[int]]] = []
        while True:
            first_step = max(schedule.get_window_steps(read_index).start, self.start_step)
            if first_step < (decoders[0][0] if decoders else schedule.step_count):
                step, state.read_index, decoder = (
                    first_step,
                    read_index,
                    self.decode_extent(state, read_index),
                )
                read_index += stride
            elif decoders:
                step, state.read_index, decoder = heapq.heappop(decoders)
                yield step
            else:
                return
            if (next_step := next(decoder, None)) is not None:
                heapq.heappush(decoders, (next_step, state.read_index, decoder))

    def iterate_runs(self, read_index: int) -> Iterator[tuple[int, Run]]:
        """Yield the step of each part of the extent of `read_index`."""
        steps = self.schedule.get_window_steps(read_index)
        for step in range(
            max(steps.start, self.start_step), min(steps.stop, self.schedule.step_count)
        ):
            for run in self.schedule.get_window_runs(step, read_index):
                if run.read_index == read_index:
                    yield step, run

    def split_interleaved_run(
        self, step: int, batch: SampleBatch, run: Run
    ) -> tuple[SampleBatch, list[tuple[int, Run]]]:
        """Return the samples of `run` sorted by destination host, and each host's part of them."""
        sample_count = self.schedule.get_sample_count(step)
        hosts = np.empty(sample_count, np.int64)
        position_hosts = self.schedule.get_position_hosts(step, self.host_count)
        hosts[self.compute_order(step, 0, sample_count)] = position_hosts
        positions = position_hosts.searchsorted(np.arange(self.host_count))
        positions += np.bincount(hosts[: run.position], minlength=self.host_count)
        run_hosts = hosts[run.position : run.position + run.stop - run.start]
        bounds = [0, *np.bincount(run_hosts).cumsum().tolist()]
        parts = [
            (host_index, Run(run.read_index, start, stop, int(positions[host_index])))
            for host_index, (start, stop) in enumerate(itertools.pairwise(bounds))
            if start < stop
        ]
        order = np.argsort(run_hosts, kind="stable")
        return permute_batch(slice_batch(batch, run.start, run.stop), order), parts

    def count_run(
        self, state: DecoderState, step: int, batch: SampleBatch, run: Run, rows: NDArray[np.int64]
    ) -> None:
        if self.counter and step < self.schedule.steps_per_epoch:
            index, run_rows = (
                self.schedule.get_extent_index(run.read_index),
                rows[run.start : run.stop],
            )
            counts = self.counter.count_samples(batch, run.start, index, run_rows)
            with self.condition:
                state.counts[step] += counts

    def encode_run(self, state: DecoderState, step: int, batch: SampleBatch, run: Run) -> None:
        """Queue samples `run.start` to `run.stop` of `batch` for the hosts that train on them."""
        if self.is_interleaved and self.host_count > 1:
            batch, parts = self.split_interleaved_run(step, batch, run)
        else:
            parts = list(self.schedule.split_run(step, run, self.host_count))
        for host_index, part in parts:
            sample_range = self.codec.encode_sample_range(
                batch, part.start, part.stop, part.position
            )
            max_batch_bytes = 0 if self.schedule.is_shuffled else MAX_ENCODED_BATCH_BYTES
            with self.condition:
                reader_bytes = min(len(sample_range), max_batch_bytes - state.batch_bytes)
                self.update_budget(len(sample_range) - reader_bytes)
                state.batch_bytes += reader_bytes
                state.sample_ranges[step].append((host_index, sample_range))
                state.buffered_bytes += len(sample_range)

    def begin_batch(self, state: DecoderState) -> None:
        """Count the remaining ranges of the previous batch, or raise WorkerError."""
        with self.condition:
            self.update_budget(min(state.buffered_bytes, state.batch_bytes))
            state.batch_bytes = 0

    def set_shuffled_bytes(self, state: DecoderState, byte_count: int) -> None:
        with self.condition:
            self.update_budget(byte_count - state.shuffled_bytes)
            state.shuffled_bytes = byte_count

    def decode_extent(self, state: DecoderState, read_index: int) -> Iterator[int]:
        """Encode the extent of `read_index`, and yield the step that needs each read before it."""
        batches = batch = None
        batch_start = batch_stop = 0
        errors: dict[int, str] = {}
        for step, run in self.iterate_runs(read_index):
            start = run.start
            if batches is None:
                batches, batch_stop = (
                    self.read_extent(state, read_index, start, errors),
                    start,
                )
            while start < run.stop:
                if batch is None or start == batch_stop:
                    batch = None  # Only compact sample ranges stay in memory while this waits.
                    yield step
                    reach_fault_point("input.read", step=step, host_index=self.host_index)
                    self.begin_batch(state)
                    batch, rows = next(batches)
                    if self.yields_to_workers and len(batch.ids) >= MIN_LOW_PRIORITY_ID_COUNT:
                        set_worker_niceness()
                    batch_start, batch_stop = batch_stop, batch_stop + batch.sample_count
                stop = min(run.stop, batch_stop)
                position = run.position + start - run.start
                part = Run(read_index, start - batch_start, stop - batch_start, position)
                self.count_run(state, step, batch, part, rows)
                if self.defers_hashing:
                    hash_bags(
                        batch.offsets, batch.ids, part.start, part.stop, self.hashed_row_counts
                    )
                self.encode_run(state, step, batch, part)
                start = stop
            for index in [index for index in errors if run.start <= index < run.stop]:
                message, position = errors.pop(index), run.position + index - run.start
                is_first_epoch = step < self.schedule.steps_per_epoch
                sample = SkippedSample(step, position, message if is_first_epoch else None)
                with self.condition:
                    state.skipped_samples[step].append((read_index, sample))

    def read_extent(
        self, state: DecoderState, read_index: int, start: int, errors: dict[int, str]
    ) -> Iterator[tuple[SampleBatch, NDArray[np.int64]]]:
        """Return an extent's samples from `start` on, in the order in which steps take them.

        Each batch comes with its samples' rows in the extent. It first adds the errors of its
        skipped rows to `errors`, by index in that order.
        """
        schedule = self.schedule
        index = schedule.get_extent_index(read_index)
        file_index, row_start, row_count = (int(column[index]) for column in schedule.extents)
        buffer_size = self.shuffle_buffer_size if schedule.is_shuffled else 1
        buffer_index, skipped_count = divmod(start, buffer_size)
        row_errors = {} if schedule.is_shuffled else errors
        batches = read_valid_batches(
            state.reader,
            schedule.listing.files[file_index],
            row_start + start - skipped_count,
            row_start + row_count,
            lambda row, message: row_errors.setdefault(row - row_start, message),
        )

        def number_rows(batch: SampleBatch) -> tuple[SampleBatch, NDArray[np.int64]]:
            nonlocal start
            start += batch.sample_count
            return batch, np.arange(start - batch.sample_count, start)

        if not schedule.is_shuffled:
            return map(number_rows, batches)

        def add_part(part: SampleBatch) -> SampleBatch:
            byte_count = count_batch_bytes(part) * min(1, buffer_size / part.sample_count)
            byte_count = state.shuffled_bytes + SHUFFLE_COPY_COUNT * byte_count
            self.set_shuffled_bytes(state, int(byte_count))
            return part

        def shuffle_batch(batch: SampleBatch) -> tuple[SampleBatch, NDArray[np.int64]]:
            nonlocal buffer_index, skipped_count
            order = draw_permutation(batch.sample_count, schedule.seed, read_index, buffer_index, 1)
            batch = permute_batch(batch, order)
            self.set_shuffled_bytes(state, count_batch_bytes(batch))
            if row_errors:
                offset = buffer_index * buffer_size
                for index in np.flatnonzero(np.isin(offset + order, list(row_errors))).tolist():
                    errors[offset + index] = row_errors.pop(offset + int(order[index]))
            if skipped_count:
                batch = slice_batch(batch, skipped_count, batch.sample_count)
            rows = buffer_index * buffer_size + order[skipped_count:]
            buffer_index, skipped_count = buffer_index + 1, 0
            return batch, rows

        return map(shuffle_batch, rebatch_samples(map(add_part, batches), buffer_size))
