"""Settings that change between the runs of one job."""

import shutil

from tests.support.jobs import REPEAT_OPTIONS

MODEL_SOURCE = """
import torch


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.ones(1))

    def forward(self, dense, embeddings):
        # Differs with training.portable_arithmetic on every CPU.
        scale = 2.0 if __import__("os").environ.get("MKL_CBWR") else 1.0
        return dense.sum(1) * self.weight * scale


def build_model(spec):
    return Model()
"""


def get_refusal(harness, *settings):
    options = [f"--set={setting}" for setting in settings]
    return harness.start_train(1, *options).wait_for_exit(2).stderr


def test_job_cannot_end_before_its_commit(harness):
    harness.write_job(4)
    harness.start_train(1, "--set=training.epochs=2").wait_for_exit()
    assert "training.epochs = 1 ends the job at step 4, but step 8" in get_refusal(harness)
    assert "max_steps = 6" in get_refusal(harness, "training.epochs=2", "training.max_steps=6")


def test_warm_start_can_move_but_not_change(harness, tmp_path):
    harness.write_job(4)
    base, moved = tmp_path / "base", tmp_path / "moved"
    harness.start_command("reference", harness.job_path, "--output", base).wait_for_exit()
    expected = harness.start_train(
        1, f"--set=warm_start.path={base}", *REPEAT_OPTIONS
    ).get_summary()
    assert "warm_start.path is unset" in get_refusal(harness)
    assert str(base) in get_refusal(harness, f"warm_start.path={harness.output_directory}")
    shutil.move(base, moved)
    summary = harness.start_train(
        1, f"--set=warm_start.path={moved}", *REPEAT_OPTIONS
    ).get_summary()
    assert summary["model_digest"] == expected["model_digest"]


def test_agent_of_a_finished_job_refuses_a_new_warm_start(harness, etcd):
    harness.write_job(4)
    harness.start_agent("a", etcd, 1).wait_for_exit()
    command = harness.start_agent("a", etcd, 1, f"--set=warm_start.path={harness.output_directory}")
    assert "in the last commit it is unset" in command.wait_for_exit(2).stderr


def test_portable_arithmetic_can_be_enabled_for_the_same_model_code(harness):
    harness.write_job(8, model={"factory": "resumed_model:build_model", "execution": "eager"})
    source_path = harness.job_path.with_name("resumed_model.py")
    source_path.write_text(MODEL_SOURCE)
    harness.start_train(1, "--set=training.max_steps=4").wait_for_exit()
    source_path.write_text(MODEL_SOURCE.replace("sum(1)", "mean(1)"))
    assert "model code" in get_refusal(harness, "training.portable_arithmetic=true")
    source_path.write_text(MODEL_SOURCE)
    summary = harness.start_train(2, "--set=training.portable_arithmetic=true").get_summary()
    assert harness.read_events("training_started")[-1]["step"] == 4
    assert summary["committed_step"] == 8
    assert "training.portable_arithmetic is false" in get_refusal(harness)
