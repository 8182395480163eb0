"""What commits and exports record about the user's model code."""

import msgspec

from shardembed.models.constants import record_constants, record_initial_variables
from shardembed.models.layout import DenseLayout, ModelCode
from shardembed.models.runner import DenseRunner
from shardembed.models.sources import find_sources, get_entry_modules, is_local_module
from shardembed.models.synthetic_lengths import call_with_accepted_inputs, copy_synthetic_settings
from shardembed.models.user_code import register_sources


def build_stored_layout(runner: DenseRunner) -> DenseLayout:
    """Return the layout of `describe_code`, for a model that no check has run."""
    record_initial_variables(runner)
    return call_with_accepted_inputs(runner.job, runner.spec, lambda: describe_code(runner))[0]


def describe_code(runner: DenseRunner) -> tuple[DenseLayout, dict[str, str]]:
    """Return `runner.layout` with the `code` of a factory or a loss, and the constants' hashes."""
    if not (entry_modules := get_entry_modules(runner.job)):
        return runner.layout, {}
    directory = runner.job.base_directory
    # No import statement names a module that the factory loads with `importlib`.
    layer_modules = {type(layer).__module__ for layer in runner.module.modules()}
    local_modules = [name for name in layer_modules if is_local_module(name, directory)]
    sources = find_sources([*entry_modules, *local_modules], directory)
    register_sources(sources, directory, are_current=True)
    fingerprints = {name: source.fingerprint for name, source in sources.items()}
    new_runner = DenseRunner(runner.job) if runner.job.model.factory else runner
    copy_synthetic_settings(runner.spec, new_runner.spec)
    constants, hashes = record_constants(new_runner)
    code = ModelCode(fingerprints, runner.job.model.raw_outputs or (), constants)
    layout = msgspec.structs.replace(runner.layout, code=code, late_ties=runner.state.late_ties)
    return layout, hashes
