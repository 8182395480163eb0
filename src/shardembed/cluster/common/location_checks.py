"""Whether a host finds the same output and warm start as the run. See journal/location-ids.md."""

import contextlib
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from shardembed.config.job import Job
from shardembed.export.directory import ExportDirectory
from shardembed.export.history import read_output_state
from shardembed.export.index import INDEX_FILE_NAME
from shardembed.export.lineage.publication_decision import check_warm_start_location
from shardembed.export.location import check_output_location, create_location_id
from shardembed.export.provenance import Provenance


class RunLocations(Struct, frozen=True, omit_defaults=True):
    """What a host must find before it can publish the run's model."""

    output_id: str | None = None
    warm_start_digest: str | None = None  # Set if a rollback in `warm_start.path` would count.


class LocationSurvey(Struct, frozen=True):
    """What one of a run's first members finds. An unreachable location counts as absent."""

    output_id: str | None
    has_warm_start: bool


def get_run_locations(job: Job, provenance: Provenance) -> RunLocations:
    digest = None
    if job.warm_start and job.warm_start.check_rollback and not provenance.has_oldest_warm_start:
        digest = next((ancestor.model_digest for ancestor in provenance.ancestors), None)
    return RunLocations(provenance.output.location_id if provenance.output else None, digest)


def check_run_locations(job: Job, output_url: str | None, locations: RunLocations) -> None:
    if output_url and locations.output_id:
        check_output_location(output_url, locations.output_id)
    if job.warm_start and locations.warm_start_digest:
        state = read_output_state(ExportDirectory(url := job.warm_start.path))
        check_warm_start_location(url, state, locations.warm_start_digest)


def survey_locations(job: Job, output_url: str | None) -> LocationSurvey:
    """Each bare mount point gets an ID of its own, so hosts without the mount form no group."""
    output_id, has_warm_start = None, False
    with contextlib.suppress(OSError):
        output_id = create_location_id(ExportDirectory(output_url)) if output_url else None
    with contextlib.suppress(OSError):
        if job.warm_start:
            has_warm_start = ExportDirectory(job.warm_start.path).has_file(INDEX_FILE_NAME)
    return LocationSurvey(output_id, has_warm_start)


def select_common_id(location_ids: Sequence[str | None]) -> str | None:
    """Return the ID that most hosts read. A tie goes to the earlier one."""
    counts = Counter(filter(None, location_ids))
    return max(counts, key=counts.__getitem__, default=None)
