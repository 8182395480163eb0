"""Progress of a host's work on commit files, for heartbeats and telemetry."""

import threading


class ActivityCounter:
    def __init__(self) -> None:
        self.block_count = 0  # Rises with each block that is read, written or served.
        self.sent_bytes = 0  # Of commit files, to other hosts.
        self._lock = threading.Lock()

    def count_block(self, sent_bytes: int = 0) -> None:
        with self._lock:
            self.block_count += 1
            self.sent_bytes += sent_bytes
