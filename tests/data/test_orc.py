import datetime

import numpy as np
import pyarrow as pa
import pyarrow.orc
import pyarrow.parquet as pq
import pytest

from shardembed.data.dense_vectors import load_expanded_job
from shardembed.data.listing import list_dataset
from shardembed.data.reading.extents import InputReader
from shardembed.errors import InvalidInputError
from shardembed.reference.trainer import run_reference
from tests.support.jobs import write_job_file
from tests.support.warehouse import read_row_numbers

ROW_COUNT = 20_000


@pytest.fixture
def create_job(tmp_path):
    numbers = range(ROW_COUNT)
    rows = pa.table(
        {
            "items": [None if row % 9 == 0 else [row % 50] * (row % 3) for row in numbers],
            "user": [{"city": [None, "Oslo", "Łódź"][row % 3], "row": row} for row in numbers],
            "vector": [[row / 7, -1.0] for row in numbers],
            "label": [row % 5 == 0 for row in numbers],
        }
    )
    (directory := tmp_path / "site=a").mkdir()
    pq.write_table(rows, directory / "rows.parquet")
    pyarrow.orc.write_table(rows, directory / "rows.orc", stripe_size=1024, compression="zstd")

    def create_job(name, **data):
        features = ["items", "user.city", "site"]
        document = {
            "data": {"train": f"site=a/{name}", "dense_features": ["user.row", "vector"], **data},
            "tables": [{"name": features, "num_embeddings": 97, "embedding_dim": 4, "hash": True}],
        }
        return load_expanded_job(write_job_file(tmp_path / "job.toml", document))

    return create_job


def test_digest_equals_that_of_parquet(create_job):
    summary, expected = (
        run_reference(create_job(f"rows.{each}"), None) for each in ("orc", "parquet")
    )
    assert summary["model_digest"] == expected["model_digest"]


def test_any_range_of_several_stripes_is_read(create_job):
    listing = list_dataset(job := create_job("rows.orc"), "train")
    assert sum(count for _, count in listing.files[0].extent_runs) > 1
    reader = InputReader.create_for_listing(job, listing)
    for start, stop in np.sort(np.random.default_rng(0).choice(ROW_COUNT, (10, 2), False)):
        batches = reader.read_batches(*listing.files, start, stop)
        assert [row for batch in batches for row in batch.dense[:, 0]] == list(range(start, stop))


def test_file_without_the_extension_needs_the_format(create_job, tmp_path):
    (tmp_path / "site=a/rows.orc").rename(tmp_path / "site=a/000000_0")
    with pytest.raises(InvalidInputError, match=r'is an ORC file.*data.format = "orc"'):
        list_dataset(create_job("000000_0"), "train")
    assert list_dataset(create_job("000000_0", format="orc"), "train").sample_count == ROW_COUNT


def test_truncated_file_is_named(create_job, tmp_path):
    path = tmp_path / "site=a/rows.orc"
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(InvalidInputError, match=r"Cannot read .*rows\.orc"):
        list_dataset(create_job("rows.orc"), "train")


def test_unused_timestamps_are_not_decoded(load_table_job, tmp_path):
    time = datetime.datetime(9999, 12, 31)
    row = {"time": time, "user": {"time": time, "id": 3}, "events": [{"time": time, "item": 4}]}
    pyarrow.orc.write_table(pa.Table.from_pylist([row | {"label": 1}]), tmp_path / "rows.orc")
    job = load_table_job("rows.orc", ["events.item"], dense_features=["user.id"])
    assert read_row_numbers(job) == [3]
