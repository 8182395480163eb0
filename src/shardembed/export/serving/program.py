"""The dense model as a `torch.export` program whose inputs are plain tensors."""

import contextlib
import io
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_map

from shardembed.errors import InvalidJobError, ModelAllocationError
from shardembed.export.serving.data_accesses import DataAccessMode
from shardembed.export.serving.program_check import VECTOR_SCALE, ProgramChecker
from shardembed.export.serving.program_graph import check_operators, clone_written_state
from shardembed.export.serving.program_inputs import build_program_arguments
from shardembed.models.checks.determinism import draw_synthetic_input
from shardembed.models.execution.attention import disable_attention_fast_path
from shardembed.models.execution.packed_sequences import PaddedRecurrenceMode
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.execution.tensor_embeddings import TensorEmbeddingBatch
from shardembed.models.graphs.symbolic_texts import refuse_symbolic_texts
from shardembed.models.loss import extract_logits
from shardembed.models.specification import ModelSpec
from shardembed.models.user_modules.user_code import report_model_errors
from shardembed.models.vectors import ReusableBuffer

EXAMPLE_SEQUENCE_LENGTH = 3
# Each call of the program has a fixed cost. See journal/design/serving-export.md.
MAX_INPUT_VALUE_COUNT = 2**20
MIN_BATCH_SIZE, MAX_BATCH_SIZE = 64, 512
EXPORT_REMEDY = (
    "A job with warm_start.path and training.max_steps = 0 gives the weights new code. "
    "`predict` and `load_model` score the model as it is."
)


class DenseProgram(NamedTuple):
    content: bytes
    batch_size: int
    # True if the traced path depends on the sample count, as it does after `len(dense)`.
    is_batch_size_fixed: bool


class TensorModel(nn.Module):
    def __init__(self, model: nn.Module, spec: ModelSpec) -> None:
        super().__init__()
        # `functional_call` refuses this wrapper, which only calls its module on a CPU.
        self.model = model.module if isinstance(model, nn.DataParallel) else model
        self.spec = spec
        self.changing_buffer_names: list[str] = []

    def forward(
        self,
        dense: Tensor,
        pooled: Tensor,
        lengths: Tensor,
        sequences: tuple[Tensor, ...],
        masks: tuple[Tensor, ...] = (),
        groups: tuple[tuple[Tensor, Tensor], ...] = (),
    ) -> Tensor:
        """Change only copies of the buffers, as `predict` resets them for each micro-batch."""
        buffers = {name: self.model.get_buffer(name).clone() for name in self.changing_buffer_names}
        return self._run_model(buffers, dense, pooled, lengths, sequences, masks, groups)

    def find_changing_buffers(self, *inputs: Any) -> list[str]:
        copies = {name: buffer.clone() for name, buffer in self.model.named_buffers()}
        versions = {name: copy._version for name, copy in copies.items()}
        self._run_model(buffers := dict(copies), *inputs)
        return [
            name
            for name, copy in copies.items()
            if buffers[name] is not copy or copy._version != versions[name]
        ]

    def _run_model(self, buffers: dict[str, Tensor], dense: Tensor, *embeddings: Any) -> Tensor:
        """A buffer that the model assigns to is replaced in `buffers`."""
        arguments = (dense.clone(), TensorEmbeddingBatch(self.spec, *embeddings))
        with PaddedRecurrenceMode(), DataAccessMode():
            outputs = torch.func.functional_call(self.model, buffers, arguments)
            return extract_logits(outputs, self.spec.label_names, dense.shape[0])


@contextlib.contextmanager
def report_export_errors() -> Iterator[None]:
    try:
        with report_model_errors("torch.export of the model"):
            yield
    except InvalidJobError as error:
        if error.__cause__ is None or isinstance(error, ModelAllocationError):
            raise
        raise InvalidJobError(
            f"{error}\nA serving export needs code that torch.export can trace. {EXPORT_REMEDY}"
        ) from error.__cause__


