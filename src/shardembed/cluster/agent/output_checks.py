"""Whether this host can use the output, and finds the same directory there as the coordinator."""

import contextlib
import os
from collections.abc import Iterator

from shardembed.export.publishing.attempts import has_attempt
from shardembed.export.publishing.writer import create_attempt_id, translate_write_errors
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_file_name
from shardembed.export_format.index import ExportError, OutputFullError
from shardembed.export_format.location import check_output_location

OTHER_DIRECTORY_MESSAGE = "it is another directory than on the coordinator, as without its mount"


class OutputChecks:
    """`failed_generation` is the latest generation whose export has failed, or 0."""

    def __init__(self, url: str, probe_bytes: int) -> None:
        self._url, self._probe_bytes = url, probe_bytes
        self.failed_generation = self._probed_generation = 0
        self._needs_write = False
        self.location_id: str | None = None

    def check_access(self) -> None:
        """Readers list the output, so it gets a file only after a failure, until one is written."""
        directory = ExportDirectory(self._url)
        directory.filesystem.get_file_info(directory.path)
        if directory.is_local and not os.access(directory.path, os.W_OK):
            raise OSError(f"{directory.path} is missing or read-only")
        if self.failed_generation and self.location_id:  # Training does not need the output.
            check_output_location(self._url, self.location_id)
        if (number := self.failed_generation) not in (0, self._probed_generation):
            self._probed_generation, self._needs_write = number, True
        if self._needs_write:
            name = get_file_name(create_attempt_id(), "probe.pending")
            try:
                directory.write_file(name, bytes(self._probe_bytes))
            finally:
                with contextlib.suppress(OSError):  # The next export deletes it too.
                    directory.delete(name)
            self._needs_write = False

    def check_location(self) -> None:
        if not has_attempt(ExportDirectory(self._url), self.failed_generation):
            raise FileNotFoundError(OTHER_DIRECTORY_MESSAGE)


@contextlib.contextmanager
def attribute_full_output(url: str, generation_number: int) -> Iterator[None]:
    """Distinguish a full output from a full disk below this host's mount point."""
    try:
        yield
    except OutputFullError as error:
        with translate_write_errors(url):
            is_shared = has_attempt(ExportDirectory(url), generation_number)
        if is_shared:
            raise
        raise ExportError(f"{error}; on this host, {OTHER_DIRECTORY_MESSAGE}") from None
