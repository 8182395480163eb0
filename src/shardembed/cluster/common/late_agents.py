"""What agents that start after the end of a run make of its stored outcome.

They may have been restarted by a supervisor, or be the first hosts of a new run. Until that run
trains, it must not turn a finished or failed job into a stopped one.
"""

import secrets

from msgspec.structs import replace

from shardembed.cluster.common.identity import hash_value
from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.redaction import redact_text
from shardembed.config.run_record import RunIdentity
from shardembed.errors import RESUMABLE_EXIT_STATUS
from shardembed.export.lineage.publication_decision import (
    find_exported_result,
    find_finished_conflict,
)
from shardembed.export.publishing.history import OutputState, read_output_state
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.inspection import has_model
from shardembed.telemetry.outcome import Outcome

RETRY_NOTE = "\nThat is how the previous run ended. No new one has trained: "


def hash_settings(job: Job, output: str | None) -> str:
    """Hash what decides how a run ends, and is known without workers or a listing."""
    data_settings = (job.data.max_invalid_rows, job.data.allow_repeated_files)
    settings = (job.training, job.export, job.model.raw_outputs, data_settings)
    return hash_value((describe_arithmetic(job), settings, redact_text(output or "")))


def is_same_job(outcome: Outcome, settings_hash: str, completed_fingerprint: str | None) -> bool:
    """`completed_fingerprint` is None on an agent without workers."""
    has_same_settings = outcome.settings_hash == settings_hash
    if completed_fingerprint is None:
        return has_same_settings
    # With another deadline, a job that ended at its deadline has steps left.
    is_deadline = outcome.summary is not None and outcome.summary.stop_reason == "deadline"
    is_completed = outcome.completed_fingerprint == completed_fingerprint
    return is_completed and (has_same_settings or not is_deadline)


def find_released_identity(state: OutputState, model_digest: str | None) -> RunIdentity:
    """Before release 0.5.1, an outcome had only the digest."""
    log = [each for each in state.publication.publication_log if each.model_digest == model_digest]
    result_keys = tuple(each.result_key for each in log if each.result_key)
    return RunIdentity(result_keys, tuple(each.run_key for each in log if each.run_key))


def find_final_outcome(outcome: Outcome, output: str | None) -> Outcome | None:
    """Return the `outcome` of an unchanged job, if the job has nothing left to publish."""
    if not outcome.completed_fingerprint:
        return None
    digest = outcome.summary.model_digest if outcome.summary else None
    if output is None:
        return outcome
    if outcome.exit_status:
        identity = outcome.run_identity
        result = identity and find_exported_result(identity, digest, output)
        return replace(outcome, exit_status=0, message=result.message) if result else outcome
    state = read_output_state(ExportDirectory(output))
    run = outcome.run_identity or find_released_identity(state, digest)
    if decision := find_finished_conflict(run, output, state):
        return replace(outcome, exit_status=decision.exit_status, message=decision.message)
    return replace(outcome, message="") if has_model(output, digest) else None


def is_failure_unresolved(
    previous: Outcome | None, settings_hash: str, fingerprints: tuple[str, ...] | None
) -> bool:
    """Return whether a run with the same settings has failed, or has had its model withheld.

    `settings_hash` lacks the input and the model code. `fingerprints` show their correction.
    """
    if previous is None or previous.phase == "stopped" or not previous.applies_to(fingerprints):
        return False
    return previous.exit_status != 0 and previous.settings_hash == settings_hash


def recall_failure(
    outcome: Outcome,
    previous: Outcome | None,
    settings_hash: str,
    fingerprints: tuple[str, ...] | None,
) -> Outcome:
    """Return the outcome of a run that has not trained. A timeout keeps the job's failure."""
    is_timeout = outcome.exit_status == RESUMABLE_EXIT_STATUS and outcome.summary is None
    if not (
        previous and is_timeout and is_failure_unresolved(previous, settings_hash, fingerprints)
    ):
        return outcome
    return replace(
        previous,
        message=previous.message.partition(RETRY_NOTE)[0] + RETRY_NOTE + outcome.message,
        is_job_ended=outcome.is_job_ended,
        nonce=secrets.token_hex(8),
    )


def may_have_same_settings(outcome: Outcome, settings_hash: str) -> bool:
    """Releases up to 0.4.0 store no `settings_hash`."""
    return outcome.settings_hash in ("", settings_hash)


def keeps_stored_outcome(
    outcome: Outcome,
    stored: Outcome | None,
    settings_hash: str,
    has_ready_agent: bool,
    fingerprints: tuple[str, ...] | None = (),
) -> bool:
    """Return whether `stored` describes the job better. An agent is ready if it found work."""
    if stored is None or stored.phase == "stopped" or outcome.phase != "stopped":
        return False
    if not may_have_same_settings(stored, settings_hash):
        return False
    return not has_ready_agent or is_failure_unresolved(stored, settings_hash, fingerprints)
