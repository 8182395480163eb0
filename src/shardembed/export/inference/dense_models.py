"""Builds the dense model of an export, from its graph or from the code of its factory."""

import contextlib
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.compatibility.model_constants import check_constants, restore_constants
from shardembed.compatibility.raw_labels import find_raw_labels
from shardembed.config.job import Job
from shardembed.config.redaction import list_redacted_parameters
from shardembed.errors import InvalidJobError, ModelAllocationError
from shardembed.models.checks.mixing import should_interleave_predictions
from shardembed.models.checks.probes import check_probe_logits
from shardembed.models.checks.synthetic_lengths import call_with_accepted_lengths
from shardembed.models.execution.module_state import allocate_dense_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.execution import GraphModule
from shardembed.models.layout import DenseLayout
from shardembed.models.user_modules.external_inputs import (
    describe_inputs,
    find_changed_inputs,
    format_ignore_remedy,
    select_comparable_inputs,
)
from shardembed.models.user_modules.input_recording import get_recorded_inputs
from shardembed.models.user_modules.user_code import ModelImports


class DenseModel(NamedTuple):
    runner: DenseRunner
    raw_labels: tuple[str, ...]
    interleaves_predictions: bool


def remove_loss(job: Job) -> Job:
    return replace(job, model=replace(job.model, loss=None))


def build_graph_model(job: Job, layout: DenseLayout, values: NDArray[np.float32]) -> DenseModel:
    assert layout.graphs
    state: dict[str, torch.Tensor] = {}
    for entry in layout.tensors:
        tensor = torch.from_numpy(entry.read(values))
        tensor.requires_grad = (
            entry.row_start < layout.buffer_row_start and entry.dtype == "float32"
        )
        state |= dict.fromkeys((entry.name, *entry.aliases), tensor)
    runner = DenseRunner(remove_loss(job), module=GraphModule(layout.graph_content, state))
    runner.enter_serving_mode(is_seeded=False)
    return DenseModel(runner, layout.raw_labels, layout.graphs.interleaves_predictions)


@contextlib.contextmanager
def explain_redacted_arguments(job: Job) -> Iterator[None]:
    try:
        yield
    except InvalidJobError as error:
        if isinstance(error, ModelAllocationError) or not (names := list_redacted_parameters(job)):
            raise
        raise InvalidJobError(
            f"{error} The factory has received REDACTED for the URL parameter "
            f"{', '.join(map(repr, names))} in model.kwargs, because an export stores nothing that "
            "may be a credential. Read a credential from the environment, and pass any other value "
            "as its own argument, in a job with warm_start.path and training.max_steps = 0."
        ) from error.__cause__


def build_eager_model(
    job: Job, layout: DenseLayout, stored_values: NDArray[np.float32], imports: ModelImports | None
) -> DenseModel:
    """The modules of `imports` are active."""
    constants = layout.code.constants if layout.code else None

    def create_runner(exact_names: tuple[str, ...] = ()) -> DenseRunner:
        runner = DenseRunner(remove_loss(job) if layout.code else job, exact_names)
        check_same_tensors(layout, runner.layout)
        if constants:
            restore_constants(runner, constants)
        return runner

    runner = imports.call_factory(create_runner) if imports else create_runner()
    if constants:
        check_external_inputs(job, layout)
        check_constants(runner, constants, create_runner)
        check_probe_logits(runner, constants)
        check_external_inputs(job, layout, reads_stored_inputs=False)  # The passes may read more.
    raw_labels = layout.raw_labels if layout.code else find_raw_labels(runner)
    interleaves_predictions = call_with_accepted_lengths(
        runner.spec, partial(should_interleave_predictions, runner)
    )
    if job.model.factory:  # The module may have cached the weights of these checks.
        runner = create_runner(tuple(x.name for x in layout.tensors if x.is_stored_as_words))
    values = allocate_dense_values(runner.layout.row_count)
    stored_tensors = {tensor.name: tensor for tensor in layout.tensors}
    for tensor in runner.layout.tensors:
        tensor.write(values, stored_tensors[tensor.name].read(stored_values))
    runner.bind_values(values)
    runner.enter_serving_mode()
    return DenseModel(runner, raw_labels, interleaves_predictions)


def check_external_inputs(job: Job, layout: DenseLayout, reads_stored_inputs: bool = True) -> None:
    if (stored := layout.external_inputs) is None or layout.code is None:
        return
    observed = select_comparable_inputs(layout, *get_recorded_inputs(layout.code.sources, job))
    if names := find_changed_inputs(
        stored, observed if reads_stored_inputs else stored | observed, job
    ):
        raise InvalidJobError(
            f"The model reads {describe_inputs(names)}, which training did not see with this "
            f"content. Restore that. {format_ignore_remedy(names, job)} of a job with "
            "warm_start.path and training.max_steps = 0, and load its export."
        )


def check_same_tensors(stored: DenseLayout, current: DenseLayout) -> None:
    stored_types, current_types = (
        {tensor.name: f"{tensor.dtype}{list(tensor.shape)}" for tensor in layout.tensors}
        for layout in (stored, current)
    )
    for name in stored_types | current_types:
        if stored_types.get(name) != current_types.get(name):
            raise InvalidJobError(
                f"the model code has changed since the export: tensor {name!r} is "
                f"{current_types.get(name, 'missing')} in the code, but "
                f"{stored_types.get(name, 'missing')} in the export"
            )
