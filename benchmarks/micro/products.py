"""Measure the matrix products of typical rankers on one core, in GFLOP/s of CPU time.

    python -m benchmarks.micro.products [PATTERN]

Successive calls use different copies of the operands, as the layers of a model do.
"""

import argparse
import fnmatch
import functools
import time
from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor

from shardembed.jit.addresses import allocate_aligned
from shardembed.models.products.gradients import OperandStore, ProductGradient
from shardembed.models.products.operators import multiply
from shardembed.numerics.dense_sums import DenseSums

# Rows, input width and output width.
LAYERS = [
    (64, 3456, 512),
    (256, 3456, 512),
    (256, 512, 3456),
    (256, 1024, 1024),
    (256, 1357, 256),
    (64, 256, 128),
    (1728, 128, 384),
    (4096, 64, 256),
    (4096, 64, 64),
    (4096, 256, 80),
    (4096, 80, 40),
    (4096, 40, 1),
    (3200, 32, 32),
]
# Samples, heads, tokens and the width of a head.
ATTENTIONS = [(64, 2, 64, 32), (64, 4, 27, 32), (64, 1, 27, 128), (64, 4, 50, 8), (16, 4, 256, 32)]
WEIGHT_BYTES, ACTIVATION_BYTES = 2**26, 2**22
ROUND_COUNT, ROUND_FLOP_COUNT = 7, 10**9

Operands = list[tuple[Tensor, Tensor]]


def draw_copies(byte_count: int, *shape: int) -> Tensor:
    return torch.randn(int(np.clip(byte_count // (4 * np.prod(shape)), 1, 32)), *shape)


def build_layer_cases(
    row_count: int, input_width: int, output_width: int, is_padded: bool = False
) -> dict[str, Operands]:
    weights = draw_copies(WEIGHT_BYTES, output_width, input_width)
    inputs = draw_copies(ACTIVATION_BYTES, row_count, input_width)
    gradients = draw_copies(ACTIVATION_BYTES, row_count, output_width)
    if is_padded:  # Sequences of 64 tokens, of which about 55% are padding.
        lengths = torch.empty(row_count // 64, 1).exponential_(1 / 32)
        gradients *= (torch.arange(64) < lengths).reshape(-1, 1)
    return {
        "forward": [(inputs[i % len(inputs)], x.T) for i, x in enumerate(weights)],
        "input gradient": [(gradients[i % len(gradients)], x) for i, x in enumerate(weights)],
        "weight gradient": [(x.T, y) for x, y in zip(gradients, inputs, strict=False)],
    }


def build_attention_cases(samples: int, heads: int, tokens: int, width: int) -> dict[str, Operands]:
    projections = draw_copies(WEIGHT_BYTES // 2, samples, tokens, 4, heads, width)
    _, queries, keys, values = projections.permute(3, 0, 1, 4, 2, 5)
    weights = torch.randn(len(queries), samples, heads, tokens, tokens)
    return {
        "scores": list(zip(queries, keys.mT, strict=True)),
        "outputs": list(zip(weights, values, strict=True)),
        "value gradient": list(zip(weights.mT, queries, strict=True)),
    }


def measure_rates(functions: list[Callable[..., Tensor]], operands: Operands) -> list[float]:
    """Return the median of alternating rounds for each function."""
    flop_count = 2 * operands[0][0].numel() * operands[0][1].shape[-1]
    call_count = min(-(-ROUND_FLOP_COUNT // flop_count), 100)
    seconds = np.empty((1 + ROUND_COUNT, len(functions)))
    for index, (round_index, position) in enumerate(np.ndindex(seconds.shape)):
        start_time = time.thread_time()
        for call in range(index * call_count, (index + 1) * call_count):
            functions[position](*operands[call % len(operands)])
        seconds[round_index, position] = time.thread_time() - start_time
    return list(call_count * flop_count / np.median(seconds[1:], axis=0) / 1e9)


def measure_stored_rates(input_width: int, output_width: int, precision: str) -> str:
    """Store the operands of 16 micro-batches of 64 samples, and add up their products exactly."""
    store = OperandStore([(output_width, input_width)], 64, precision)
    memory = allocate_aligned(16 * store.micro_batch_bytes)
    left, right = (torch.randn(64, width).numpy() for width in (output_width, input_width))
    height = min(output_width, max(192, 2**18 // input_width // 48 * 48))
    sums = DenseSums.create_zeros(height * input_width // 128 + 1, 2**10)
    seconds = np.empty((ROUND_COUNT, 3))
    for times in seconds:
        times[0] = time.thread_time()
        for part in memory.reshape(16, -1):
            store.store_gradient(part, 0, ProductGradient(left.T, right, precision))
        times[1] = time.thread_time()
        for start in range(0, output_width, height):
            rows = range(start, min(start + height, output_width))
            store.add_rows(memory, 0, rows, sums.get_accumulator(), 0)
        times[2] = time.thread_time()
    store_seconds, add_seconds = np.median(np.diff(seconds), axis=0)
    flop_count = 2 * 1024 * input_width * output_width
    rates = flop_count / 1e9 / np.array([add_seconds, store_seconds + add_seconds])
    return f"{precision} {rates[0]:3.0f}, with storing {rates[1]:3.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="*", help="selects shapes, as in '256 *'")
    parser.add_argument("--precision", nargs="+", default=["float32"])
    parser.add_argument("--padded", action="store_true", help="zero the gradients of padding")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    functions: list[Callable[..., Tensor]] = [torch.matmul]
    functions += [functools.partial(multiply, precision=each) for each in arguments.precision]
    print("Each cell:", " / ".join(["PyTorch", *arguments.precision]))
    for shape in (*LAYERS, *ATTENTIONS):
        if fnmatch.fnmatch(name := " ".join(map(str, shape)), arguments.pattern):
            cases = (
                build_attention_cases(*shape)
                if len(shape) == 4
                else build_layer_cases(*shape, arguments.padded)
            )
            cells = (
                f"{label} {' / '.join(f'{x:3.0f}' for x in measure_rates(functions, operands))}"
                for label, operands in cases.items()
            )
            print(f"{name:14}", " | ".join(cells), flush=True)
    for row_count, *widths in LAYERS:
        name = f"exact sum {widths[0]} {widths[1]}"
        if row_count == 256 and fnmatch.fnmatch(name, arguments.pattern):
            rates = (measure_stored_rates(widths[0], widths[1], x) for x in arguments.precision)
            print(name, " | ".join(rates), flush=True)


if __name__ == "__main__":
    main()
