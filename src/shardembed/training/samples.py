"""The agent's thread that passes decoded samples to a graph, several steps ahead."""

import threading
import time
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.optimizers import list_schedules
from shardembed.data.loading.input_memory import InputMemory
from shardembed.data.loading.sample_loader import HostShare, SampleLoader
from shardembed.data.loading.sample_messages import Buffer
from shardembed.engine.engine import Engine, Request
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges
from shardembed.errors import AbortedError
from shardembed.numerics.learning_rate import compute_rate_factor
from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import Arena

# A step's samples stay in their buffer until a worker has sent them.
SAMPLE_BUFFER_COUNT = 2
BUFFER_GROWTH_FACTOR = 1.125


class StepInput(NamedTuple):
    step: int
    sample_count: int  # Of the global batch.
    is_snapshot_scheduled: bool  # After this step.
    is_evaluation_scheduled: bool  # After this step, which is not the last.
    rate_factors: list[float]  # Of the learning rates, for each of `list_schedules`.
    share: HostShare
    host_bounds: NDArray[np.int64]  # The start of each host's share, and then `sample_count`.
    source_count: int  # The hosts that have samples for this one.
    decoded: Ranges  # The samples that this host has for each host.


class SampleBuffer:
    """Shared memory for the messages of one step, which counts in `memory`."""

    def __init__(self, arena: Arena, memory: InputMemory) -> None:
        self._arena, self._memory = arena, memory
        self._offset: ArenaOffset | None = None
        self._capacity = 0

    def copy_messages(self, messages: Mapping[int, Buffer], host_count: int) -> Ranges:
        """Overwrite the previous messages. Return the range of each host."""
        if (byte_count := sum(map(len, messages.values()))) > self._capacity:
            self.release()
            capacity = int(BUFFER_GROWTH_FACTOR * byte_count)
            self._memory.set_size(self, capacity)
            self._offset, self._capacity = self._arena.allocate(capacity), capacity
        ranges, offset = Ranges(*np.full((2, host_count), NO_MESSAGE)), self._offset or 0
        for host, content in messages.items():
            copy = self._arena.get_array(ArenaOffset(offset), np.uint8, len(content))
            copy[:] = np.frombuffer(content, np.uint8)
            ranges.offsets[host], ranges.lengths[host] = offset, len(content)
            offset += len(content)
        return ranges

    def release(self) -> None:
        if self._offset:
            self._arena.release_block(self._offset)
        self._offset, self._capacity = None, 0
        self._memory.set_size(self, 0)


class SampleForwarder:
    """Answers one request of `queue_name` for each of `steps`, until `loader` is closed."""

    def __init__(
        self,
        engine: Engine,
        queue_name: str,
        buffers: list[SampleBuffer],
        loader: SampleLoader,
        steps: range,
        commit_interval_steps: int | None = None,
        before_step: Callable[[], object] = lambda: None,
    ) -> None:
        self._before_step, self._buffers = before_step, buffers
        self._engine, self._queue_name, self._loader = engine, queue_name, loader
        self._steps, self._commit_interval_steps = steps, commit_interval_steps
        self._schedules = list_schedules(loader.job)
        self.read_seconds = 0.0  # The total time spent waiting for this host's own reader.
        self.thread = threading.Thread(target=self._forward_samples, name="samples", daemon=True)
        self.thread.start()

    def _forward_samples(self) -> None:
        try:
            for step in self._steps:
                request = self._engine.take_request(self._queue_name)
                self._before_step()
                self._engine.finish_request(request, self._read_step(step, request))
        except AbortedError:
            pass
        except Exception as error:
            self._engine.set_failure(error)

    def _read_step(self, step: int, request: Request) -> StepInput:
        loader, start_time = self._loader, time.monotonic()
        decoded = loader.read_messages(step)
        self.read_seconds += time.monotonic() - start_time
        buffer = self._buffers[request.iteration % SAMPLE_BUFFER_COUNT]
        ranges = buffer.copy_messages(decoded, loader.host_count)
        interval = self._commit_interval_steps or self._steps.stop
        evaluation_interval = loader.job.evaluation.interval_steps or self._steps.stop
        return StepInput(
            step=step,
            sample_count=loader.schedule.get_sample_count(step),
            is_snapshot_scheduled=step + 1 == self._steps.stop or (step + 1) % interval == 0,
            is_evaluation_scheduled=step + 1 in range(0, self._steps.stop, evaluation_interval),
            rate_factors=[compute_rate_factor(x, step, self._steps.stop) for x in self._schedules],
            share=loader.get_share(step),
            host_bounds=loader.schedule.get_host_bounds(step, loader.host_count),
            source_count=len(loader.get_source_hosts(step)),
            decoded=ranges,
        )
