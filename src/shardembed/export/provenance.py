"""Which job, data and earlier models a model came from. Every commit and export stores it."""

import math
from collections.abc import Iterable
from typing import Literal

import msgspec
import xxhash
from msgspec import Struct

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.data.listing import Listing, get_content_key
from shardembed.export.training_window import FILE_HASH_BYTES, TrainingWindow
from shardembed.models.layout import DenseLayout

MAX_ANCESTOR_COUNT = 400


class Ancestor(Struct, frozen=True, array_like=True):
    model_digest: str
    training_hash: str | None
    definition_hash: str | None = None  # See `model_identity`. None before release 0.4.1.
    exported_step: int | None = None  # Set if `shardembed export` wrote it, so it may be partial.


class Provenance(Struct, frozen=True):
    # Of the settings that change the model, the model code and the contents of the training files.
    training_hash: str
    # Of the contents of the evaluation files. None if they are the training files.
    evaluation_hash: str | None
    start_time: float  # The Unix time of the job's first generation.
    # The warm start, then its warm start, and so on.
    ancestors: tuple[Ancestor, ...] = ()
    # Exceeds the order of each job whose model existed at the start, whatever their clocks showed.
    min_order_time: float = 0.0
    # The Unix time at which the last step was first committed. None until a run has no step left.
    finish_time: float | None = None
    # The parts of `training_hash`: all but the files, and FILE_HASH_BYTES for each training file.
    settings_hash: str | None = None
    file_hashes: bytes = b""
    loss_values: bytes = b""  # Only 0.4.1 recorded them. Its rollback markers hash them.
    # Whether the job has training files of its warm start's job, and whether it has its patterns.
    # None if the job began before release 0.4.1, and its warm start was unavailable at the resume.
    is_sliding_window: bool | None = False
    has_constant_patterns: bool = False
    # Whether the warm start was the oldest export of its location, which no rollback withdraws.
    has_oldest_warm_start: bool = False
    # Of the dense tensors that no warm start replaces. None for a job that began before 0.4.1.
    initial_values_hash: str | None = None
    # Like `file_hashes`, but independent of the job's columns. See `hash_footers`.
    footer_hashes: bytes = b""
    # With `training.max_steps = 0`, the window of the latest ancestor that had steps.
    inherited_window: TrainingWindow | None = None
    # The part of `training_hash` that covers the training files. None before release 0.4.1.
    samples_hash: str | None = None
    # Of `warm_start.path`, if a rollback there is possible. See `volumes.DirectoryInodes`.
    warm_start_inodes: tuple[tuple[str, int], ...] = ()
    # Set only in a commit with which the job's training ends. None before release 0.4.1.
    end_reason: Literal["completed", "deadline"] | None = None

    def get_order(self) -> tuple[float, float]:
        """Return a key that sorts jobs by their start. Clocks decide only if the jobs overlap."""
        return max(self.start_time, self.min_order_time), self.start_time

    def order_after(self, other: "Provenance") -> "Provenance":
        order_time = max(self.min_order_time, math.nextafter(other.get_order()[0], math.inf))
        return msgspec.structs.replace(self, min_order_time=order_time)

    def get_result_key(self, job: Job) -> str:
        """Return a key that is equal for the runs of one job, until it is given more steps."""
        deadline = job.training.deadline if job.training.stop_at_deadline else None
        return hash_document((self.start_time, self.training_hash, deadline))

    def set_finish_time(self, finish_time: float) -> "Provenance":
        """An earlier run's time stays, because a rerun may commit the last step again."""
        return msgspec.structs.replace(self, finish_time=self.finish_time or finish_time)

    def copy_predecessors(self, stored: "Provenance") -> "Provenance":
        """Take over what the job's first generation has recorded in `stored`."""
        return msgspec.structs.replace(
            self,
            start_time=stored.start_time,
            ancestors=stored.ancestors,
            min_order_time=stored.min_order_time,
            is_sliding_window=stored.is_sliding_window if stored.file_hashes else None,
            has_constant_patterns=stored.has_constant_patterns,
            has_oldest_warm_start=stored.has_oldest_warm_start,
            initial_values_hash=stored.initial_values_hash,
            inherited_window=stored.inherited_window,
            warm_start_inodes=stored.warm_start_inodes,
        )

    def add_ancestors(self, ancestors: tuple[Ancestor, ...]) -> "Provenance":
        return msgspec.structs.replace(self, ancestors=ancestors[:MAX_ANCESTOR_COUNT])


class ProvenanceSection(Struct, frozen=True):
    """Decodes only the provenance of the cluster state of a commit."""

    provenance: Provenance | None = None


def decode_provenance(cluster_state: bytes) -> Provenance | None:
    """A commit can be exported whatever its cluster state contains."""
    try:
        return msgspec.msgpack.decode(cluster_state, type=ProvenanceSection).provenance
    except msgspec.DecodeError:
        return None


def hash_document(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(value, order="sorted"))


def hash_samples(listing: Listing) -> str:
    """The result does not depend on the names or the location of the files."""
    keys = [get_content_key(file) for file in listing.files if file.extent_runs]
    return hash_document((keys, listing.row_start, listing.row_stop))


def hash_keys(keys: Iterable[tuple]) -> bytes:
    return b"".join(bytes.fromhex(hash_document(key))[:FILE_HASH_BYTES] for key in keys)


def hash_files(listing: Listing) -> bytes:
    return hash_keys(get_content_key(file) for file in listing.files if file.extent_runs)


def hash_footers(listing: Listing) -> bytes:
    """Cover the size and footer of each Parquet file, and all bytes of each text file."""
    return hash_keys((file.size, file.checksum) for file in listing.files if file.extent_runs)


def describe_training(
    job: Job, dense_layout: DenseLayout, arithmetic: dict[str, str] | None = None
) -> tuple[object, ...]:
    """Return the inputs of `Provenance.training_hash`, except for the training files."""
    settings = dict(arithmetic or describe_arithmetic(job))
    del settings["training.portable_arithmetic"]  # A retry on other CPU types enables it.
    sources = dense_layout.code.sources if dense_layout.code else {}
    return (
        settings,
        (job.training.epochs, job.training.max_steps, job.warm_start is not None),
        {name: fingerprint.syntax_hash for name, fingerprint in sources.items()},
    )


def build_provenance(
    job: Job,
    dense_layout: DenseLayout,
    listings: tuple[Listing, Listing],
    start_time: float,
    arithmetic: dict[str, str] | None = None,
) -> Provenance:
    """`listings` are those of training and evaluation, with content checksums.

    `arithmetic` describes the job as it was loaded, if it has since taken over unrecorded settings.
    """
    train_hash, evaluation_hash = map(hash_samples, listings)
    definition = describe_training(job, dense_layout, arithmetic)
    train_keys, evaluation_keys = (set(map(get_content_key, each.files)) for each in listings)
    is_in_sample = not job.data.eval_fraction and train_keys == evaluation_keys
    return Provenance(
        hash_document((*definition, train_hash)),
        None if is_in_sample else evaluation_hash,
        start_time,
        settings_hash=hash_document(definition),
        file_hashes=hash_files(listings[0]),
        footer_hashes=hash_footers(listings[0]),
        samples_hash=train_hash,
    )
