"""Decides from provenances whether a job has already run, and whether it may replace an export."""

import datetime
from typing import NamedTuple

import msgspec

from shardembed.config.identity import get_warm_start_paths
from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.export.directory import ExportDirectory
from shardembed.export.history import ModelIdentity, get_marker_name
from shardembed.export.index import ExportIndex, InvalidExportError
from shardembed.export.provenance import Ancestor, Provenance
from shardembed.outages import is_outage
from shardembed.telemetry.summary import Summary


class EarlierResult(NamedTuple):
    """The job has nothing left to do. `summary` is that of the export that has its result."""

    message: str
    summary: Summary


def read_published_index(url: str) -> ExportIndex | None:
    """Return None if `url` has no valid export. An outage raises InvalidExportError."""
    try:
        return ExportDirectory(url).read_index()
    except InvalidExportError as error:
        if is_outage(error):
            raise
        return None


def list_lineage(index: ExportIndex) -> tuple[Ancestor, ...]:
    """Return the model of `index`, followed by its ancestors."""
    if index.provenance is None:
        return (Ancestor(index.model_digest, None),)
    own = Ancestor(index.model_digest, index.provenance.training_hash)
    return own, *index.provenance.ancestors


def build_earlier_result(index: ExportIndex, message: str) -> EarlierResult:
    return EarlierResult(message, msgspec.convert(index.summary, Summary))


def find_earlier_result(
    job: Job, provenance: Provenance, warm_start: ExportIndex, output_url: str | None
) -> EarlierResult | None:
    """Recognize the retry of a job whose result has become its own `warm_start`."""
    assert job.warm_start
    hashes = [ancestor.training_hash for ancestor in list_lineage(warm_start)]
    if provenance.training_hash not in hashes:
        return None
    is_result = hashes[0] == provenance.training_hash
    subject = "is the result" if is_result else "continues the result"
    finding = f"warm_start.path {subject} of a job with the same settings and training files"
    message = f"Nothing was trained or published, because {finding}."
    published = read_published_index(output_url) if output_url else None
    if published and published.model_digest == warm_start.model_digest:
        return build_earlier_result(published, message)
    # Otherwise the export is another stage of a pipeline, unless it replaced its own warm start.
    paths = zip(get_warm_start_paths(job), get_warm_start_paths(warm_start.job), strict=True)
    if not is_result or all(path != stored_path for path, stored_path in paths):
        return None
    if output_url is None:
        return build_earlier_result(warm_start, message)
    raise InvalidJobError(
        f"{finding}, which would be trained on twice. Copy that export to the output, or set "
        "warm_start.path to the export before it."
    )


def describe_replacement(
    url: str, model_digest: str | None, commit_time: float, identity: ModelIdentity | None = None
) -> str | None:
    """Return why a repeated run must leave the published export in place, or None.

    `commit_time` is the Unix time of the job's last commit.
    """
    if (index := read_published_index(url)) is None:
        return None
    directory, is_published = ExportDirectory(url), index.model_digest == model_digest
    markers = [] if is_published else [get_marker_name(str(model_digest))]
    markers += identity.get_marker_names()[1:] if identity else ()
    created_time = datetime.datetime.fromisoformat(index.created_at).timestamp()
    if any(map(directory.has_file, markers)):
        reason = f"it was rolled back in {directory.url}"
    elif created_time > commit_time and not is_published:
        reason = f"{directory.url} has a model that was published after this job had finished"
    else:
        return None
    return f"The model was not published, because {reason}. `shardembed export` publishes it."


def find_withdrawn_ancestor(url: str, provenance: Provenance) -> str | None:
    """Return the digest of an ancestor that a rollback has removed from the model at `url`."""
    if (published := read_published_index(url)) is None:
        return None
    accepted_digests = {ancestor.model_digest for ancestor in list_lineage(published)}
    names = ExportDirectory(url).list_files()
    for digest in (ancestor.model_digest for ancestor in provenance.ancestors):
        if digest in accepted_digests:
            break
        if get_marker_name(digest) in names:
            return digest
    return None


def describe_lineage_conflict(job: Job, provenance: Provenance, output_url: str) -> str | None:
    """Return why the model's warm start forbids publishing it, or None."""
    if job.warm_start is None:
        return None
    published = read_published_index(output_url)
    if published and published.provenance:
        other = published.provenance
        if other.start_time > provenance.start_time and (
            other.training_hash != provenance.training_hash
        ):
            return f"{output_url} has the model of a job that started after this one"
    for url in dict.fromkeys((output_url, job.warm_start.path)):
        if digest := find_withdrawn_ancestor(url, provenance):
            return f"it descends from the model {digest}, which was rolled back in {url}"
    return None
