"""The run key, which identifies the work of a run, whichever attempt does it.

It covers no path, no warm start's ID, no deadline and no result.
"""

import time
from typing import Any, NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.identity import format_value
from shardembed.config.job import Job
from shardembed.config.redaction import redact_committed_job
from shardembed.data.listing import Listing, get_content_key
from shardembed.export_format.index import ExportIndex
from shardembed.export_format.provenance import Provenance, hash_document
from shardembed.models.layout import DenseLayout


class RunInputs(NamedTuple):
    job: Job
    # `describe_arithmetic` of the job as it was loaded, before it took over unrecorded settings.
    arithmetic: dict[str, str]
    dense_layout: DenseLayout
    listing: Listing  # With content checksums, like `eval_listing`.
    eval_listing: Listing
    step_count: int
    output_url: str | None


def hash_samples(listing: Listing) -> str:
    """The result does not depend on the names or the location of the files."""
    keys = [get_content_key(file) for file in listing.files if file.extent_runs]
    return hash_document((keys, listing.row_start, listing.row_stop))


def select_hashed_settings(inputs: RunInputs, kwargs: dict[str, Any] | None) -> dict[str, str]:
    """A retry may enable `training.portable_arithmetic`, and rotate the credentials in URLs."""
    kwargs = redact_committed_job(inputs.job).model.kwargs if kwargs is None else kwargs
    arithmetic = inputs.arithmetic | {"model.kwargs": format_value(kwargs)}
    return {key: text for key, text in arithmetic.items() if key != "training.portable_arithmetic"}


def hash_initial_values(inputs: RunInputs, initial_values: NDArray[np.float32]) -> str | None:
    """The settings determine those of a built-in model, but a factory may read them from a file."""
    if inputs.job.warm_start or not inputs.job.model.factory:
        return None
    values = (tensor.get_stored_values(initial_values) for tensor in inputs.dense_layout.tensors)
    return hash_document([xxhash.xxh3_64_hexdigest(each.data) for each in values])


def hash_sources(layout: DenseLayout) -> dict[str, str]:
    sources = layout.code.sources if layout.code else {}
    return {name: fingerprint.syntax_hash for name, fingerprint in sources.items()}


def get_released_source_hashes(warm_start: ExportIndex | None) -> dict[str, str]:
    """Before release 0.5.0, a run's only key covered its code, which an upgrade may change."""
    if warm_start is None or (provenance := warm_start.provenance) is None:
        return {}
    if provenance.run_key in (None, provenance.training_hash):
        return hash_sources(warm_start.dense_layout)
    return provenance.released_source_hashes


def build_provenance(
    inputs: RunInputs,
    initial_values_hash: str | None,
    released_source_hashes: dict[str, str],
    released_kwargs: dict[str, Any] | None = None,
) -> Provenance:
    """Return the part of a run's provenance that its own inputs determine.

    The keys cover `released_kwargs`, if it is set, instead of the redacted `model.kwargs`.
    """
    job, layout, listings = inputs.job, inputs.dense_layout, (inputs.listing, inputs.eval_listing)
    train_hash, evaluation_hash = map(hash_samples, listings)
    train_keys, evaluation_keys = (set(map(get_content_key, each.files)) for each in listings)
    is_in_sample = not job.data.eval_fraction and train_keys == evaluation_keys
    settings = select_hashed_settings(inputs, released_kwargs)
    extent = (job.training.epochs, job.training.max_steps, job.warm_start is not None)
    released_settings = {key: settings[key] for key in settings.keys() - {"data.sequence_nulls"}}
    training_hash, released_hash = (
        hash_document((released_settings, extent, hashes, train_hash))
        for hashes in (hash_sources(layout), released_source_hashes)
    )
    initializes = job.warm_start is not None and job.warm_start.dense_tensors == "initialize"
    declarations = (sorted(layout.raw_labels), initializes)
    work_keys = [
        hash_document((settings, extent, train_hash, (name, *declarations)))
        for name in (job.training.run_name, None)
    ]
    run_key, unnamed_run_key = (
        hash_document((each, layout.code_hash, initial_values_hash)) for each in work_keys
    )
    may_be_retry = job.training.run_name is not None and not job.data.allow_repeated_files
    return Provenance(
        training_hash=training_hash,
        evaluation_hash=None if is_in_sample else evaluation_hash,
        start_time=time.time(),
        run_key=run_key,
        work_key=work_keys[0],
        unnamed_run_key=unnamed_run_key if may_be_retry else None,
        run_name=job.training.run_name,
        initial_values_hash=initial_values_hash,
        released_source_hashes=released_source_hashes,
        released_training_hash=released_hash if released_source_hashes else None,
    )


def build_released_provenance(
    inputs: RunInputs, current: Provenance, kwargs: dict[str, Any]
) -> Provenance:
    """Return `current` with the keys that release 0.5.0 gave its run for these `model.kwargs`."""
    hashes = (current.initial_values_hash, current.released_source_hashes)
    released = build_provenance(inputs, *hashes, kwargs)
    if released.run_key == current.run_key:
        return current
    return replace(released, redacted_run_key=current.run_key)


def has_url_arguments(job: Job) -> bool:
    """Return whether release 0.5.0 may have given the run another key, with other credentials."""
    return "://" in format_value(job.model.kwargs)
