"""Asks a generation's members which locations they find. See journal/design/location-ids.md."""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

from shardembed.cluster.common.host import Host
from shardembed.cluster.common.location_checks import LocationReport, LocationSetting, RunLocations
from shardembed.cluster.common.messages import Heartbeat
from shardembed.export_format.location import raise_unavailable
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


def select_location_id(reports: Sequence[LocationReport]) -> str | None:
    """Prefer a location with the job's files, then that of most hosts, then the first."""
    known = [each for each in reports if each.has_job_files] or reports
    counts = Counter(each.location_id for each in known if each.location_id)
    return max(counts, key=counts.__getitem__, default=None)


class LocationSurvey(NamedTuple):
    """A difference ends the generation. After `announce`, the next one avoids the wrong hosts."""

    host: Host
    addresses: Sequence[str]
    cancellation: Cancellation
    announce: Callable[[RunLocations], None]

    def collect_reports(self, setting: LocationSetting) -> list[LocationReport]:
        """The coordinator's is the first, so that the others find the ID that it has created."""
        host = self.host
        own = self.cancellation.get_result(start_thread("survey", host.report_location, setting))
        others = {address: setting for address in self.addresses if address != host.member.address}
        timeout = host.timeouts.host_seconds
        calls = host.control_rpc.start_calls("location", others, LocationReport, timeout)
        replies = self.cancellation.get_result(calls).values()
        return [own, *(each for each in replies if isinstance(each, LocationReport))]

    def check_coordinator(self) -> None:
        """A coordinator that lacks a mount of the first members must not create the run."""
        if url := self.host.settings.output:
            reports = self.collect_reports("--output")
            if (output_id := select_location_id(reports)) != reports[0].location_id:
                self.announce(RunLocations(output_id))
                raise_unavailable(f"--output {url} is not the location that most hosts find there")
        if self.host.job.warm_start:
            own, *others = self.collect_reports("warm_start.path")
            if not own.has_job_files and any(each.has_job_files for each in others):
                raise_unavailable("only other hosts find an export in warm_start.path")

    def identify_commit_location(self, heartbeats: Sequence[Heartbeat]) -> str | None:
        """Return the ID of `commit.url`. Only a new or disputed one needs more than heartbeats."""
        addresses = {self.host.member.address, *self.addresses}
        known_ids = {beat.member.address: beat.location.location_id for beat in heartbeats}
        location_ids = set(map(known_ids.get, addresses))
        if None not in location_ids and len(location_ids) == 1:
            return location_ids.pop()
        reports = self.collect_reports("commit.url")
        if len({each.location_id for each in reports} - {None}) > 1:
            # Members that created an ID at the same time now read the same one.
            location_id = select_location_id(self.collect_reports("commit.url"))
            self.announce(RunLocations(commit_location_id=location_id))
            raise_unavailable("commit.url is not the same location on all hosts")
        return select_location_id(reports)