def build_export_error(reason: str) -> InvalidJobError:
    return InvalidJobError(f"torch.export cannot trace the model: {reason}. {EXPORT_REMEDY}")


def choose_batch_size(runner: DenseRunner) -> int:
    """A factory's model receives the micro-batches of training, since it may depend on them."""
    if runner.job.model.factory:
        return runner.job.training.micro_batch_size
    width = runner.spec.padded_width + runner.spec.dense_feature_count
    return max(MIN_BATCH_SIZE, min(MAX_INPUT_VALUE_COUNT // width, MAX_BATCH_SIZE))


def create_example_arguments(spec: ModelSpec, sample_count: int) -> tuple[Any, ...]:
    """Return those of a request with full sequences. The model runs on their values."""
    lengths = [
        (feature.max_length or EXAMPLE_SEQUENCE_LENGTH) if feature.pooling == "none" else 1
        for feature in spec.features
    ]
    synthetic = draw_synthetic_input(spec, np.c_[lengths].repeat(sample_count, 1), 0, VECTOR_SCALE)
    arguments = build_program_arguments(spec, *synthetic, sample_count, ReusableBuffer())
    return tree_map(lambda each: each.clone(memory_format=torch.contiguous_format), arguments)


def export_program(runner: DenseRunner, probe_module: nn.Module) -> DenseProgram:
    """Raise InvalidJobError unless the saved program computes what `runner` does.

    `probe_module` is another instance of `runner.module`. It is unusable afterwards, because its
    attributes can refer to changes of buffers that were discarded.
    """
    spec, size, auto = runner.spec, choose_batch_size(runner), torch.export.Dim.AUTO
    features = [feature for feature in spec.features if feature.pooling == "none"]
    arguments = create_example_arguments(spec, size)
    static = torch.export.Dim.STATIC
    sequence_shapes = tuple({0: auto, 1: static if each.max_length else auto} for each in features)
    group_shapes = tuple(({0: auto}, {0: auto}) for _ in spec.sequence_groups)
    shapes = (*({0: auto} for _ in range(3)), sequence_shapes, sequence_shapes, group_shapes)
    with (
        refuse_symbolic_texts(build_export_error),
        report_export_errors(),
        torch.no_grad(),
        disable_attention_fast_path(),
    ):
        model, probe = TensorModel(runner.module, spec), TensorModel(probe_module, spec)
        model.changing_buffer_names = probe.find_changing_buffers(*arguments)
        runner.state.restore_shared_layers()
        program = torch.export.export(
            model, arguments, dynamic_shapes=shapes[: len(arguments)], strict=False
        )
        check_operators(program)
        clone_written_state(program, arguments)
    # The example inputs stay in the file: without them, PyTorch does not check the guards.
    torch.export.save(program, buffer := io.BytesIO())
    checker = ProgramChecker(runner, buffer.getvalue(), size, find_guard_constants(program))
    checker.check_full_batch()
    checker.check_sample_independence(program)
    is_batch_size_fixed = not checker.accepts_any_sample_count()
    checker.check_sequence_lengths(is_batch_size_fixed)
    return DenseProgram(buffer.getvalue(), size, is_batch_size_fixed)


def find_guard_constants(program: torch.export.ExportedProgram) -> set[int]:
    """Return the integers that the traced code compared a size with."""
    values = (node.meta.get("val") for node in program.graph.find_nodes(op="placeholder"))
    sizes: list[Any] = [
        size for value in values if isinstance(value, Tensor) for size in value.shape
    ]
    environments = {size.node.shape_env for size in sizes if isinstance(size, torch.SymInt)}
    expressions = [guard.expr for each in environments for guard in each.guards]
    expressions += [
        bound for each in program.range_constraints.values() for bound in (each.lower, each.upper)
    ]
    return {abs(int(atom)) for each in expressions for atom in each.atoms() if atom.is_Integer}
