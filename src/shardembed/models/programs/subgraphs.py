"""Runs a subgraph of a program for groups of samples. See `compilation.subgraphs`."""

import functools
import threading
import types
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.jit.compilation import load_kernel
from shardembed.models.products.layouts import scratch
from shardembed.models.programs.grouping import (
    find_equal_samples,
    form_groups,
    load_grouping_kernels,
    separate_samples,
    sum_repetitions,
)
from shardembed.models.programs.inputs import ProgramInputs
from shardembed.models.programs.kernel_library import check_status
from shardembed.models.programs.recording import (
    FIRST_TENSOR,
    INDICES,
    PRODUCT_SCRATCH,
    SAVED,
    TEMPORARY,
    Recorder,
    Recording,
)
from shardembed.models.programs.records import Subgraph, Transfer
from shardembed.models.programs.replay import REPLAY_KERNELS
from shardembed.models.vectors import ReusableBuffer

MAX_RECORDING_COUNT = 1024


class TemporaryBuffer(ReusableBuffer, threading.local):
    """Each thread has its own memory."""


def compile_function(source: str) -> types.CodeType:
    names: dict[str, Any] = {}
    exec(compile(source, "<compiled subgraph>", "exec"), names)
    return names["run_program"].__code__


class SubgraphRunner:
    def __init__(self, subgraph: Subgraph, kernels: Mapping[str, int], precision: str) -> None:
        """`kernels` has their addresses."""
        self.subgraph, self.replay = subgraph, REPLAY_KERNELS[precision]
        self.temporary_buffer, code = TemporaryBuffer(), compile_function(subgraph.source)
        self.get_recording = functools.lru_cache(MAX_RECORDING_COUNT)(
            lambda *sizes: Recorder(*sizes).record_stages(code, kernels, subgraph.stages)
        )
        load_kernel(self.replay, np.empty((0, 2), np.int64), np.empty(0, np.int64))
        load_grouping_kernels()


class Group(NamedTuple):
    recording: Recording
    indices_address: int
    saved_offset: int


class SubgraphRun:
    """The state of one micro-batch."""

    def __init__(self, runner: SubgraphRunner, inputs: ProgramInputs, may_trim: bool) -> None:
        self._runner, self._subgraph, self._inputs = runner, runner.subgraph, inputs
        self._is_trimmed = may_trim and runner.subgraph.is_trimmed
        self._stage_index = 0
        self._groups: list[Group] = []
        self._sources = np.arange(inputs.sample_count)  # By sample, the first with its inputs.
        self._has_repetitions = False
        self._samples, self._saved = self._sources, torch.empty(0)  # The groups have addresses.
        self._tensors: list[Tensor] = []  # As the bases of the tapes.
        self.received: list[Tensor] = []

    def run_stage(self, tensors: list[Tensor]) -> None:
        """Extend `received`. Raise RuntimeError if a result depends on dropped tokens after all."""
        stages, index = self._subgraph.stages, self._stage_index
        stage, self._stage_index = stages[index], index + 1
        tensors = [each.contiguous() for each in tensors[len(tensors) - len(stage.inputs) :]]
        if index == 0:
            self._create_groups(tensors)
        for position, transfer in enumerate(stage.inputs):
            if index and self._has_repetitions and transfer.has_samples:
                rows = tensors[position].numpy().reshape(transfer.sample_shape)
                tensors[position] = torch.from_numpy(sum_repetitions(rows, self._sources))
        results = list(map(self._allocate_result, stage.results))
        self._tensors += [*tensors, *results]
        self._replay_tapes(index)
        for result, transfer in zip(results, stage.results, strict=True):
            if self._has_repetitions and transfer.has_samples and not transfer.is_gradient:
                result = torch.from_numpy(result.numpy().take(self._sources, 1))
            self.received.append(result)
        if self._stage_index == len(stages):
            self._tensors, self._saved = [], torch.empty(0)
            if self._subgraph.has_guards and self.received[-1].item():
                raise RuntimeError("a result depends on the padding of a sequence")

    def _allocate_result(self, transfer: Transfer) -> Tensor:
        dtype = getattr(torch, transfer.dtype)
        if (transfer.is_gradient and self._has_repetitions) or not transfer.has_samples:
            return torch.zeros(transfer.sample_shape, dtype=dtype)
        if transfer.padding is None:
            return torch.empty(transfer.sample_shape, dtype=dtype)
        return torch.full(transfer.sample_shape, transfer.padding, dtype=dtype)

    def _replay_tapes(self, stage_index: int) -> None:
        bases = np.array([0] * FIRST_TENSOR + [each.data_ptr() for each in self._tensors])
        byte_count = max(group.recording.temporary_bytes for group in self._groups)
        bases[TEMPORARY] = self._runner.temporary_buffer.get_array(byte_count // 4).ctypes.data
        bases[PRODUCT_SCRATCH], saved = scratch.address, self._saved.data_ptr()
        self._groups.reverse()  # The last group's activations are still in the caches.
        for group in self._groups:
            bases[SAVED], bases[INDICES] = saved + group.saved_offset, group.indices_address
            check_status(self._runner.replay(group.recording.tapes[stage_index], bases))

    def _list_lengths(self) -> NDArray[np.int64]:
        subgraph = self._subgraph
        if not self._is_trimmed:
            return np.full(len(self._sources), subgraph.max_length)
        counts = np.max([self._inputs.count_elements(x) for x in subgraph.feature_indices], 0)
        if not subgraph.has_guards:
            return counts
        # A softmax over a sequence without IDs includes all of its padding.
        id_counts = np.diff(self._inputs.flat_vectors.batch.offsets).reshape(-1, len(counts))
        return np.where(id_counts[subgraph.feature_indices].all(0), counts + 1, subgraph.max_length)

    def _create_groups(self, tensors: list[Tensor]) -> None:
        subgraph, lengths = self._subgraph, self._list_lengths()
        if subgraph.merges_samples:
            batch, features = self._inputs.flat_vectors.batch, np.array(subgraph.feature_indices)
            self._sources = find_equal_samples(*batch.bags, features, lengths)
            for mask in map(self._inputs.build_mask, subgraph.feature_indices):
                separate_samples(mask[None].view(np.uint8), self._sources)
            for tensor, transfer in zip(tensors, subgraph.stages[0].inputs, strict=True):
                if transfer.has_samples:
                    rows = tensor.numpy().reshape(transfer.sample_shape)
                    separate_samples(rows.view(np.uint8), self._sources)
        samples = np.flatnonzero(self._sources == np.arange(len(lengths)))
        self._has_repetitions = len(samples) < len(lengths)
        self._samples, sizes = form_groups(samples, lengths, subgraph)
        address, saved_bytes = self._samples.ctypes.data, 0
        for sample_count, token_count in sizes:
            recording = self._runner.get_recording(sample_count, token_count)
            self._groups.append(Group(recording, address, saved_bytes))
            address, saved_bytes = address + 8 * sample_count, saved_bytes + recording.saved_bytes
        self._saved = torch.empty(saved_bytes, dtype=torch.uint8)
