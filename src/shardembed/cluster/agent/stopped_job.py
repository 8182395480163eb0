"""An agent that starts after `stop`. It is refused, but first takes the files of leaving hosts."""

import contextlib
import threading

from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata, JobState, list_agent_addresses
from shardembed.cluster.common.late_agents import may_have_same_settings
from shardembed.cluster.coordinator.port_probes import probe_ports
from shardembed.errors import JobStoppedError
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.telemetry.outcome import RESUME_ADVICE, Outcome, build_error_outcome

POLL_SECONDS = 2.0


class DeferredRefusal:
    def __init__(self, host: Host, metadata: JobMetadata) -> None:
        self._host = host
        self._metadata = metadata
        self._error = JobStoppedError(
            f"The job {host.settings.job_id!r} is stopped. {RESUME_ADVICE}"
        )
        self._is_pending = False

    def admit_agent(self, state: JobState, settings_hash: str = "") -> None:
        """Raise JobStoppedError, unless other agents still run and the stop has no outcome yet.

        A stop does not apply to an unchanged finished job, and only the input listing shows that.
        """
        outcome = state.outcome
        if (
            outcome
            and outcome.phase == "finished"
            and may_have_same_settings(outcome, settings_hash)
        ):
            self._is_pending = True
            return
        if outcome and state.revisions["outcome"] > state.revisions["stop"]:
            raise self._error
        with contextlib.suppress(MetadataUnavailableError):  # Then they may be running.
            disk_ids = {member.disk_id for member in self._metadata.list_members()}
            if disk_ids <= {self._host.member.disk_id} and not self._may_agent_run(state):
                raise self._error
        self._is_pending = True

    def _may_agent_run(self, state: JobState) -> bool:
        """A paused or cut-off leaving host has no lease. Only a closed port rules it out."""
        host, agents = self._host, self._metadata.list_recorded_agents()
        addresses = list_agent_addresses(agents, state).keys() - {host.member.address}
        addresses -= {agent.address for agent in agents if agent.disk_id == host.member.disk_id}
        results = probe_ports(sorted(addresses), host.timeouts.probe_seconds)
        return any(is_open is not False for is_open in results)

    def watch_request(self, client: HeartbeatClient, ended: threading.Event) -> None:
        """Return at `resume`. Raise JobStoppedError if no coordinator is left to end the job."""
        host = self._host
        while self._is_pending and not ended.wait(POLL_SECONDS):
            with contextlib.suppress(MetadataUnavailableError):
                self._is_pending = self._metadata.read_state().is_stop_requested
                seconds = host.clock.get_time() - client.contact_time
                if self._is_pending and seconds > host.timeouts.progress_seconds:
                    raise self._error

    def convert_outcome(self, outcome: Outcome) -> Outcome:
        """Return the refusal instead of the `outcome` of the stop."""
        if self._is_pending and outcome.is_job_ended and outcome.phase == "stopped":
            return build_error_outcome(self._error, is_job_ended=False)
        return outcome
