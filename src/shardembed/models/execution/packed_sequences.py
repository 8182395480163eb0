"""Packed sequences for `torch.export` and the compiler, whose tensors have no values.

PyTorch's operators read the values of `batch_sizes`. These replacements return the same tensors,
but a recurrent layer runs for all steps of the padded sequence and keeps the finished states.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode

CELLS: dict[Any, Callable[..., Any]] = {
    torch.gru: torch.gru_cell,
    torch.lstm: torch.lstm_cell,
    torch.rnn_relu: torch.rnn_relu_cell,
    torch.rnn_tanh: torch.rnn_tanh_cell,
}


class Packing(NamedTuple):
    batch_sizes: Tensor  # The reference keeps its ID unique.
    mask: Tensor  # [steps, samples]
    indices: Tensor  # Of the true elements of the flattened mask.

    def select_rows(self, padded: Tensor) -> Tensor:
        return padded.flatten(0, 1).index_select(0, self.indices)

    def pad_rows(self, rows: Tensor, padding_value: float = 0.0) -> Tensor:
        padded = rows.new_full((self.mask.numel(), *rows.shape[1:]), padding_value)
        return padded.index_copy(0, self.indices, rows).unflatten(0, self.mask.shape)


def run_projected_cell(
    inputs: Tensor, state: Sequence[Tensor], *weights: Tensor
) -> tuple[Tensor, Tensor]:
    """`torch.lstm_cell` has no `proj_size`."""
    *biases, projection = weights[2:]
    gates = functional.linear(inputs, weights[0], *biases[:1])
    gates = gates + functional.linear(state[0], weights[1], *biases[1:])
    input_gate, forget_gate, candidate, output_gate = gates.chunk(4, 1)
    cell = forget_gate.sigmoid() * state[1] + input_gate.sigmoid() * candidate.tanh()
    return functional.linear(output_gate.sigmoid() * cell.tanh(), projection), cell


def run_direction(
    cell: Callable[..., Any],
    steps: list[tuple[Tensor, Tensor]],
    state: list[Tensor],
    weights: Sequence[Tensor],
) -> tuple[list[Tensor], list[Tensor]]:
    """Return the output of each step and the last state. A step has its inputs and its mask."""
    outputs = []
    for inputs, mask in steps:
        updated = [cell(inputs, *state, *weights)] if len(state) == 1 else None
        pairs = zip(updated or cell(inputs, state, *weights), state, strict=True)
        state = [torch.where(mask, *pair) for pair in pairs]
        outputs.append(state[0])
    return outputs, state


def run_recurrent_layers(
    cell: Callable[..., Any], rows: Tensor, packing: Packing, *arguments: Any
) -> tuple[Tensor, ...]:
    """`arguments` are those of `torch.gru` after `batch_sizes`."""
    initial, weights, _, layer_count, dropout, is_training, is_bidirectional = arguments
    initial = [initial] if isinstance(initial, Tensor) else initial
    direction_count, masks, final_states = 1 + is_bidirectional, packing.mask[..., None], []
    weight_count = len(weights) // (layer_count * direction_count)
    cell = run_projected_cell if weight_count % 2 else cell
    for layer in range(layer_count):
        rows = functional.dropout(rows, dropout, is_training) if layer and dropout else rows
        steps, parts = list(zip(packing.pad_rows(rows).unbind(), masks.unbind(), strict=True)), []
        for index, order in enumerate((1, -1)[:direction_count], layer * direction_count):
            outputs, state = run_direction(
                cell,
                steps[::order],
                [each[index] for each in initial],
                weights[index * weight_count :][:weight_count],
            )
            parts.append(torch.stack(outputs[::order]))
            final_states.append(state)
        rows = packing.select_rows(torch.cat(parts, 2))
    return rows, *map(torch.stack, zip(*final_states, strict=True))


class PaddedRecurrenceMode(TorchFunctionMode):
    def __init__(self) -> None:
        super().__init__()
        self._packings: dict[int, Packing] = {}  # By the ID of `batch_sizes`.
        # By ID, each result of `batch_sizes[0]` and its value.
        self._sample_counts: dict[int, tuple[Tensor, int]] = {}

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        if function is torch._pack_padded_sequence:
            return self._pack_sequence(*args)
        if len(args) > 1 and (packing := self._packings.get(id(args[1]))):
            if function in CELLS:
                return run_recurrent_layers(CELLS[function], args[0], packing, *args[2:])
            if function is torch._pad_packed_sequence:
                return self._pad_sequence(args[0], packing, *args[2:])
        if function is Tensor.__int__ and id(args[0]) in self._sample_counts:
            return int(self._sample_counts[id(args[0])][1])
        if function is torch.zeros:
            args = [self._sample_counts.get(id(each), (None, each))[1] for each in args]
        result = function(*args, **(kwargs or {}))
        is_first = function is Tensor.__getitem__ and type(args[1]) is int and args[1] == 0
        if is_first and (packing := self._packings.get(id(args[0]))):
            self._sample_counts[id(result)] = result, packing.mask.shape[1]
        return result

    def _pack_sequence(
        self, padded: Tensor, lengths: Tensor, is_batch_first: bool
    ) -> tuple[Tensor, Tensor]:
        padded = padded.transpose(0, 1) if is_batch_first else padded
        step_count = padded.shape[0]
        is_valid = (lengths > 0) & (lengths <= step_count) & (lengths == lengths.cummin(0).values)
        torch._assert_async(
            is_valid.all(), "pack_padded_sequence requires decreasing lengths from 1 to the size"
        )
        mask = torch.arange(step_count)[:, None] < lengths
        max_length: Any = lengths[0].item()
        torch._check(max_length >= 1)
        torch._check(max_length <= step_count)
        batch_sizes = mask.sum(1).narrow(0, 0, max_length)
        packing = Packing(batch_sizes, mask, mask.flatten().nonzero()[:, 0])
        self._packings[id(batch_sizes)] = packing
        return packing.select_rows(padded), batch_sizes

    def _pad_sequence(
        self, rows: Tensor, packing: Packing, is_batch_first: bool, value: float, length: int
    ) -> tuple[Tensor, Tensor]:
        padded = packing.pad_rows(rows, value)
        padded = torch.cat([padded, padded.new_full((1, *padded.shape[1:]), value)])
        padded = padded.index_select(0, torch.arange(length).clamp(max=packing.mask.shape[0]))
        return padded.transpose(0, 1) if is_batch_first else padded, packing.mask.sum(0)
