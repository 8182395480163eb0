import base64
import time

import pytest
from prometheus_client import generate_latest
from prometheus_client.parser import text_string_to_metric_families

from shardembed.models.evaluation.evaluation_result import LabelMetrics
from shardembed.telemetry.events import EvaluatedEvent
from shardembed.telemetry.monitoring import StatusCollector
from shardembed.telemetry.status import JobStatus
from tests.support.tracking_server import serve_tracking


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


def test_slow_server_stores_the_outcome_and_its_password_is_not_logged(harness, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    harness.write_job(step_count=4, tracking={"experiment": "clicks"})
    with serve_tracking(outcome_latency_seconds=6) as server:
        url = f"http://trainer:secret-7351@127.0.0.1:{server.server_port}"
        command = harness.start_train(2, f"--set=tracking.url={url}").wait_for_exit()
    assert server.run_status == "FINISHED"
    assert server.authorizations == {f"Basic {base64.b64encode(b'trainer:secret-7351').decode()}"}
    logs = [path.read_text() for path in harness.state_directory.glob("*/agent.log")]
    assert "secret-7351" not in "".join([*logs, command.stdout, command.stderr])


def test_agent_prints_no_password_of_the_tracking_variable(harness, etcd, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    harness.write_job(step_count=4, tracking={"experiment": "clicks"})
    with serve_tracking() as server:
        url = f"http://trainer:secret-7351@127.0.0.1:{server.server_port}"
        monkeypatch.setenv("MLFLOW_TRACKING_URI", url)
        command = harness.start_agent("host-0", etcd, 1).wait_for_exit()
    assert server.run_status == "FINISHED"
    assert "secret-7351" not in command.stdout + command.stderr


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
