"""Release 0.5.0 stored the statistics of a trained prefix as the baseline of the next night.

It has trained the first 300 rows of days 0 and 1 into `model`. On each day, only those 300 rows of
1,000 have a price, and their label rate is 0.8 instead of 0.2.
"""

import tarfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from shardembed.config.identity import describe_arithmetic
from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.errors import QualityGateError
from shardembed.export.lineage.run import ResumedCommit, resume_run
from shardembed.export.lineage.run_key import RunInputs
from shardembed.reference.trainer import run_reference
from tests.support.candidates import read_index


@pytest.fixture(autouse=True)
def extract_nights(tmp_path):
    with tarfile.open(Path(__file__).with_name("prefix-nights-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")


@pytest.mark.parametrize("end_reason", [None, "completed"])
def test_only_a_finished_run_keeps_the_baseline_that_judged_it(tmp_path, end_reason):
    index = read_index(tmp_path / "model")
    job = load_job(tmp_path / "job.toml", ["warm_start.path=model", "data.train=day_2.parquet"])
    listing = list_dataset(job, "train", hashes_content=True)
    inputs = RunInputs(job, describe_arithmetic(job), index.dense_layout, listing, listing, 3, None)
    commit = ResumedCommit(
        replace(index.provenance, end_reason=end_reason), None, 0, end_reason, False
    )
    baseline = resume_run(inputs, commit).input_statistics.labels[0].baseline
    assert (baseline and baseline.value) == (0.8 if end_reason else None)


def test_whole_input_is_not_compared_with_a_prefix(tmp_path):
    def run_night(day):
        overrides = ["warm_start.path=model", f"data.train=day_{day}.parquet"]
        return run_reference(load_job(tmp_path / "job.toml", overrides), tmp_path / "model")

    assert run_night(2)["committed_samples"] == 300
    rows = pq.read_table(path := tmp_path / "day_3.parquet").drop_columns("price")
    pq.write_table(rows.append_column("price", pa.nulls(1000, pa.float64())), path)
    with pytest.raises(QualityGateError, match="'price' fell from 30% to 0%"):
        run_night(3)
