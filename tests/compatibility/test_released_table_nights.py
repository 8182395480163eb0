"""The nights after a first model of release 0.5.0.

`reference job.toml --output model` has trained on the whole Delta table, which has only day 1. Four
fifths of its prices are null, and a transform gives them a default.
"""

import tarfile
from pathlib import Path

import deltalake
import numpy as np
import pyarrow as pa
import pytest

from shardembed.data.dense_vectors import load_expanded_job
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.reference.trainer import run_reference


def test_new_days_are_published_and_trained_rows_are_refused(tmp_path):
    with tarfile.open(Path(__file__).with_name("table-nights-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")

    def append_day(day, has_prices=True):
        rng, is_null = np.random.default_rng(day), (np.arange(1000) % 5 > 0) | (not has_prices)
        columns = {"day": np.full(1000, day), "item": rng.integers(0, 40, 1000)}
        columns["price"] = pa.array(rng.uniform(0, 6, 1000), mask=is_null)
        rows = pa.table(columns | {"label": rng.integers(0, 2, 1000)})
        deltalake.write_deltalake(tmp_path / "table", rows, mode="append")
        deltalake.DeltaTable(tmp_path / "table").optimize.compact()

    def run_night(day):
        overrides = ["warm_start.path=model", f"data.train.filter=day = {day}"]
        return run_reference(
            load_expanded_job(tmp_path / "job.toml", overrides), tmp_path / "model"
        )

    for day in 2, 3:
        append_day(day)
        assert run_night(day)["committed_samples"] == 1000
        with pytest.raises(InvalidJobError, match="trained on twice"):
            run_night(1)
    append_day(4, has_prices=False)
    with pytest.raises(QualityGateError, match="'price' fell from 20% to 0%"):
        run_night(4)
