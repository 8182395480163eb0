"""What must be equal on all hosts of a job, and between a job and the commit that it resumes."""

import msgspec
import xxhash
from msgspec import Struct

from shardembed.config.identity import check_same_arithmetic, describe_arithmetic, format_value
from shardembed.config.job import Job
from shardembed.config.redaction import redact_committed_job, redact_text
from shardembed.data.listing import Listing, check_same_listing
from shardembed.errors import InvalidJobError
from shardembed.models.layout import (
    GRAPH_KEY,
    PROBE_KEY,
    TENSOR_KEY,
    ModelDescription,
    describe_constant,
)

PORTABLE_ARITHMETIC_ADVICE = (
    "For mixed CPU types, set training.portable_arithmetic = true on all hosts."
)


class JobIdentity(Struct, frozen=True):
    arithmetic: dict[str, str]
    listing: Listing
    model_fingerprint: str
    # Settings that may change between runs, but not between the hosts of one run.
    run_settings: dict[str, str]
    # The model fingerprint covers only what its fixed samples read. See `ModelDescription`.
    constant_hashes: dict[str, str] = {}
    line_hashes: dict[str, str] = {}
    # A hash of the compiled program's results, or "" without one. None before release 0.5.0.
    program_fingerprint: str | None = None
    # None before release 0.5.1, which compiles other models and operators. Such a commit resumes
    # with any program, or without one.
    is_compiled: bool | None = None

    def get_fingerprint(self) -> str:
        parts = (
            self.arithmetic,
            self.listing.fingerprint,
            self.model_fingerprint,
            self.run_settings,
            *filter(None, [self.program_fingerprint]),
        )
        return hash_value((*parts, self.constant_hashes) if self.constant_hashes else parts)


def hash_value(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(value, order="sorted"))


def describe_plan_settings(job: Job) -> str:
    overrides = [(t.sharding, t.scheme, t.route, t.hot_rows) for t in job.tables]
    return hash_value((job.plan, overrides))


def build_identity(
    job: Job,
    listing: Listing,
    eval_listing: Listing,
    model: ModelDescription,
    output: str | None,
    program_fingerprint: str = "",
) -> JobIdentity:
    run_settings = {
        "data.max_invalid_rows": format_value(job.data.max_invalid_rows),
        "model.execution": format_value(job.model.execution),
        "model.ignored_constants": format_value(job.model.ignored_constants),
        "what the model reads, besides model.ignored_constants,": format_value(
            model.layout.external_inputs
        ),
        "model.raw_outputs": format_value(job.model.raw_outputs),
        "training.epochs": format_value(job.training.epochs),
        "training.max_steps": format_value(job.training.max_steps),
        "training.run_name": format_value(job.training.run_name),
        "data.allow_repeated_files": format_value(job.data.allow_repeated_files),
        "[commit]": redact_text(format_value(job.commit)),
        "[evaluation]": format_value(job.evaluation),
        "[export]": format_value(job.export),
        "the hash of the plan settings": describe_plan_settings(job),
        "the hash of the files of data.eval": eval_listing.fingerprint,
        "the presence of warm_start": format_value(job.warm_start is not None),
        "--output": redact_text(format_value(output)),
    }
    return JobIdentity(
        describe_arithmetic(redact_committed_job(job)),
        listing,
        model.fingerprint,
        run_settings,
        model.constant_hashes,
        model.line_hashes,
        program_fingerprint,
        is_compiled=bool(program_fingerprint),
    )


def build_constant_error(path: str, line: str | None = None) -> InvalidJobError:
    return InvalidJobError(
        f"{describe_constant(path)} differs from the one that the job was started with"
        f"{f' ({line})' if line else ''}. Restore the model code and the files and environment "
        "variables that it reads, or use a new state directory."
    )


def check_same_program(stored: JobIdentity, current: JobIdentity) -> None:
    if stored.is_compiled is None:
        return
    if stored.is_compiled != current.is_compiled:
        execution = "compiled" if stored.is_compiled else "traced"
        raise InvalidJobError(
            f"The job was started {'with' if stored.is_compiled else 'without'} compiled "
            f'execution, which has its own bits. Set `execution = "{execution}"` in [model], or '
            "use a new state directory."
        )
    if stored.program_fingerprint not in (None, current.program_fingerprint):
        raise InvalidJobError(
            "The compiled model computes other bits than the one that the job was started with "
            f"(fingerprint {current.program_fingerprint}, expected {stored.program_fingerprint}). "
            "The release of shardembed or of the C library, or the CPU type differs. "
            f"{PORTABLE_ARITHMETIC_ADVICE}"
        )


def check_resumable(stored: JobIdentity, current: JobIdentity) -> None:
    """Raise InvalidJobError if `current` would train another model than `stored`."""
    check_same_arithmetic(stored.arithmetic, current.arithmetic)
    check_same_listing(stored.listing, current.listing)
    hashes = current.constant_hashes
    keys = {key for key, value in stored.constant_hashes.items() if hashes.get(key, value) != value}
    lines = (x for x, value in current.line_hashes.items() if stored.line_hashes.get(x) != value)
    if keys == {TENSOR_KEY}:
        error = build_constant_error(TENSOR_KEY, next(lines, None))
        raise InvalidJobError(f"{error} {PORTABLE_ARITHMETIC_ADVICE}")
    if GRAPH_KEY in keys:
        raise build_constant_error(GRAPH_KEY, next(lines, None))
    if stored.model_fingerprint != current.model_fingerprint:
        raise InvalidJobError(
            "The dense model computes other bits than the one that the job was started with "
            f"(fingerprint {current.model_fingerprint}, expected {stored.model_fingerprint}). The "
            "model code, the PyTorch version or the CPU type differs. "
            f"{PORTABLE_ARITHMETIC_ADVICE}"
        )
    if PROBE_KEY in keys:
        raise build_constant_error(PROBE_KEY)
    check_same_program(stored, current)


def check_same_identity(expected: JobIdentity, current: JobIdentity) -> None:
    """Raise InvalidJobError if a host with `current` cannot join hosts with `expected`."""
    check_resumable(expected, current)
    for name, value in current.run_settings.items():
        if value != expected.run_settings[name]:
            raise InvalidJobError(
                f"{name} is {value} on this host, but {expected.run_settings[name]} on the others."
            )
