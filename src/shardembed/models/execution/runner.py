"""Runs the dense model on one micro-batch at a time, with bits that no worker or host affects."""

import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.batch import SampleBatch
from shardembed.errors import InvalidJobError
from shardembed.models.compiled import (
    CompiledModel,
    DenseGradient,
    add_dense_gradient,
    compute_gradient_values,
)
from shardembed.models.construction.factory import build_module
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.execution.attention import disable_attention_fast_path
from shardembed.models.execution.linear_gradients import (
    record_weight_gradients,
    select_deferrable_layers,
)
from shardembed.models.execution.module_state import ModuleState, allocate_dense_values
from shardembed.models.execution.skipped_samples import (
    find_placeholders,
    predict_without_placeholders,
    remove_samples,
)
from shardembed.models.layout import build_retention_error
from shardembed.models.loss import (
    LossFunction,
    backpropagate_loss,
    compute_default_loss,
    extract_logits,
)
from shardembed.models.programs.execution import ProgramRunner
from shardembed.models.specification import ModelSpec
from shardembed.models.user_modules.input_recording import record_inputs
from shardembed.models.user_modules.user_code import import_function, report_model_errors
from shardembed.models.vectors import PooledVectors, ReusableBuffer
from shardembed.numerics.dense_sums import Accumulator, DenseSums
from shardembed.numerics.gradients import build_feature_arrays, round_vector_gradients

NO_VALUES = np.empty(0, np.float32)


class MicroBatchResult(NamedTuple):
    """Gradients of the summed loss. They are valid until the runner's next micro-batch."""

    loss_sum: float
    vector_gradients: NDArray[np.float32]
    # Flat, for each trained parameter and then each buffer. Empty for an unused parameter.
    dense_gradients: list[DenseGradient]
    # Whether the model has rounded `vector_gradients`, and found them finite.
    is_rounded: bool = False


