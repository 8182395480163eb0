"""An eager model of release 0.5.0 reads files that its record lacks, and still loads and resumes.

The archive has the result of `reference job.toml --output model`, for a model with all reads of
`tests/models/test_indirect_inputs.py`. Never regenerate it.
"""

import tarfile
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed import load_model
from shardembed.cluster.common.resume import check_recorded_constants, check_same_definition
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.export_format.directory import ExportDirectory
from tests.support.model_changes import describe_host


def test_inputs_that_the_release_did_not_detect_are_not_new(tmp_path):
    with tarfile.open(Path(__file__).with_name("indirect-inputs-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    samples, index = (
        pq.read_table(tmp_path / "eval"),
        ExportDirectory(tmp_path / "model").read_index(),
    )
    scores = load_model(tmp_path / "model", code_directory=tmp_path).predict(samples)
    losses = -np.log(np.where(samples["label"].to_numpy(), scores, 1 - scores))
    assert losses.mean() == pytest.approx(index.summary["eval_log_loss"], rel=1e-5)

    job, pool = load_job(tmp_path / "job.toml"), mock.Mock()
    pool.describe_model().layout = layout = describe_host(job)[0]
    check_same_definition(index.dense_layout, layout)
    check_recorded_constants(index, job, pool)  # It reads only the layout of a manifest.

    (tmp_path / "cap.cache").write_text("2e12")
    with pytest.raises(InvalidJobError, match=r"cap\.cache"):
        load_model(tmp_path / "model", code_directory=tmp_path).predict(samples)
