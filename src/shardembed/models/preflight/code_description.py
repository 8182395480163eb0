"""What commits and exports record about the user's model code."""

from msgspec.structs import replace

from shardembed.models.checks.mixing import should_interleave_predictions
from shardembed.models.checks.probes import record_probe_logits
from shardembed.models.checks.retained_values import start_retention_check
from shardembed.models.checks.synthetic_lengths import (
    call_with_accepted_inputs,
    copy_synthetic_settings,
)
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.model_graphs import trace_model
from shardembed.models.layout import DenseLayout, ModelCode, TracedGraphs
from shardembed.models.user_modules.dynamic_imports import find_imported_sources
from shardembed.models.user_modules.input_recording import get_recorded_inputs, record_inputs
from shardembed.models.user_modules.sources import find_sources, get_entry_modules, is_local_module
from shardembed.models.user_modules.user_code import register_sources


def build_stored_layout(runner: DenseRunner) -> DenseLayout:
    """Return the layout of `describe_code`, for a model that no check has run."""
    graphs = trace_model(runner).graphs if runner.job.model.is_traced else None
    with start_retention_check(runner) as wait_for_hashes, record_inputs(job := runner.job):
        layout = call_with_accepted_inputs(job, runner.spec, lambda: describe_code(runner, graphs))
        return replace(layout, retained_hashes=wait_for_hashes())


def describe_code(runner: DenseRunner, graphs: TracedGraphs | None) -> DenseLayout:
    """Return `runner.layout` with the records of a factory or a loss."""
    if not (entry_modules := get_entry_modules(runner.job)):
        return runner.layout
    directory = runner.job.base_directory
    # No import statement names a module that the factory loads with `importlib`.
    layer_modules = {type(layer).__module__ for layer in runner.module.modules()}
    local_modules = [name for name in layer_modules if is_local_module(name, directory)]
    find = find_imported_sources if runner.job.model.is_eager else find_sources
    sources = find([*entry_modules, *local_modules], directory)
    register_sources(sources, directory, are_current=True)
    fingerprints, constants = {name: each.fingerprint for name, each in sources.items()}, None
    if runner.job.model.factory:
        new_runner = DenseRunner(runner.job)
        copy_synthetic_settings(runner.spec, new_runner.spec)
        constants = record_probe_logits(new_runner)
    if graphs:
        graphs = replace(graphs, interleaves_predictions=should_interleave_predictions(runner))
    code = ModelCode(fingerprints, runner.job.model.raw_outputs or (), constants)
    layout = replace(runner.layout, code=code, late_ties=runner.state.late_ties, graphs=graphs)
    if not runner.job.model.is_eager:
        return layout
    inputs, details = get_recorded_inputs(sources, runner.job)
    return replace(layout, external_inputs=inputs, input_details=details)
