"""A job of release 0.2.0 keeps the lexicographic order of its files `day_0` to `day_11`.

The archive has the results of that release for
`train job.toml --hosts 1 --state-dir state --output model --set training.max_steps=3`.
Never regenerate it.
"""

import contextlib
import tarfile
from pathlib import Path

import pytest

from shardembed.export_format.directory import ExportDirectory
from tests.support.clusters import JobHarness

# The results of that release's `reference` command.
FINAL_DIGEST = "c18fda13d68a5571"
FINAL_AUC = 0.7357142857142858


def test_commit_and_export_keep_their_file_order(tmp_path):
    with tarfile.open(Path(__file__).with_name("numbered-files-0.2.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    export_directory = ExportDirectory(str(tmp_path / "model"))
    assert export_directory.read_index().progress.file_order == "lexicographic"
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        harness.start_train(2, "--set", "training.max_steps=5").wait_for_exit()
        summary = harness.start_train(1).get_summary()
        assert harness.read_events("training_started")[0]["step"] == 3
    assert summary["model_digest"] == FINAL_DIGEST
    assert summary["eval_auc"] == pytest.approx(FINAL_AUC)
    assert export_directory.read_index().progress.file_order == "lexicographic"
