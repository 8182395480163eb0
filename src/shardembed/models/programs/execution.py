"""Runs a compiled program on micro-batches. Imports no part of PyTorch's compiler."""

import cmath
import functools
import math
import types
from collections.abc import Callable, Generator, Sequence
from typing import Any, NamedTuple

import numpy as np
import safetensors.torch
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.errors import ALLOCATION_ERROR_TEXTS
from shardembed.models.compiled import DenseGradient
from shardembed.models.layout import DenseLayout
from shardembed.models.products.gradients import ProductGradient, StackedGradient
from shardembed.models.products.operators import multiply, multiply_each
from shardembed.models.programs.aten_calls import call_aten
from shardembed.models.programs.dropout import draw_mask
from shardembed.models.programs.inputs import ProgramInputs
from shardembed.models.programs.kernel_library import check_status, get_addresses, load_kernels
from shardembed.models.programs.records import NO_GRADIENT_METHODS, Program
from shardembed.models.programs.subgraphs import SubgraphRun, SubgraphRunner
from shardembed.models.vectors import ALIGNMENT_BYTES, PooledVectors

NO_VALUES = np.empty(0, np.float32)
# The operators that Inductor calls by a name of its own.
EXTERNAL_KERNELS = types.SimpleNamespace(
    **{name: getattr(torch, name) for name in ("mm", "addmm", "bmm", "baddbmm", "convolution")}
)


def meets_size_condition(
    condition: types.CodeType, functions: dict[str, Any], sizes: Sequence[int]
) -> bool:
    try:
        return eval(condition, functions, {"L": {f"t{i}": size for i, size in enumerate(sizes)}})
    except (ArithmeticError, ValueError):  # A term such as `64 % (t0 // 2)` precedes `2 <= t0`.
        return False


class PassResult(NamedTuple):
    loss_sum: float
    dense_gradients: list[DenseGradient]


class Pass:
    """One micro-batch between two shared products."""

    def __init__(
        self,
        inputs: ProgramInputs,
        generator: Generator[Any, Any, Any],
        random_state: Tensor | None,
    ) -> None:
        self.inputs, self._generator, self._random_state = inputs, generator, random_state
        self.operands: tuple[Tensor, Tensor, Tensor | None] | None = None
        self.outputs: Sequence[Any] | None = None

    def run_segment(self, product: Tensor | None) -> None:
        """Set `operands` or `outputs`, or neither if the program rejects the input."""
        self.operands = None
        if product is not None and product.data_ptr() % ALIGNMENT_BYTES:
            product = product.clone()  # A later BLAS call would have other bits than alone.
        if self._random_state is not None:
            torch.set_rng_state(self._random_state)
        try:
            self.operands = self._generator.send(product)
        except StopIteration as stop:
            self.outputs = stop.value
        except (RuntimeError, IndexError, ArithmeticError, ValueError) as error:
            if any(text in str(error) for text in ALLOCATION_ERROR_TEXTS):
                raise  # Another host would not run the code instead.
        if self._random_state is not None:
            self._random_state = torch.get_rng_state()


