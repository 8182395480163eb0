"""What commits and exports record about the user's model code."""

import msgspec

from shardembed.models.constants import record_constants
from shardembed.models.layout import DenseLayout, ModelCode
from shardembed.models.output_types import find_raw_labels
from shardembed.models.runner import DenseRunner
from shardembed.models.sources import find_sources, get_entry_modules, is_local_module
from shardembed.models.user_code import register_sources


def build_stored_layout(runner: DenseRunner) -> DenseLayout:
    """Return `runner.layout` with its `code`, if the job has a factory or a loss."""
    if not (entry_modules := get_entry_modules(runner.job)):
        return runner.layout
    directory = runner.job.base_directory
    # No import statement names a module that the factory loads with `importlib`.
    layer_modules = {type(layer).__module__ for layer in runner.module.modules()}
    local_modules = [name for name in layer_modules if is_local_module(name, directory)]
    sources = find_sources([*entry_modules, *local_modules], directory)
    register_sources(sources, directory)
    fingerprints = {name: source.fingerprint for name, source in sources.items()}
    constants = record_constants(DenseRunner(runner.job)) if runner.job.model.factory else None
    code = ModelCode(fingerprints, find_raw_labels(runner), constants)
    return msgspec.structs.replace(runner.layout, code=code)
