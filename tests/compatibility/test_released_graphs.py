"""A job of release 0.5.0 resumes, although its model now has another scoring graph.

The archive has that release's state for
`train job.toml --hosts 1 --workers-per-host 1 --state-dir state`. The model keeps the text of a
size before a branch on the sample count, and assigns to a view's `.data`. Never regenerate it.
"""

import contextlib
import tarfile
from pathlib import Path

from tests.support.clusters import JobHarness

FINAL_DIGEST = "2b9f7c22021fe1c0"  # Of that release's `reference` command, for two epochs.


def test_commit_resumes_unless_a_constant_has_changed(tmp_path):
    with tarfile.open(Path(__file__).with_name("graph-rules-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        (tmp_path / "scale.txt").write_text("2.0")
        command = harness.start_train(1, "--set=training.epochs=2")
        command.wait_for_exit(2)
        assert "in the traced graph" in command.stderr
        (tmp_path / "scale.txt").write_text("1.0")
        summary = harness.start_train(1, "--set=training.epochs=2").get_summary()
        assert harness.read_events("training_started")[-1]["step"] == 1
        assert summary["model_digest"] == FINAL_DIGEST
