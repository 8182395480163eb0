"""The standard error of the package's own processes."""

import contextlib
import io
import os
import sys
from typing import Any

from shardembed.config.redaction import redact_text

STANDARD_ERROR_DESCRIPTOR = 2


class ErrorFile(io.FileIO):
    """Omits the credentials of URLs, and discards what a full disk or a closed pipe refuses."""

    def write(self, content: Any) -> int:
        text = redact_text(bytes(content).decode(errors="surrogateescape"))
        remaining = text.encode(errors="surrogateescape")
        with contextlib.suppress(OSError):
            while remaining:
                remaining = remaining[os.write(self.fileno(), remaining) :]
        return len(content)


def install_error_stream() -> None:
    """Send progress lines, log records and tracebacks through an `ErrorFile`."""
    if sys.stderr:  # None if the process was started without that descriptor.
        file = ErrorFile(STANDARD_ERROR_DESCRIPTOR, "w", closefd=False)
        sys.stderr = io.TextIOWrapper(
            file, sys.stderr.encoding, sys.stderr.errors, line_buffering=True
        )
