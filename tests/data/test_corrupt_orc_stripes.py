"""The ORC library crashes if it cannot allocate a list, so these reads run in subprocesses."""

import resource
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.orc
import pytest

from shardembed.data.formats.orc_tail import FileTail, StripeFooter
from tests.support.jobs import write_job

ROW_COUNT = 512
DATA_KIND, LENGTH_KIND = 1, 2  # Of a stream.
# Version 2 of the run-length encoding: a fixed delta, 512 values, the first one 2**45, the delta 0.
HUGE_LENGTH_RUN = bytes([0xC1, 0xFF, *[0x80] * 6, 0x08, 0x00])
READ_WITH_SCAN = """
import sys
from shardembed.data.formats import orc
from shardembed.data.input_files.input_storage import create_handle

orc.select_scanned_columns = list
list(orc.OrcSource(create_handle(sys.argv[1])).read_rows([0, 1], 0, 512, False))
"""


def run_python(*arguments):
    return subprocess.run(
        [sys.executable, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=120,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CORE, (0, 0)),
    )


def write_stripe(path, first_column):
    """Return the file's bytes, its stripe's footer, and the slice of that footer."""
    items = [[7] * length for length in np.random.default_rng(0).integers(1, 9, ROW_COUNT)]
    pyarrow.orc.write_table(pa.table({"label": first_column, "item": items}), path)
    tail = FileTail.FromString(pyarrow.orc.ORCFile(path).reader.serialized_file_tail())
    (stripe,), content = tail.footer.stripes, bytearray(path.read_bytes())
    start = stripe.offset + stripe.index_length + stripe.data_length
    footer_slice = slice(start, start + stripe.footer_length)
    return content, StripeFooter.FromString(bytes(content[footer_slice])), footer_slice


def find_stream(footer, column, kind):
    return [(each.column, each.kind) for each in footer.streams].index((column, kind))


@pytest.mark.parametrize("field_name", ["length", "column"])
def test_scan_leaves_a_corrupt_stripe_footer_to_arrow(tmp_path, field_name):
    """The lists get the stream of the first column as their lengths."""
    content, footer, footer_slice = write_stripe(path := tmp_path / "a.orc", [2**45] * ROW_COUNT)
    stream = footer.streams[find_stream(footer, 1, DATA_KIND)]
    if field_name == "length":
        stream.length = 0
    else:
        stream.column, stream.kind = 2, LENGTH_KIND
    assert footer.ByteSize() == len(content[footer_slice])
    content[footer_slice] = footer.SerializeToString()
    path.write_bytes(content)
    with pytest.raises((OSError, pa.ArrowException)) as plain_error:
        pyarrow.orc.read_table(path)
    result = run_python("-c", READ_WITH_SCAN, path)
    assert result.returncode == 1
    assert str(plain_error.value) in result.stderr


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_corrupt_list_lengths_are_reported_with_their_file(tmp_path):
    content, footer, _ = write_stripe(path := tmp_path / "corrupt.orc", np.arange(ROW_COUNT) % 2)
    previous_streams = footer.streams[: find_stream(footer, 2, LENGTH_KIND)]
    start = len(b"ORC") + sum(each.length for each in previous_streams)
    content[start : start + len(HUGE_LENGTH_RUN)] = HUGE_LENGTH_RUN
    path.write_bytes(content)
    job_path = write_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": 10, "embedding_dim": 4}],
        dense_feature_count=0,
        eval_sample_count=0,
        data={"train": str(path)},
    )
    result = run_python("-m", "shardembed", "plan", job_path, "--hosts=1", "--workers-per-host=1")
    assert result.returncode == 2
    assert path.name in result.stderr
