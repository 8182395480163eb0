"""Records a run in MLflow, from its status and its outcome."""

import importlib.util
import logging
import os
import re
import threading
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import msgspec

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.redaction import redact_job, redact_text
from shardembed.errors import InvalidJobError
from shardembed.system.threads import start_thread
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.status import JobStatus

INTERVAL_SECONDS = 10.0
# An unreachable server delays the agent's exit by at most this.
CLOSE_TIMEOUT_SECONDS = 20.0
MAX_PARAMETER_LENGTH = 500
RUN_ID_TAG = "shardembed.run_id"
RUN_STATUSES = {"finished": "FINISHED", "stopped": "KILLED", "failed": "FAILED"}

logger = logging.getLogger(__name__)


def check_tracking(job: Job) -> None:
    if job.tracking and importlib.util.find_spec("mlflow") is None:
        raise InvalidJobError("[tracking] needs an extra: pip install 'shardembed[mlflow]'.")


def iterate_numbers(prefix: str, value: Any) -> Iterator[tuple[str, float]]:
    """Yield the numbers in nested mappings, with the names that MLflow permits."""
    if isinstance(value, Mapping):
        for key, item in value.items():
            name = re.sub(r"[^\w\- :]", "_", key)
            yield from iterate_numbers(f"{prefix}/{name}", item)
    elif isinstance(value, int | float):
        yield prefix, float(value)


def list_parameters(job: Job) -> dict[str, str]:
    """MLflow cannot change a parameter, so these are the settings that a resume cannot change."""
    settings = describe_arithmetic(redact_job(job))
    return {
        name: text[:MAX_PARAMETER_LENGTH]
        for name, text in settings.items()
        if not name.startswith("tables.") and text != "null"
    }


class MlflowRun:
    """A resume, and each later coordinator, finds the same MLflow run by its tag."""

    def __init__(self, job: Job, status: JobStatus) -> None:
        from mlflow import MlflowClient
        from mlflow.entities import Param

        assert job.tracking
        self.run_id, name = status.run_id, job.tracking.experiment
        self._client = client = MlflowClient(job.tracking.url)
        experiment = client.get_experiment_by_name(name)
        experiment_id = experiment.experiment_id if experiment else client.create_experiment(name)
        runs = client.search_runs([experiment_id], f"tags.`{RUN_ID_TAG}` = '{self.run_id}'")
        tags = {RUN_ID_TAG: self.run_id, "shardembed.job_id": status.job_id}
        run_name = job.training.run_name or status.job_id
        run = runs[0] if runs else client.create_run(experiment_id, tags=tags, run_name=run_name)
        self._mlflow_id, self._evaluation_time = run.info.run_id, 0.0
        client.update_run(self._mlflow_id, "RUNNING")
        if not run.data.params:
            parameters = [Param(*item) for item in list_parameters(job).items()]
            client.log_batch(self._mlflow_id, params=parameters)

    def _log_numbers(self, prefix: str, value: Any, time: float, step: int) -> None:
        from mlflow.entities import Metric

        numbers = iterate_numbers(prefix, msgspec.to_builtins(value))
        metrics = [Metric(name, number, int(time * 1000), step) for name, number in numbers]
        self._client.log_batch(self._mlflow_id, metrics)

    def log_status(self, status: JobStatus) -> None:
        if status.phase == "training":
            values = {"loss": status.train_loss, "samples_per_second": status.samples_per_second}
            self._log_numbers("train", values, status.time, status.step)
        for event in sorted(status.evaluations, key=lambda each: each.time):
            if event.time > self._evaluation_time:
                self._log_numbers("eval", event.metrics, event.time, event.step)
                self._evaluation_time = event.time

    def log_outcome(self, status: JobStatus, outcome: Outcome) -> None:
        tags = {"exit_status": str(outcome.exit_status), "message": outcome.message}
        if summary := outcome.summary:
            document, step = summary.build_document(), summary.committed_step or 0
            for prefix, key in (("eval", "eval_metrics"), ("warm_start", "warm_start_metrics")):
                self._log_numbers(prefix, document.pop(key, None), status.time, step)
            document.pop("input_statistics", None)
            self._log_numbers("summary", document, status.time, step)
            tags |= {"model_digest": summary.model_digest or "", "stop_reason": summary.stop_reason}
        for name, text in tags.items():
            self._client.set_tag(self._mlflow_id, f"shardembed.{name}", text)
        self._client.set_terminated(self._mlflow_id, RUN_STATUSES[outcome.phase])


class MlflowTracker:
    """It writes while `name` is the coordinator, in a thread whose failures only cause warnings."""

    def __init__(self, job: Job, name: str, get_status: Callable[[], JobStatus]) -> None:
        # MLflow would print the server's URL, with its password, among the results.
        os.environ["MLFLOW_SUPPRESS_PRINTING_URL_TO_STDOUT"] = "true"
        self._job, self._name, self._get_status = job, name, get_status
        self._run: MlflowRun | None = None
        self._end: tuple[JobStatus, Outcome] | None = None
        self._is_closed = threading.Event()
        self._last_error = ""
        self._task = start_thread("tracking", self._report_until_closed)

    def close(self, status: JobStatus, outcome: Outcome) -> None:
        self._end = (status, outcome) if outcome.is_job_ended else None
        self._is_closed.set()
        try:
            self._task.result(CLOSE_TIMEOUT_SECONDS)
        except TimeoutError:
            logger.warning("MLflow has not stored the outcome in %g s.", CLOSE_TIMEOUT_SECONDS)

    def _report_until_closed(self) -> None:
        while not self._is_closed.wait(INTERVAL_SECONDS):
            self._report_status(self._get_status())
        if self._end:
            self._report_status(*self._end)

    def _report_status(self, status: JobStatus, outcome: Outcome | None = None) -> None:
        if status.coordinator != self._name or not status.run_id:
            return
        try:
            if self._run is None or self._run.run_id != status.run_id:
                self._run = MlflowRun(self._job, status)
            self._run.log_status(status)
            if outcome:
                self._run.log_outcome(status, outcome)
        except Exception as error:  # Each of MLflow's stores has its own errors.
            if self._last_error != (message := redact_text(str(error))):
                logger.warning("Cannot write to MLflow: %s", message)
            self._last_error = message
