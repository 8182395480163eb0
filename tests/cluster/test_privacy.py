import stat

import pytest

from shardembed.cluster.agent.state_directory import lock_directory
from tests.support.jobs import REPEAT_OPTIONS

MODEL_SOURCE = """
import torch

class Model(torch.nn.Linear):
    def __init__(self, spec, url):
        assert "@" in url
        super().__init__(spec.padded_width, 1)

    def forward(self, dense, embeddings):
        return super().forward(embeddings.get_padded())
"""


@pytest.mark.parametrize(("mode", "expected"), [(None, 0o700), (0o2775, 0o2770), (0o1777, 0o1777)])
def test_other_users_cannot_enter_the_state_directory(tmp_path, mode, expected):
    directory = tmp_path / "state"
    if mode:
        directory.mkdir()
        directory.chmod(mode)
    with lock_directory(directory):
        assert stat.S_IMODE(directory.stat().st_mode) == expected


def test_commits_are_private_and_no_file_has_the_secret_of_a_url(harness, tmp_path):
    url = f"file://{tmp_path}/shared?token=test-secret"
    harness.write_job(4)
    harness.faults.add_rule("disk", "commit.create", "fill_disk", path="-head")
    harness.start_train(1, f"--set=commit.url={url}").wait_for_exit()
    command = harness.start_train(1, "--set=data.eval=unknown://user:test-secret@host/eval")
    assert "unknown://host" in command.wait_for_exit(2).stderr
    assert "unknown://host" in harness.read_events("agent_stopped")[-1]["message"]
    assert {path.stat().st_mode & 0o007 for path in (tmp_path / "shared").iterdir()} == {0}
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert [path for path in files if b"test-secret" in path.read_bytes()] == []


def test_no_file_or_stream_has_the_secret_of_a_warm_start_or_an_output(harness, tmp_path):
    url = f"file://{harness.output_directory}?sv=1&sig=test-secret"
    harness.write_job(4)
    harness.start_command("reference", harness.job_path, "--output", url).wait_for_exit()
    options = (f"--set=warm_start.path={url}", "--set=seed=2", *REPEAT_OPTIONS)
    assert (
        "Warm start from"
        in harness.start_command("validate", harness.job_path, *options).wait_for_exit().stdout
    )
    options += ("--output", url, "--set=export.max_log_loss_increase=off")
    assert harness.start_train(1, *options).get_summary()["warm_start_report"]
    # These name the output in their messages.
    harness.start_command("rollback", url).wait_for_exit()
    harness.start_train(1, *options).wait_for_exit(3)
    harness.start_command("reference", harness.job_path, *options).wait_for_exit(2)
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert [path for path in files if b"test-secret" in path.read_bytes()] == []


def test_job_resumes_without_storing_the_credentials_in_model_kwargs(harness, tmp_path):
    harness.write_job(4)
    (harness.job_path.parent / "url_model.py").write_text(MODEL_SOURCE)
    model = 'model={factory="url_model:Model", kwargs={url="https://user:%s@host/%s"}}'
    options = ("--set", model % ("test-secret", "a"), "--set=training.max_steps=2")
    harness.start_train(1, *options).wait_for_exit()
    command = harness.start_train(1, "--set", model % ("test-secret", "b"))
    assert "model.kwargs is" in command.wait_for_exit(2).stderr
    harness.start_train(1, "--set", model % ("rotated-test-secret", "a")).wait_for_exit()
    assert harness.read_events("training_started")[-1]["step"] == 2
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert [path for path in files if b"test-secret" in path.read_bytes()] == []
