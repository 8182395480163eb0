"""Arrow's ORC reader reports a failed read only as text."""

import errno
import io
import itertools
import os

import pyarrow as pa
import pyarrow.orc
import pytest

from shardembed.data.formats import orc
from shardembed.data.input_files.files import InputUnavailableError, translate_read_errors
from shardembed.data.input_files.handles import InputHandle
from shardembed.errors import InvalidInputError

TABLE = pa.table({"label": range(600), "item": [[row] * (row % 7) for row in range(600)]})


class FailingFile(io.FileIO):
    def __init__(self, path, check_read):
        super().__init__(path)
        self._check_read = check_read

    def read(self, size=-1):
        self._check_read()
        return super().read(size)


def read_table(path, error=None, failed_index=None):
    """Return the rows and the number of reads. The read with `failed_index` raises `error`."""
    handle, indices = InputHandle(str(path), lambda: None), itertools.count()

    def check_read():
        if next(indices) == failed_index:
            raise error

    handle.open_file = lambda: pa.PythonFile(FailingFile(path, check_read), "r")
    with translate_read_errors(str(path)):
        parts = list(orc.OrcSource(handle).read_rows([0, 1], 0, len(TABLE), False))
    return pa.Table.from_batches([part[0] for part in parts]), next(indices)


@pytest.mark.parametrize("scans_lists", [False, True])
@pytest.mark.parametrize(
    ("error", "expected_type"),
    [
        (InputUnavailableError("HTTP 503"), InputUnavailableError),
        (OSError(errno.EIO, os.strerror(errno.EIO)), InputUnavailableError),
        (OSError(errno.ESTALE, os.strerror(errno.ESTALE)), InputUnavailableError),
        (OSError(errno.EACCES, os.strerror(errno.EACCES)), InvalidInputError),
    ],
)
def test_each_failed_read_keeps_its_class(tmp_path, monkeypatch, scans_lists, error, expected_type):
    path = tmp_path / "rows.orc"
    pyarrow.orc.write_table(TABLE, path, stripe_size=1024, batch_size=200)
    if scans_lists:
        monkeypatch.setattr(orc, "select_scanned_columns", list)
    table, read_count = read_table(path)
    assert table.to_pydict() == TABLE.to_pydict() and read_count > 3
    for index in range(read_count):
        with pytest.raises(expected_type) as raised:
            read_table(path, error, index)
        assert error.args[-1] in str(raised.value) and "Traceback" not in str(raised.value)
