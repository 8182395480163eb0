"""The event log of one agent: JSON lines with `event` and `time` (Unix seconds).

| event | fields |
|---|---|
| agent_started, worker_started | pid |
| coordinator_elected | |
| coordinator_resigned | reason |
| phase_started | phase (coordinator only) |
| waiting | reason (coordinator only) |
| training_started | generation, step, host_count, host_index |
| step_committed | step, model_digest, sample_count, commit_bytes |
| training_paused | reason, step, is_fault |
| progress | step, sample_count, train_loss, samples_per_second, host_index, seconds per step |
| job_finished | summary |
| agent_stopped | exit_status, message |
"""

import logging
import time
from pathlib import Path

import msgspec

EVENT_FILE_NAME = "events.jsonl"

logger = logging.getLogger(__name__)


class EventLog:
    def __init__(self, directory: Path) -> None:
        self._path = directory / EVENT_FILE_NAME

    def append(self, event: str, **fields: object) -> None:
        """Append one line from any thread. A full disk loses the line but not the job."""
        line = msgspec.json.encode({"event": event, "time": time.time(), **fields})
        try:
            with self._path.open("ab", buffering=0) as file:
                file.write(line + b"\n")
        except OSError as error:
            logger.warning("Cannot append the event %s to %s: %s", event, self._path, error)