class DenseRunner:
    """The job's dense model in one process. It limits PyTorch to one thread."""

    def __init__(
        self, job: Job, exact_names: Collection[str] = (), module: nn.Module | None = None
    ) -> None:
        """The untrained tensors in `exact_names` are stored as words, whatever their values.

        `module` replaces the result of `model.factory`.
        """
        torch.set_num_threads(1)
        self.job = job
        self.spec = ModelSpec(job)
        self.features = build_feature_arrays(job)
        self.loss_function = None
        with record_inputs(job):
            self.module = build_module(job, self.spec) if module is None else module
            if loss := job.model.loss:
                self.loss_function = import_function("model.loss", loss, job.base_directory)
        self._compiled = CompiledModel(job) if job.model.has_own_kernels else None
        self.program: ProgramRunner | None = None  # Set by `select_execution`.
        self._deferred_layers: list[nn.Linear] = []
        # Those of `export.gate_metrics`, once an evaluation has imported them.
        self.metric_functions: list[LossFunction] | None = None
        self.uses_autograd = self._compiled is None or self.loss_function is not None
        self.uses_user_code = bool(job.model.factory or job.model.loss)
        self.state = ModuleState(self.module, {*exact_names, *job.model.exact_buffers})
        if job.model.factory:
            self.state.layers.register_module(self.module)
        self.layout = self.state.layout
        self._initial_values = self.state.values
        self._gradient_buffer, self._pooling_buffer = ReusableBuffer(), ReusableBuffer()
        self._input_buffer = ReusableBuffer()
        self._lockstep_buffers = defaultdict[int, ReusableBuffer](ReusableBuffer)
        # The model check clears it if no sample affects another's gradient.
        self.mixes_samples = True
        self.retained_names = frozenset[str]()  # See `DenseLayout.retained_hashes`.
        # The training graph shows that a micro-batch of this size writes to no parameter.
        self.traced_sample_count = 0
        # The generator is global, so a process that has other threads seeds it only if it must.
        self.seeds_predictions = self.uses_user_code
        self.has_mode_hooks = any(
            type(layer).train is not nn.Module.train for layer in self.module.modules()
        )
        self.overrides_eval = type(self.module).eval is not nn.Module.eval
        self.is_serving = False
        self.module.train()

    def defer_weight_gradients(self) -> None:
        """Call this before the first step, but after the checks and `select_execution`.

        The fingerprints in existing commits have the bits of autograd's weight gradients.
        """
        if not (self.program or self.job.model.factory):
            self._deferred_layers = select_deferrable_layers(self.module)

    def enter_serving_mode(self, is_seeded: bool = True) -> None:
        """Predict as PyTorch does after `eval()`. Training cannot follow: `train` may not undo it.

        The fingerprints and probes in existing commits and exports are of `train(False)` instead.
        """
        self.is_serving = True
        self.state.load_copies()
        with (
            report_model_errors("the model's eval method"),
            torch.random.fork_rng(devices=[], enabled=is_seeded),
        ):
            if is_seeded:
                torch.default_generator.manual_seed(self.job.seed % 2**64)
            self.module.eval()
        if self.overrides_eval:  # It runs only once, since a second call may have another effect.
            self.state.keep_copies()

    @property
    def bound_values(self) -> NDArray[np.float32]:
        return self.state.values

    def get_initial_values(self) -> NDArray[np.float32]:
        """Return a new dense table with the seeded values of all tensors."""
        values = allocate_dense_values(self.layout.row_count)
        values[:] = self._initial_values
        return values

    def bind_values(self, values: NDArray[np.float32]) -> None:
        """Make the module read the dense table `values` from now on. It is never written.

        A table that is not aligned to 64 bytes gives the same results, but is copied for each use.
        """
        self.state.bind_values(values)

    def train_micro_batch(
        self,
        batch: SampleBatch,
        vectors: NDArray[np.float32],
        step: int,
        micro_batch_index: int,
        gradient_output: NDArray[np.float32] | None = None,
        gradient_bit_count: int = 0,
    ) -> MicroBatchResult:
        """Run the forward and backward passes.

        `vectors` has, for each feature and then each sample, the sum of each non-empty bag, or one
        row per ID if the feature `is_per_id`. `gradient_output` receives their gradients. It may be
        `vectors` itself, which is the fastest choice; otherwise `vectors` is not modified.
        Unless `gradient_bit_count` is 0, the model may round them as `accumulate_gradients` would.
        """
        rest = (step, micro_batch_index, gradient_output, gradient_bit_count)
        if not self.uses_user_code or not (is_placeholder := find_placeholders(batch)).any():
            return self._run_passes(batch, vectors, *rest)
        if is_placeholder.all():
            return MicroBatchResult(0.0, vectors, [])
        if not self.mixes_samples:
            # Placeholders without an effect stay, since their removal changes the others' bits.
            vectors = vectors.copy()
            with contextlib.suppress(InvalidJobError, SystemExit):
                if self._is_finite_and_stateless(result := self._run_passes(batch, vectors, *rest)):
                    return result
            self.module.zero_grad()
        return self._run_passes(remove_samples(batch, is_placeholder), vectors, *rest)

    def _is_finite_and_stateless(self, result: MicroBatchResult) -> bool:
        arrays = list(map(compute_gradient_values, result.dense_gradients))
        changes = arrays[len(self.state.parameters) :]
        is_finite = all(np.isfinite(each).all() for each in (*arrays, result.vector_gradients))
        return is_finite and math.isfinite(result.loss_sum) and not any(map(np.any, changes))

    def _run_passes(
        self,
        batch: SampleBatch,
        vectors: NDArray[np.float32],
        step: int,
        micro_batch_index: int,
        gradient_output: NDArray[np.float32] | None,
        gradient_bit_count: int,
    ) -> MicroBatchResult:
        if gradient_output is None:
            gradient_output = self._gradient_buffer.get_array(len(vectors))
        elif gradient_output.shape != vectors.shape:
            raise ValueError(
                f"gradient_output has shape {gradient_output.shape}, expected {vectors.shape}"
            )
        inputs = [(batch, vectors, gradient_output)]
        if self.program and (result := self._run_program(inputs, step, micro_batch_index)[0]):
            return result
        if (self._compiled is None or self._compiled.retains_vectors) and np.may_share_memory(
            vectors, gradient_output
        ):
            vectors = self._input_buffer.get_array(len(vectors))
            vectors[:] = gradient_output
        pooled = PooledVectors(
            self.spec, batch, vectors, gradient_output, self._pooling_buffer, gradient_bit_count
        )
        self.prepare_module(True, f"{step}/{micro_batch_index}")
        with report_model_errors(f"step {step}: the model"):
            if self._compiled is None:
                loss_sum, gradients = self._train_module(pooled)
            else:
                loss_sum, gradients = self._train_compiled_model(self._compiled, pooled)
        pooled.finish_gradients()
        gradients += self.state.collect_buffer_changes()
        self._check_retained_buffers(gradients)
        return MicroBatchResult(loss_sum, gradient_output, gradients, pooled.is_rounded)

    def train_micro_batches(
        self, inputs: list[tuple[SampleBatch, NDArray[np.float32]]], step: int, first_index: int
    ) -> Iterator[MicroBatchResult]:
        """Do as `train_micro_batch` for consecutive ones, reading each large weight only once.

        Each input has a micro-batch and its vectors, which are replaced by their gradients.
        """
        results: list[MicroBatchResult | None] = [None] * len(inputs)
        if self.program and all(
            len(vectors) <= self.program.max_lockstep_value_count
            and not find_placeholders(batch).any()
            for batch, vectors in inputs
        ):
            results = self._run_program([(*each, each[1]) for each in inputs], step, first_index)
        for index, ((batch, vectors), result) in enumerate(zip(inputs, results, strict=True)):
            arguments = (step, first_index + index, vectors, self.features.gradient_bit_count)
            yield result or self.train_micro_batch(batch, vectors, *arguments)

    def _run_program(
        self, inputs: list[tuple[SampleBatch, NDArray, NDArray]], step: int, first_index: int
    ) -> list[MicroBatchResult | None]:
        """Each input has a micro-batch, its vectors and the array for their gradients."""
        assert self.program
        parts = [
            PooledVectors(self.spec, *each, self._lockstep_buffers[index])
            for index, each in enumerate(inputs)
        ]
        with report_model_errors(f"step {step}: the compiled model"):
            results = self.program.run_passes(
                parts,
                self.state.get_aligned_values(),
                lambda index: self.seed_generator(f"{step}/{first_index + index}"),
            )
        for result in filter(None, results):
            self._check_retained_buffers(result.dense_gradients)
        return [
            result and MicroBatchResult(result.loss_sum, each[2], result.dense_gradients)
            for each, result in zip(inputs, results, strict=True)
        ]

    def _check_retained_buffers(self, changes: list[DenseGradient]) -> None:
        for tensor, change in zip(
            self.layout.tensors, changes if self.retained_names else (), strict=False
        ):
            if tensor.name in self.retained_names and compute_gradient_values(change).any():
                raise build_retention_error(tensor.name, "training changes it")

    def accumulate_gradients(
        self,
        batch: SampleBatch,
        result: MicroBatchResult,
        sums: DenseSums,
        is_non_finite: NDArray[np.bool_],
        add_gradient: Callable[[DenseGradient, Accumulator, int], bool] = add_dense_gradient,
    ) -> None:
        """Round the vectors' gradients in place, and add the others and buffer changes to `sums`.

        NaN or infinity sets a flag in `is_non_finite`, the argument of `check_finite_gradients`.
        """
        if not result.is_rounded and not round_vector_gradients(
            result.vector_gradients, batch.offsets, batch.sample_count, self.features
        ):
            is_non_finite[0] = True
        accumulator = sums.get_accumulator()
        for index, gradient in enumerate(result.dense_gradients):
            first_index = self.layout.tensors[index].row_start * DENSE_ROW_WIDTH
            if not add_gradient(gradient, accumulator, first_index):
                is_non_finite[1 + index] = True

    def predict_logits(
        self, batch: SampleBatch, vectors: NDArray[np.float32]
    ) -> NDArray[np.float32]:
        """Return [sample_count, label_count] logits, with the module in evaluation mode."""
        with disable_attention_fast_path():
            if not self.uses_user_code:
                return self.run_forward(batch, vectors)
            return predict_without_placeholders(batch, lambda part: self.run_forward(part, vectors))

    def run_forward(self, batch: SampleBatch, vectors: NDArray[np.float32]) -> NDArray[np.float32]:
        """Do as `predict_logits`, with the caller's setting of the attention fast path."""
        if batch.sample_count == 0:
            return np.empty((0, self.spec.label_count), np.float32)
        pooled = PooledVectors(self.spec, batch, vectors, NO_VALUES, self._pooling_buffer)
        self.prepare_module(False, "evaluation")
        if self._compiled is not None:
            return self._compiled.run_forward(self.state.parameter_arrays, pooled)
        with report_model_errors("the model"), torch.no_grad():
            outputs = self.module(torch.tensor(batch.dense), EmbeddingBatch(pooled))
        self.state.record_first_ties()
        return extract_logits(outputs, self.spec.label_names, batch.sample_count).detach().numpy()

    def _train_module(self, pooled: PooledVectors) -> tuple[float, list[DenseGradient]]:
        parameters, batch = self.state.parameters, pooled.batch
        may_write = bool(self.job.model.factory) and batch.sample_count != self.traced_sample_count
        with (
            torch.enable_grad(),
            self.state.detect_parameter_writes(may_write),
            record_weight_gradients(self._deferred_layers) as products,
        ):
            outputs = self.module(torch.tensor(batch.dense), EmbeddingBatch(pooled))
            loss_sum = backpropagate_loss(outputs, batch, self.spec.label_names, self.loss_function)
        return loss_sum, [products.get(id(each)) or take_gradient(each) for each in parameters]

    def _train_compiled_model(
        self, model: CompiledModel, pooled: PooledVectors
    ) -> tuple[float, list[DenseGradient]]:
        parameters, batch = self.state.parameter_arrays, pooled.batch
        with np.errstate(all="ignore"):  # NaN and infinity are reported through the magnitudes.
            logits = model.run_forward(parameters, pooled)
            if self.loss_function is None:
                loss_sum, logit_gradients = compute_default_loss(logits, batch)
            else:
                leaf = torch.tensor(logits, requires_grad=True)
                leaf.grad = torch.zeros_like(leaf)
                with torch.enable_grad():
                    names = self.spec.label_names
                    loss_sum = backpropagate_loss(leaf, batch, names, self.loss_function)
                logit_gradients = leaf.grad.numpy()
            return loss_sum, model.run_backward(pooled, logit_gradients)

    def prepare_module(self, is_training: bool, random_stream: str) -> None:
        self.state.restore_shared_layers()
        repeats_hooks = self.has_mode_hooks and not (self.is_serving and self.overrides_eval)
        if repeats_hooks and (
            not self.module.training or self.state.layers.has_shared_components()
        ):
            # They may clear a cache of the weights. A worker can miss all steps of an interval.
            # Another instance may have changed an object that a shared layer holds.
            self.module.train()
        if self.is_serving:  # The hooks may fill a buffer from the weights.
            self.state.load_copies()
        if self.module.training != is_training:
            self.module.train(is_training)
        if not self.is_serving:
            self.state.load_copies()
        if is_training or self.seeds_predictions:
            self.seed_generator(random_stream)

    def seed_generator(self, random_stream: str) -> None:
        # torch.manual_seed would also visit every accelerator backend, which takes longer.
        seed = xxhash.xxh3_64_intdigest(f"{self.job.seed}/{random_stream}".encode())
        torch.default_generator.manual_seed(seed)


def take_gradient(parameter: Tensor) -> NDArray[np.float32]:
    """Remove the gradient from `parameter` and return it as a flat array."""
    gradient, parameter.grad = parameter.grad, None
    return NO_VALUES if gradient is None else gradient.to_dense().detach().numpy().ravel()