class ProgramRunner:
    def __init__(
        self, program: Program, layout: DenseLayout, sample_count: int, precision: str
    ) -> None:
        self._program, self._signature, self._layout = program, program.signature, layout
        self.sample_count, self._precision = sample_count, precision
        self.max_lockstep_value_count = program.max_lockstep_value_count
        self.uses_bfloat16 = "torch.bfloat16" in program.source
        # The copies have PyTorch's alignment, by which BLAS libraries choose their summation order.
        tensors = {name: x.clone() for name, x in safetensors.torch.load(program.tensors).items()}
        self._constants = [tensors.pop(str(x)) for x in range(self._signature.constant_count)]
        native: Any = torch._C._dynamo.guards
        kernels = load_kernels(program)
        self._subgraphs = [
            SubgraphRunner(each, get_addresses(kernels), precision) for each in program.subgraphs
        ]
        self._globals: dict[str, Any] = tensors | kernels | {"extern_kernels": EXTERNAL_KERNELS}
        self._globals |= {
            "torch": torch,
            "aten": torch.ops.aten,
            "device": torch.device,
            "math": math,
            "inf": math.inf,
            "nan": math.nan,
            "nanj": cmath.nanj,
            "precision": precision,
            "multiply": multiply,
            "check_status": check_status,
            "call_aten": call_aten,
            "draw_mask": draw_mask,
            "empty_strided": torch.empty_strided,
            "empty_strided_cpu": native._empty_strided_cpu,
            "reinterpret_tensor": native._reinterpret_tensor,
        }
        exec(compile(program.source, "<compiled program>", "exec"), self._globals)
        self._size_condition = compile(program.size_condition, "<size condition>", "eval")
        self.has_accepted_input = False
        if program.draws_random_numbers:
            draw_mask([0], 0.5)  # Loads the kernel before the workers are forked.
        self._bound_values: NDArray[np.float32] | None = None
        self._views: list[Tensor | None] = []

    def run_passes(
        self,
        parts: Sequence[PooledVectors],
        values: NDArray[np.float32],
        seed_generator: Callable[[int], None],
        may_trim: bool = True,
    ) -> list[PassResult | None]:
        """Run `parts` in lockstep on the dense table `values`, and add their vectors' gradients.

        Each has the bits that it has alone. Its result is None if the program does not apply to it.
        """
        tensors, passes = self._list_dense_tensors(values), list[Pass | None]()
        for index, part in enumerate(parts):
            if self._program.draws_random_numbers:
                seed_generator(index)
            passes.append(self._start_pass(part, tensors, may_trim))
        running = [each for each in passes if each]
        products: Sequence[Tensor | None] = [None] * len(running)
        with torch.no_grad():
            while running:
                products = list(reversed(products))
                for each in running:
                    each.run_segment(products.pop())
                running = [each for each in running if each.operands]
                if operands := [each.operands for each in running if each.operands]:
                    lefts = [each[0] for each in operands]
                    products = multiply_each(lefts, *operands[0][1:], precision=self._precision)
        results = [self._finish_pass(each) if each else None for each in passes]
        if may_trim and any(each.has_guards for each in self._program.subgraphs):
            for index, finished in enumerate(passes):
                if finished and not results[index]:  # It may depend on the padding.
                    seed = functools.partial(lambda index, _: seed_generator(index), index)
                    (results[index],) = self.run_passes([parts[index]], values, seed, False)
        return results

    def _list_dense_tensors(self, values: NDArray[np.float32]) -> list[Tensor]:
        entries = self._layout.tensors
        if values is not self._bound_values:
            self._bound_values = values
            self._views = [
                torch.from_numpy(entry.get_stored_values(values).reshape(entry.shape))
                if entry.dtype == "float32" and not entry.is_stored_as_words
                else None
                for entry in entries
            ]
        pairs = zip(entries, self._views, strict=True)
        return [torch.tensor(entry.read(values)) if x is None else x for entry, x in pairs]

    def _start_pass(
        self, part: PooledVectors, dense_tensors: list[Tensor], may_trim: bool
    ) -> Pass | None:
        batch, signature, inputs = part.batch, self._signature, ProgramInputs(part)
        if batch.sample_count != self.sample_count:
            return None
        tensors, sizes = inputs.list_tensors(signature.calls), [0] * signature.size_count
        for tensor, shape in zip(tensors, signature.shapes, strict=True):
            for size, expected in zip(tensor.shape, shape, strict=True):
                if expected < 0:
                    sizes[~expected] = size
                elif size != expected:
                    return None
        if not meets_size_condition(self._size_condition, self._globals, sizes):
            return None
        arrays = (batch.dense, batch.labels, batch.sample_weights)
        samples = [
            torch.from_numpy(np.array(each, order="C")).clone() for each in arrays
        ]  # Aligned.
        arguments = [*sizes, *dense_tensors, *samples, *tensors, *self._constants]
        random_state = torch.get_rng_state() if self._program.draws_random_numbers else None
        subgraphs = [SubgraphRun(each, inputs, may_trim) for each in self._subgraphs]
        return Pass(inputs, self._globals["run_program"](arguments, subgraphs), random_state)

    def _finish_pass(self, finished: Pass) -> PassResult | None:
        if finished.outputs is None or not finished.outputs[1]:
            return None
        self.has_accepted_input, outputs = True, iter(finished.outputs[2:])
        vector_calls = [x for x, _ in self._signature.calls if x not in NO_GRADIENT_METHODS]
        finished.inputs.add_gradients([next(outputs) for _ in vector_calls])
        gradients: list[DenseGradient] = []
        for kind, entry in zip(self._signature.gradient_kinds, self._layout.tensors, strict=False):
            if kind == "product":
                matrices = [
                    ProductGradient(next(outputs).numpy(), next(outputs).numpy(), self._precision)
                    for _ in range(math.prod(entry.shape[:-2]))
                ]
                gradients.append(StackedGradient(matrices) if matrices[1:] else matrices[0])
            else:
                is_absent = kind == "none"
                gradients.append(NO_VALUES if is_absent else next(outputs).numpy().ravel())
        return PassResult(finished.outputs[0].item(), gradients)
