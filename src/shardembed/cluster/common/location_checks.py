"""Whether a host finds the same locations as the run. See journal/design/location-ids.md."""

import contextlib
from typing import Literal

from msgspec import Struct

from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.shared_location import create_store_id, has_head
from shardembed.config.job import Job
from shardembed.export.lineage.publication_decision import check_warm_start_location
from shardembed.export.publishing.history import read_output_state
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import INDEX_FILE_NAME
from shardembed.export_format.location import check_output_location, create_location_id
from shardembed.export_format.provenance import Provenance

LocationSetting = Literal["--output", "commit.url", "warm_start.path"]


class RunLocations(Struct, frozen=True, omit_defaults=True):
    """What a host must find before it can publish the run's model."""

    output_id: str | None = None
    warm_start_digest: str | None = None  # Set if a rollback in `warm_start.path` would count.
    commit_location_id: str | None = None  # Only until the run record has it.


class LocationReport(Struct, frozen=True):
    location_id: str | None = None
    has_job_files: bool = False  # A head of this job, or the index of its warm start.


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


def report_location(
    setting: LocationSetting, job: Job, output_url: str | None, checkpointer: HostCheckpointer
) -> LocationReport:
    """Each bare mount point gets an ID of its own, so hosts without the mount form no group."""
    with contextlib.suppress(OSError):  # The other hosts decide.
        if setting == "--output" and output_url:
            return LocationReport(create_location_id(ExportDirectory(output_url)))
        if setting == "commit.url" and (store := checkpointer.locations.shared_store):
            location_id = create_store_id(store)
            return LocationReport(location_id, has_head(store.list_files(), checkpointer.job_tag))
        if setting == "warm_start.path" and job.warm_start:
            has_index = ExportDirectory(job.warm_start.path).has_file(INDEX_FILE_NAME)
            return LocationReport(has_job_files=has_index)
    return LocationReport()
