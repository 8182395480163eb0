"""What has become of a run, from its recorded identity and the record of its output.

Every command decides by this. No digest or step count shows which run made a model: a run without a
step has the digest of its warm start. See journal/design/publication.md.
"""

from typing import Literal

from shardembed.config.run_record import RunIdentity
from shardembed.export.publishing.ancestry import (
    get_name_marker_name,
    get_result_marker_name,
    get_work_marker_name,
)
from shardembed.export_format.index import Publication
from shardembed.export_format.provenance import Ancestor, Provenance

# The published model is the run's result, or descends from it, or neither.
RunOutcome = Literal["published", "continued", "withdrawn", "replaced"]


def is_run_withdrawn(run: RunIdentity, publication: Publication) -> bool:
    """A rollback holds for any model code and warm start, and with a name for any input."""
    names = {
        *map(get_work_marker_name, run.work_keys),
        *map(get_result_marker_name, run.result_keys),
        *map(get_name_marker_name, filter(None, [run.run_name])),
    }
    return not names.isdisjoint(publication.marker_names)


def is_unnamed_run_withdrawn(provenance: Provenance, publication: Publication) -> bool:
    """Return whether a run differs from a withdrawn one only by its first name."""
    return provenance.unnamed_run_key is not None and any(
        get_result_marker_name(str(entry.result_key)) in publication.marker_names
        for entry in publication.publication_log
        if entry.run_key == provenance.unnamed_run_key
    )


def is_run_replaced(
    run: RunIdentity, lineage: tuple[Ancestor, ...], publication: Publication
) -> bool:
    log, published = publication.publication_log, lineage[0]
    if published.run_key in run.run_keys:  # The same work follows each new model of its warm start.
        return any(entry.result_key in run.result_keys for entry in log)
    if run.run_name not in (None, published.run_name) and any(
        entry.run_name == run.run_name for entry in log
    ):
        return True
    earlier_keys = {entry.run_key for entry in log} | {each.run_key for each in lineage}
    return not earlier_keys.isdisjoint(run.run_keys)


def is_other_attempt_replaced(
    provenance: Provenance, lineage: tuple[Ancestor, ...], publication: Publication
) -> bool:
    """Return whether another job has published this run's name, and another name has followed."""
    name = provenance.run_name
    if name is None or not lineage or lineage[0].run_name == name:
        return False
    keys = [entry.run_key for entry in publication.publication_log if entry.run_name == name]
    return bool(keys) and keys[0] not in (provenance.run_key, *provenance.earlier_run_keys)


def find_run_outcome(
    run: RunIdentity, lineage: tuple[Ancestor, ...], publication: Publication
) -> RunOutcome | None:
    """Return None if the output has never had the run. `lineage` is that of its export."""
    if lineage and lineage[0].result_key in run.result_keys:
        return "published"
    if any(each.result_key in run.result_keys for each in lineage):
        return "continued"
    if is_run_withdrawn(run, publication):
        return "withdrawn"
    return "replaced" if lineage and is_run_replaced(run, lineage, publication) else None
