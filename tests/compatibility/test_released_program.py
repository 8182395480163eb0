"""A compiled job of release 0.5.0 resumes, although its model now has other hashes and no program.

The archive has that release's result for
`train job.toml --hosts 1 --workers-per-host 1 --state-dir state --output model`. The model writes
to a constant from `weights.json`, and has a hook that never clips. Never regenerate the archive.
"""

import contextlib
import tarfile
from pathlib import Path

from shardembed.config.loader import load_job
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.model_identity import has_same_definition
from tests.support.clusters import JobHarness
from tests.support.model_changes import describe_host


def test_commit_resumes_and_then_covers_the_written_constant(tmp_path):
    with tarfile.open(Path(__file__).with_name("compiled-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    job, index = (
        load_job(tmp_path / "job.toml"),
        ExportDirectory(str(tmp_path / "model")).read_index(),
    )
    assert has_same_definition(job, describe_host(job)[0], index)
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        options = ("--set=model.execution=auto", "--set=training.epochs=2")
        assert harness.start_train(1, *options).get_summary()["committed_step"] == 2
        assert harness.read_events("training_started")[-1]["step"] == 1
        (tmp_path / "weights.json").write_text("[1.0, 0.25]")
        command = harness.start_train(1, options[0], "--set=training.epochs=3")
        command.wait_for_exit(2)
        assert "constant tensor in the traced graph" in command.stderr
