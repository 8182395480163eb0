"""Checks a model before training, and describes what the checks have found."""

import contextlib
import functools
from collections.abc import Callable, Iterator

import xxhash
from msgspec.structs import replace

from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import check_determinism, create_synthetic_input
from shardembed.models.checks.mixing import detect_sample_mixing, should_interleave_predictions
from shardembed.models.checks.retained_values import check_retained_buffers, start_retention_check
from shardembed.models.checks.synthetic_lengths import call_with_accepted_inputs
from shardembed.models.evaluation.evaluation_mode import create_graph_runner, create_serving_copy
from shardembed.models.evaluation.metric_functions import (
    check_metric_functions,
    get_metric_functions,
)
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.model_graphs import TracedModel, trace_model
from shardembed.models.layout import GRAPH_KEY, PROBE_KEY, TENSOR_KEY, DenseLayout, ModelDescription
from shardembed.models.loss import compute_default_loss
from shardembed.models.parameter_groups import assign_row_groups
from shardembed.models.preflight.code_description import describe_code
from shardembed.models.user_modules.input_recording import record_inputs
from shardembed.system.forks import call_in_fork, start_fork

TraceOutcome = TracedModel | InvalidJobError | None


@contextlib.contextmanager
def start_tracing(runner: DenseRunner) -> Iterator[Callable[[], TraceOutcome]]:
    """Trace the model in a fork. Yield a function that waits for its graphs or its refusal."""
    if not runner.job.model.is_traced:
        yield lambda: None
        return
    with start_fork(trace_model, runner) as wait_for_result:

        @functools.cache
        def wait_for_trace() -> TraceOutcome:
            try:
                return wait_for_result()
            except InvalidJobError as error:
                return error

        yield wait_for_trace


def describe_model(runner: DenseRunner) -> ModelDescription:
    """Run fixed micro-batches on the initial values, and refuse an unrepeatable model."""
    job, bound_values = runner.job, runner.bound_values
    assign_row_groups(job, runner.layout)  # It refuses a group without parameters.
    try:
        with (
            start_tracing(runner) as wait_for_trace,
            start_retention_check(runner) as wait_for_hashes,
        ):
            with record_inputs(job):
                description = call_with_accepted_inputs(
                    job, runner.spec, lambda: run_checks(runner, wait_for_trace)
                )
            # The checks come first: they may find a defect, which eager execution has too.
            if isinstance(refusal := wait_for_trace(), InvalidJobError):
                raise refusal
            layout = replace(description.layout, retained_hashes=wait_for_hashes())
        apply_description(runner, description := replace(description, layout=layout))
        check_retained_buffers(runner)
        check_metric_functions(runner)
        if runner.spec.requires_full_micro_batches:
            # Workers otherwise import no reader.
            from shardembed.models.preflight.partial_batches import check_partial_micro_batches

            check_partial_micro_batches(runner)
        if runner.has_mode_hooks:  # The next pass then calls `train()`, on the loaded values.
            runner.module.train(False)
    finally:
        runner.bind_values(bound_values)
    return description


def describe_model_before_fork(runner: DenseRunner) -> ModelDescription:
    """Return `describe_model(runner)`. Raise EOFError if the model crashes the check's process.

    With any accelerator visible, the first backward pass starts autograd's device threads, even for
    CPU tensors, and PyTorch refuses backward passes in all processes that are forked afterwards.
    See journal/design/worker-start.md.
    """
    if not runner.uses_autograd:
        return describe_model(runner)
    description = call_in_fork(describe_model, runner)
    apply_description(runner, description)
    # Loads the model's kernels once for all workers.
    batch, vectors = create_synthetic_input(
        runner.spec, runner.spec.get_synthetic_sample_count(), key=0
    )
    compute_default_loss(runner.predict_logits(batch, vectors), batch)
    return description


def run_checks(runner: DenseRunner, wait_for_trace: Callable[[], TraceOutcome]) -> ModelDescription:
    values = runner.get_initial_values()
    runner.bind_values(values)
    runner.module.zero_grad()  # An earlier attempt may have ended in its backward pass.
    fingerprint = check_determinism(runner, values)
    order = runner.job.training.micro_batch_order
    mixes_samples = order != "auto" or detect_sample_mixing(runner)
    traced = outcome if isinstance(outcome := wait_for_trace(), TracedModel) else None
    layout = describe_code(runner, traced.graphs if traced else None)
    return ModelDescription(
        layout,
        fingerprint,
        mixes_samples and order != "consecutive",
        should_interleave_predictions(runner),
        hash_constants(layout),
        runner.spec.length_pattern,
        mixes_samples,
        traced.line_hashes if traced else {},
        runner.spec.requires_full_micro_batches,
        traced.previous_graphs if traced else None,
    )


def hash_constants(layout: DenseLayout) -> dict[str, str]:
    if graphs := layout.graphs:
        return {
            GRAPH_KEY: graphs.operator_hash,
            TENSOR_KEY: graphs.scoring_hash + graphs.training_hash,
        }
    if layout.code and (constants := layout.code.constants):
        return {PROBE_KEY: xxhash.xxh3_64_hexdigest(b"".join(constants.probe_logits))}
    return {}


def apply_description(runner: DenseRunner, description: ModelDescription) -> None:
    """Give `runner` the findings of the checks, which another process may have run."""
    runner.spec.length_pattern = description.length_pattern
    runner.retained_names = frozenset(description.layout.retained_hashes)
    runner.mixes_samples = description.mixes_samples
    runner.spec.requires_full_micro_batches = description.requires_full_micro_batches
    if description.layout.graphs and not runner.spec.list_unbounded_sequences():
        runner.traced_sample_count = runner.spec.get_synthetic_sample_count()
    get_metric_functions(runner)  # Their files may be edited during training.
    if content := description.layout.graph_content:
        create_graph_runner(runner, content)
    elif runner.overrides_eval:  # The files that the factory reads may change during training.
        create_serving_copy(runner)
