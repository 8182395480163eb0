"""The event log of one agent. docs/operations.md lists the events and their fields."""

import logging
import time
from pathlib import Path

from shardembed.config.redaction import encode_redacted_json

EVENT_FILE_NAME = "events.jsonl"

logger = logging.getLogger(__name__)


class EventLog:
    def __init__(self, directory: Path) -> None:
        self._path = directory / EVENT_FILE_NAME

    def append(self, event: str, **fields: object) -> None:
        """Append one line from any thread. A full disk loses the line but not the job."""
        line = encode_redacted_json({"event": event, "time": time.time(), **fields})
        try:
            with self._path.open("ab", buffering=0) as file:
                file.write(line + b"\n")
        except OSError as error:
            logger.warning("Cannot append the event %s to %s: %s", event, self._path, error)
