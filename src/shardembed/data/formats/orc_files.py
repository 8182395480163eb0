"""Opens files for Arrow's ORC reader, which reduces the error of a read to its text."""

import contextlib
import io
from collections.abc import Iterator

import pyarrow as pa

from shardembed.data.input_files.handles import InputHandle


class ErrorRecordingFile(io.RawIOBase):
    """Reads as `file`. After a read has failed, all later ones raise its `error`."""

    def __init__(self, file: pa.NativeFile) -> None:
        self._file = file
        self.error: Exception | None = None

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        return int(self._file.seek(offset, whence))

    def read(self, size: int = -1) -> pa.Buffer:
        if self.error:
            raise self.error
        try:
            return self._file.read_buffer(size)
        except Exception as error:
            self.error = error
            raise


@contextlib.contextmanager
def open_orc_file(handle: InputHandle) -> Iterator[pa.NativeFile]:
    """Replace an exception that follows a failed read with that read's, which may be an outage."""
    with handle.open_file() as file:
        recorder = ErrorRecordingFile(file)
        try:
            yield pa.PythonFile(recorder, "r")
        except Exception:
            if recorder.error:
                raise recorder.error from None
            raise
