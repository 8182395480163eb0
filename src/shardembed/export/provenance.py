"""Which job, data and earlier models a model came from. Every commit and export stores it."""

import msgspec
import xxhash
from msgspec import Struct

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.data.listing import Listing, get_content_key
from shardembed.models.layout import DenseLayout

MAX_ANCESTOR_COUNT = 400


class Ancestor(Struct, frozen=True, array_like=True):
    model_digest: str
    training_hash: str | None


class Provenance(Struct, frozen=True):
    # Of the settings that change the model, the model code and the contents of the training files.
    training_hash: str
    # Of the contents of the evaluation files. None if they are the training files.
    evaluation_hash: str | None
    start_time: float  # The Unix time of the job's first generation.
    # The warm start, then its warm start, and so on.
    ancestors: tuple[Ancestor, ...] = ()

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


def build_provenance(
    job: Job,
    dense_layout: DenseLayout,
    listings: tuple[Listing, Listing],
    start_time: float,
) -> Provenance:
    """`listings` are those of training and evaluation, with content checksums."""
    settings = describe_arithmetic(job)
    del settings["training.portable_arithmetic"]  # A retry on other CPU types enables it.
    sources = dense_layout.code.sources if dense_layout.code else {}
    train_hash, evaluation_hash = map(hash_samples, listings)
    training_hash = hash_document(
        (
            settings,
            (job.training.epochs, job.training.max_steps, job.warm_start is not None),
            {name: fingerprint.syntax_hash for name, fingerprint in sources.items()},
            train_hash,
        )
    )
    train_keys, evaluation_keys = (set(map(get_content_key, each.files)) for each in listings)
    is_in_sample = not job.data.eval_fraction and train_keys == evaluation_keys
    return Provenance(training_hash, None if is_in_sample else evaluation_hash, start_time)
