"""A commit in format 3, with slot maps, block16 rows, and both encodings of positions.

Release 0.5.0 ran `train job.toml --hosts 3 --state-dir state --set training.max_steps=4`.
Never regenerate the archive.
"""

import contextlib
import tarfile
from pathlib import Path

from shardembed.checkpoint.inspection import verify_commit
from shardembed.checkpoint.reader import open_commit
from tests.support.clusters import JobHarness

FINAL_DIGEST = "e95cc1a4767728e6"  # Of that release's `reference job.toml`.


def test_training_resumes_and_commits_both_formats(tmp_path):
    with tarfile.open(Path(__file__).with_name("chunks-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        summary = harness.start_train(3).get_summary()
        assert (summary["committed_step"], summary["model_digest"]) == (6, FINAL_DIGEST)
        assert harness.read_events("training_started")[-1]["step"] == 4
        with open_commit([str(harness.state_directory)]) as commit:
            assert {1, 2} < {segment.sequence for segment in commit.manifest.segments}
            assert not verify_commit(commit)["problems"]
