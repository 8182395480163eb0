"""The samples of each step: a pure function of the listing, the seed and the job file.

An epoch reads the extents in file order, or with `data.shuffle` in a seeded order. Consecutive
extents form a window, from which a step takes samples in proportion to their sizes. Without
shuffling a window is one extent. journal/design/sample-order.md has the reasons.
"""

import bisect
import functools
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.listing import Listing, Split
from shardembed.data.reading.extents import build_extents

SHUFFLE_WINDOW_EXTENT_COUNT = 8
CACHED_EPOCH_COUNT = 4


class Run(NamedTuple):
    """Samples `start` to `stop` of an extent, at `position` and after it in a step."""

    # The number of extents that are read before this one, in all epochs.
    read_index: int
    start: int
    stop: int
    position: int


class EpochOrder(NamedTuple):
    extent_indices: NDArray[np.int64]
    # The position in the epoch of the first sample of each window, then the epoch's sample count.
    window_starts: NDArray[np.int64]


def draw_permutation(length: int, *key: int) -> NDArray[np.int64]:
    """NumPy guarantees the raw stream of a bit generator across versions, unlike `permutation`."""
    return np.argsort(np.random.PCG64(key).random_raw(length), kind="stable")


def split_proportionally(count: int, sizes: list[int]) -> list[int]:
    """Return shares that sum to `count`. No share decreases when `count` increases."""
    shares = []
    remaining_size = sum(sizes)
    for size in sizes:
        shares.append(count * size // remaining_size)
        count -= shares[-1]
        remaining_size -= size
    return shares


class StepSchedule:
    """The steps of a split. A batch never spans two epochs, and evaluation is one ordered pass."""

    def __init__(
        self, job: Job, listing: Listing, split: Split, host_weights: Sequence[int] = ()
    ) -> None:
        """Hosts get micro-batches in proportion to `host_weights`, or equally if it is empty."""
        self._weight_bounds = [0, *itertools.accumulate(host_weights)] if host_weights else None
        training = job.training
        self.listing = listing
        self.seed = job.seed
        self.batch_size = training.batch_size
        self.micro_batch_size = training.micro_batch_size
        self.is_shuffled = job.data.shuffle and split == "train"
        self.window_size = SHUFFLE_WINDOW_EXTENT_COUNT if self.is_shuffled else 1
        self.steps_per_epoch = -(-listing.sample_count // self.batch_size)
        self.step_count = self.steps_per_epoch * (training.epochs if split == "train" else 1)
        if split == "train" and training.max_steps is not None:
            self.step_count = min(self.step_count, training.max_steps)
        self.extents = build_extents(listing)
        self.extent_count = len(self.extents.row_counts)
        self.get_cached_order = functools.lru_cache(CACHED_EPOCH_COUNT)(self.compute_order)

    def get_position(self, step: int) -> tuple[int, int]:
        """Return the epoch of `step` and the position of its first sample in that epoch."""
        epoch, index = divmod(step, self.steps_per_epoch)
        return epoch, index * self.batch_size

    def get_sample_count(self, step: int) -> int:
        return min(self.batch_size, self.listing.sample_count - self.get_position(step)[1])

    def count_samples_before(self, step: int) -> int:
        """Return the number of samples in steps 0 to `step - 1`."""
        epoch, position = self.get_position(step) if step else (0, 0)
        return epoch * self.listing.sample_count + position

    def get_host_bounds(self, step: int, host_count: int) -> NDArray[np.int64]:
        """Return the first position in `step` of each host, and then the step's sample count."""
        sample_count = self.get_sample_count(step)
        micro_batch_count = -(-sample_count // self.micro_batch_size)
        weights = (
            np.array(self._weight_bounds) if self._weight_bounds else np.arange(host_count + 1)
        )
        starts = -(-weights * micro_batch_count // weights[-1])
        return np.minimum(starts * self.micro_batch_size, sample_count)

    def get_host_range(self, step: int, host_index: int, host_count: int) -> tuple[int, int]:
        """Return the positions in `step` of a host's micro-batches. The range may be empty."""
        start, stop = self.get_host_bounds(step, host_count)[host_index : host_index + 2].tolist()
        return start, stop

    def get_position_hosts(self, step: int, host_count: int) -> NDArray[np.int64]:
        """Return the host that trains on each position in `step`."""
        return np.arange(host_count).repeat(np.diff(self.get_host_bounds(step, host_count)))

    def split_run(self, step: int, run: Run, host_count: int) -> Iterator[tuple[int, Run]]:
        """Yield each host that trains on a part of `run`, with that part."""
        micro_batch_count = -(-self.get_sample_count(step) // self.micro_batch_size)
        start, position = run.start, run.position
        bounds = self._weight_bounds or range(host_count + 1)
        while start < run.stop:
            weight = position // self.micro_batch_size * bounds[-1] // micro_batch_count
            host_index = bisect.bisect_right(bounds, weight) - 1
            host_stop = self.get_host_range(step, host_index, host_count)[1]
            count = min(run.stop - start, host_stop - position)
            yield host_index, Run(run.read_index, start, start + count, position)
            start, position = start + count, position + count

    def compute_order(self, epoch: int) -> EpochOrder:
        indices = np.arange(self.extent_count)
        if self.is_shuffled:
            indices = draw_permutation(self.extent_count, self.seed, epoch)
        row_counts = self.extents.row_counts[indices]
        starts = (np.cumsum(row_counts) - row_counts)[:: self.window_size]
        return EpochOrder(indices, np.append(starts, self.listing.sample_count))

    def get_order(self, epoch: int) -> EpochOrder:
        return self.get_cached_order(epoch if self.is_shuffled else 0)

    def get_extent_index(self, read_index: int) -> int:
        epoch, index = divmod(read_index, self.extent_count)
        return int(self.get_order(epoch).extent_indices[index])

    def get_window_steps(self, read_index: int) -> range:
        """Return the steps that overlap the window of `read_index`, ignoring `step_count`."""
        epoch, index = divmod(read_index, self.extent_count)
        window = index // self.window_size
        start, stop = self.get_order(epoch).window_starts[window : window + 2].tolist()
        first_step = epoch * self.steps_per_epoch
        return range(first_step + start // self.batch_size, first_step - (-stop // self.batch_size))

    def get_first_read_index(self, step: int) -> int:
        """Return the first read index of the window in which `step` begins."""
        epoch, position = self.get_position(step)
        window = int(self.get_order(epoch).window_starts.searchsorted(position, "right")) - 1
        return epoch * self.extent_count + window * self.window_size

    def get_window_runs(self, step: int, read_index: int) -> list[Run]:
        """Return the non-empty runs that `step` takes from the window of `read_index`, in order."""
        epoch, step_start = self.get_position(step)
        order = self.get_order(epoch)
        window = read_index % self.extent_count // self.window_size
        first = window * self.window_size
        indices = order.extent_indices[first : first + self.window_size]
        sizes = self.extents.row_counts[indices].tolist()
        offset = step_start - int(order.window_starts[window])
        starts = split_proportionally(max(offset, 0), sizes)
        stops = split_proportionally(min(offset + self.batch_size, sum(sizes)), sizes)
        runs = []
        position = max(-offset, 0)
        for index, (start, stop) in enumerate(zip(starts, stops, strict=True), first):
            if start < stop:
                runs.append(Run(epoch * self.extent_count + index, start, stop, position))
                position += stop - start
        return runs

    def get_runs(self, step: int, start: int, stop: int) -> list[Run]:
        """Return the runs that overlap positions `start` to `stop` of `step`, in order."""
        if start == stop:
            return []
        epoch, step_start = self.get_position(step)
        positions = [step_start + start, step_start + stop - 1]
        first, last = self.get_order(epoch).window_starts.searchsorted(positions, "right").tolist()
        return [
            run
            for window in range(first - 1, last)
            for run in self.get_window_runs(
                step, epoch * self.extent_count + window * self.window_size
            )
            if run.position < stop and run.position + run.stop - run.start > start
        ]
