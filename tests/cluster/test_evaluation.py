"""Evaluation during training, the quality gate, and what a finished job publishes."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import shardembed
from shardembed.errors import QualityGateError
from shardembed.export.publishing.rollback import restore_previous_export
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command


def read_status(harness):
    return json.loads(
        run_command("status", "--state-dir", harness.state_directory, "--json").stdout
    )


def read_published_digest(harness):
    return shardembed.load_model(harness.output_directory).summary["model_digest"]


@pytest.mark.parametrize(
    "options",
    [
        {"plan": {"relocation": True, "sharding": "row_wise", "scheme": "dedup", "hot_rows": 0}},
        {
            "model": {
                "factory": "tests.support.models:NormalizedModel",
                "kwargs": {"track_running_stats": False},
            }
        },
    ],
    ids=["relocated rows", "interleaved predictions"],
)
def test_evaluations_equal_the_reference_despite_a_fault(harness, options):
    harness.write_job(
        11,
        eval_sample_count=300,
        data={"label": ["click", "buy"], "sample_weight": "weight"},
        evaluation={"interval_steps": 3, "group_column": "user"},
        commit={"interval_steps": 6},
        **options,
    )
    harness.faults.add_rule("fault", "evaluation.scored", "kill", step=4, host_index=1)
    command = harness.start_train(3)
    assert harness.check_result(command)["recovery_count"] == 1
    assert "recovery 1: " in command.stderr and "evaluated buy | step 11" in command.stderr
    steps = [3, 6, 9, 11]
    for step in steps:
        job = shardembed.load_job(harness.job_path, [f"training.max_steps={step}"])
        expected = run_reference(job)["eval_metrics"]
        events = harness.read_events("evaluated", step=step)
        assert events and all(event["metrics"] == expected for event in events)
    assert [event["step"] for event in read_status(harness)["evaluations"]] == steps
    run_command("report", harness.state_directory, "--output", harness.directory / "report.html")
    assert "Calibration of buy" in (harness.directory / "report.html").read_text()
    logs = [
        EventAccumulator(str(path)).Reload()
        for path in harness.state_directory.glob("*/tensorboard")
    ]
    tag = "eval/buy/grouped_auc"
    values = {
        each.step: each.value
        for log in logs
        if tag in log.Tags()["scalars"]
        for each in log.Scalars(tag)
    }
    assert sorted(values) == steps and values[11] == pytest.approx(expected["buy"]["grouped_auc"])


@pytest.mark.parametrize(("optimizer", "schedule"), [("adamw", "cosine"), ("sgd", "linear")])
def test_schedule_and_weight_decay_survive_a_fault(harness, optimizer, schedule):
    harness.write_job(
        optimizer={"dense": {"name": optimizer, "lr": 0.01, "weight_decay": 0.1}},
        training={"warmup_steps": 3, "lr_schedule": schedule},
        evaluation={"interval_steps": 5},
    )
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=10)
    assert harness.check_result(harness.start_train(2))["recovery_count"] == 1
    assert harness.read_events("evaluated", step=5)
    assert not harness.read_events("step_committed", step=5)
    refusal = harness.start_train(1, "--set=training.epochs=2").wait_for_exit(2).stderr
    assert "training.epochs is 2" in refusal and read_status(harness)["phase"] == "failed"


def test_gate_withholds_a_worse_model_until_it_is_exported(harness):
    harness.write_job(eval_sample_count=300)
    first = run_reference(shardembed.load_job(harness.job_path), harness.output_directory)
    samples = pq.read_table(harness.job_path.parent / "train")
    labels = pa.array(1 - samples["label"].to_numpy())
    harness.write_job(eval_sample_count=300, warm_start={"path": str(harness.output_directory)})
    for path in harness.job_path.parent.glob("train/*"):
        pq.write_table(samples.drop_columns("label").append_column("label", labels), path)
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=10)
    command = harness.start_train(2)
    summary = command.get_summary(3)
    assert summary["warm_start_metrics"] == first["eval_metrics"] and summary["recovery_count"] == 1
    assert "log loss of label 'label' rose" in command.stderr
    job, output = shardembed.load_job(harness.job_path), harness.output_directory
    with pytest.raises(QualityGateError) as expected:
        run_reference(job, output)
    with pytest.raises(QualityGateError) as actual:
        shardembed.train(job, state_dir=harness.state_directory, output=output)
    assert str(actual.value) == str(expected.value)
    assert "quality gate" in harness.start_train(1, "--set=data.eval=train").wait_for_exit(2).stderr
    assert read_published_digest(harness) == first["model_digest"]
    run_command("export", harness.state_directory, "--output", output)
    assert read_published_digest(harness) == expected.value.summary["model_digest"]
    assert harness.start_train(1).get_summary()["model_digest"] == read_published_digest(harness)


def test_finished_job_replaces_neither_a_newer_model_nor_a_rollback(harness):
    harness.write_job(4)
    digest = harness.start_train(1).get_summary()["model_digest"]
    newer_digest = harness.start_command(
        "reference", harness.job_path, "--set=seed=2", "--output", harness.output_directory
    ).get_summary()["model_digest"]
    assert "published after this job" in harness.start_train(1).wait_for_exit(3).stderr
    restore_previous_export(harness.output_directory)
    assert read_published_digest(harness) == digest
    restore_previous_export(harness.output_directory, newer_digest)
    harness.start_command(
        "export", harness.state_directory, "--output", harness.output_directory
    ).wait_for_exit()
    restore_previous_export(harness.output_directory)
    assert "it was rolled back" in harness.start_train(2).wait_for_exit(3).stderr
    assert read_published_digest(harness) != digest


def test_summary_without_evaluation_data_equals_the_reference(harness):
    harness.write_job(2, eval_sample_count=0)
    summary = harness.check_result(harness.start_train(1))
    expected = run_reference(shardembed.load_job(harness.job_path))
    keys = {key for key in summary.keys() | expected.keys() if key.startswith("eval_")}
    assert {key: summary[key] for key in keys} == {key: expected[key] for key in keys}
    assert summary["eval_sample_count"] == 0 and "eval_metrics" in keys
