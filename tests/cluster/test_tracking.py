import time

import pytest
from prometheus_client import generate_latest
from prometheus_client.parser import text_string_to_metric_families

from shardembed.models.evaluation.evaluation_result import LabelMetrics
from shardembed.telemetry.events import EvaluatedEvent
from shardembed.telemetry.monitoring import StatusCollector
from shardembed.telemetry.status import JobStatus


@pytest.fixture(autouse=True)
def disable_telemetry(monkeypatch):
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")


def test_resumed_job_is_one_mlflow_run(harness, tmp_path):
    from mlflow import MlflowClient  # It reads the telemetry setting on import.

    url = f"sqlite:///{tmp_path}/mlflow.db"
    client = MlflowClient(url)
    client.search_experiments()  # It creates the database.
    harness.write_job(
        step_count=8,
        data={"negative_sampling_rate": 0.3},
        training={"run_name": "night 1"},
        evaluation={"interval_steps": 3},
        tracking={"url": url, "experiment": "clicks"},
    )
    harness.start_train(2, "--set", "training.max_steps=4").wait_for_exit()
    summary = harness.check_result(harness.start_train(2))

    (run,) = client.search_runs([client.get_experiment_by_name("clicks").experiment_id])
    assert (run.info.run_name, run.info.status) == ("night 1", "FINISHED")
    assert run.data.params["training.batch_size"] == "32"
    assert run.data.tags["shardembed.model_digest"] == summary["model_digest"]
    assert run.data.metrics["summary/committed_step"] == 8
    history = {
        m.step: m.value for m in client.get_metric_history(run.info.run_id, "eval/label/auc")
    }
    assert history.keys() >= {3, 6, 8} and history[8] == summary["eval_auc"]


def test_job_finishes_although_mlflow_fails(harness, tmp_path):
    (tmp_path / "mlflow.db").write_text("This is not a database." * 100)
    harness.write_job(
        step_count=4, tracking={"url": f"sqlite:///{tmp_path}/mlflow.db", "experiment": "clicks"}
    )
    harness.check_result(harness.start_train(1))
    assert "MLflow" in (harness.state_directory / "host-0/agent.log").read_text()


def test_prometheus_has_the_latest_evaluation():
    events = tuple(
        EvaluatedEvent(step, 10, {"click": LabelMetrics(auc, 0.4, None)})
        for step, auc in [(5, 0.6), (10, 0.7)]
    )
    status = JobStatus(job_id="job", time=time.time(), evaluations=events)
    families = text_string_to_metric_families(generate_latest(StatusCollector(status)).decode())
    values = {
        (sample.name, sample.labels.get("label")): sample.value
        for family in families
        for sample in family.samples
        if "_eval_" in sample.name
    }
    assert values == {
        ("shardembed_eval_step", None): 10,
        ("shardembed_eval_auc", "click"): 0.7,
        ("shardembed_eval_log_loss", "click"): 0.4,
    }
