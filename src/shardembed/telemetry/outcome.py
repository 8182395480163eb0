"""How a run of a job ended."""

import math
import secrets

import msgspec
from msgspec import Struct, field
from msgspec.structs import force_setattr, replace

from shardembed.config.redaction import redact_text
from shardembed.config.run_record import RunIdentity
from shardembed.errors import (
    RESUMABLE_EXIT_STATUS,
    InvalidInputError,
    InvalidJobError,
    JobStoppedError,
    QualityGateError,
    RecoverableError,
    ShardembedError,
)
from shardembed.outages import get_exit_status
from shardembed.telemetry.status import Phase
from shardembed.telemetry.summary import Summary

RESUME_ADVICE = "To continue, run `shardembed resume` and start the agents again."
# etcd refuses requests above 1.5 MiB by default, and every heartbeat's reply carries the outcome.
MAX_OUTCOME_BYTES = 256 << 10
MAX_TEXT_LENGTH = 4000
MAX_SHORTENED_ITEM_COUNT = 10


class Outcome(Struct, frozen=True, kw_only=True):
    exit_status: int
    message: str = ""
    # None after an error.
    summary: Summary | None = None
    # False if only this agent ends and the job continues.
    is_job_ended: bool = True
    # For a completed job, a hash of the job and the output location.
    completed_fingerprint: str = ""
    settings_hash: str = ""  # See `cluster.common.late_agents`.
    run_identity: RunIdentity | None = None  # Of a run that has ended. None before release 0.5.1.
    is_input_error: bool = False  # Exit status 2 has two error types.
    # If any, the job with these fingerprints could not start. Agents with none of them continue.
    refused_fingerprints: tuple[str, ...] = ()
    nonce: str = field(default_factory=lambda: secrets.token_hex(8))

    def __post_init__(self) -> None:
        force_setattr(self, "message", redact_text(self.message))

    def add_reserve_usage(self, used_seconds: float, reserve_seconds: float) -> "Outcome":
        """Report the part of `training.deadline_reserve_seconds` that the finished job needed."""
        assert self.summary
        is_late, message = used_seconds > reserve_seconds, self.message
        if is_late:
            message += (
                f" The job ended {used_seconds - reserve_seconds:.1f} s after training.deadline. "
                f"It needed `deadline_reserve_seconds = {math.ceil(used_seconds)}` in [training]."
            )
        summary = replace(self.summary, deadline_reserve_used_seconds=used_seconds, is_late=is_late)
        return replace(self, summary=summary, message=message.lstrip())

    @property
    def has_finished_training(self) -> bool:
        return self.exit_status in (0, QualityGateError.exit_status)

    @property
    def phase(self) -> Phase:
        if self.exit_status in (JobStoppedError.exit_status, RecoverableError.exit_status):
            return "stopped"
        return "failed" if self.exit_status else "finished"

    def applies_to(self, fingerprints: tuple[str, ...] | None) -> bool:
        """`fingerprints` are an agent's, with and without its `[warm_start]`.

        They are None while it starts. An agent without workers has none: it only serves files.
        """
        refused = set(self.refused_fingerprints)
        return not refused or not refused.isdisjoint(fingerprints or ())

    def limit_size(self) -> "Outcome":
        """Shorten all that grows with the job, if the outcome exceeds `MAX_OUTCOME_BYTES`."""
        if len(encoded := msgspec.json.encode(self)) <= MAX_OUTCOME_BYTES:
            return self
        document = msgspec.json.decode(encoded)
        document["message"] = self.message[:MAX_TEXT_LENGTH]
        for key, value in (document["summary"] or {}).items():
            if key == "input_statistics":
                value |= {
                    name: value[name][:MAX_SHORTENED_ITEM_COUNT] for name in ("labels", "features")
                }
            elif isinstance(value, list):
                lines = value[:MAX_SHORTENED_ITEM_COUNT]
                document["summary"][key] = [line[:MAX_TEXT_LENGTH] for line in lines]
            elif isinstance(value, dict):
                document["summary"][key] = dict(list(value.items())[:MAX_SHORTENED_ITEM_COUNT])
        return msgspec.convert(document, Outcome)

    def get_summary(self, wall_seconds: float) -> Summary:
        """Return the summary, or raise the error that ended the run."""
        if self.summary is None:
            error_types = {
                2: InvalidInputError if self.is_input_error else InvalidJobError,
                4: JobStoppedError,
                RESUMABLE_EXIT_STATUS: RecoverableError,
            }
            raise error_types.get(self.exit_status, ShardembedError)(self.message)
        is_withheld = self.exit_status == QualityGateError.exit_status or msgspec.UNSET
        return replace(self.summary, is_withheld=is_withheld, wall_seconds=round(wall_seconds, 3))


def describe_error(error: BaseException) -> str:
    prefix = "" if isinstance(error, ShardembedError) else f"{type(error).__name__}: "
    return redact_text(f"{prefix}{error}")


def build_error_outcome(error: BaseException, is_job_ended: bool = True) -> Outcome:
    return Outcome(
        exit_status=get_exit_status(error),
        message=describe_error(error),
        is_job_ended=is_job_ended,
        is_input_error=isinstance(error, InvalidInputError),
    )
