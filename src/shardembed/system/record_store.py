"""Partitioned records, of which a bounded number is in memory and the rest in a file."""

import os
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from shardembed.errors import RecoverableError

Records = NDArray[Any]


class RecordStore:
    """The file has no name, so it is deleted with this object or its process."""

    def __init__(
        self,
        dtype: np.dtype,
        assign_partitions: Callable[[Records], NDArray[np.integer]],
        max_buffered_count: int,
        directory: str | None,
    ) -> None:
        self._dtype, self._assign_partitions = dtype, assign_partitions
        self._max_buffered_count, self._directory = max_buffered_count, directory
        self._buffered: list[Records] = []
        self._buffered_count = self.record_count = 0
        self._file: IO[bytes] | None = None
        # By partition, the first record and the record count of each part in the file.
        self._parts: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)

    def __del__(self) -> None:
        if self._file:
            self._file.close()

    def add_records(self, records: Records) -> None:
        self._buffered.append(records)
        self._buffered_count += len(records)
        self.record_count += len(records)
        if self._buffered_count > self._max_buffered_count:
            self._write_buffered()

    def list_partitions(self) -> list[int]:
        self._write_buffered()
        return list(self._parts)

    def count_records(self, partition: int) -> int:
        self._write_buffered()
        return sum(count for _, count in self._parts[partition])

    def iterate_parts(self, partition: int) -> Iterator[Records]:
        """Yield the records of `partition` in the order of their addition."""
        if self._file is None:
            records = self.concatenate_buffered()
            yield records[self._assign_partitions(records) == partition]
            return
        self._write_buffered()
        size = self._dtype.itemsize
        for start, count in self._parts[partition]:
            content = os.pread(self._file.fileno(), count * size, start * size)
            yield np.frombuffer(content, self._dtype)

    def read_partition(self, partition: int) -> Records:
        return np.concatenate([np.zeros(0, self._dtype), *self.iterate_parts(partition)])

    def concatenate_buffered(self) -> Records:
        """These are all records while there are at most `max_buffered_count`."""
        self._buffered = [np.concatenate([np.zeros(0, self._dtype), *self._buffered])]
        return self._buffered[0]

    def _write_buffered(self) -> None:
        if not self._buffered_count:
            return
        records = self.concatenate_buffered()
        partitions = self._assign_partitions(records)
        start = self.record_count - len(records)
        for partition, count in np.transpose(np.unique(partitions, return_counts=True)).tolist():
            self._parts[partition].append((start, count))
            start += count
        content = records.take(partitions.argsort(kind="stable")).view(np.uint8).data
        self._buffered, self._buffered_count = [], 0
        try:
            if self._file is None:
                self._file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
            while content:
                content = content[self._file.write(content) :]
        except OSError as error:
            raise RecoverableError(
                f"Cannot write a temporary file in {self._directory or tempfile.gettempdir()}: "
                f"{error.strerror}. Free space there{'' if self._directory else ', or set TMPDIR'}."
            ) from error
