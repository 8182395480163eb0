"""The gate judges the export itself, by the job's objective and on the job's samples."""

import errno
import os
import signal

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from shardembed.errors import InvalidJobError, QualityGateError, ShardembedError, WorkerError
from shardembed.export import baseline_scoring
from shardembed.export.gate.baseline import Baseline
from shardembed.export.gate.quality_gate import find_gate_failure
from shardembed.export.inference.model import load_model
from shardembed.faults import FAULT_HANDLER_VARIABLE
from tests.export.test_quality_gate import FACTORY, check_withheld, invert, shuffle
from tests.support.jobs import create_job
from tests.support.nights import (
    AUC_GATE,
    CITY_TABLE,
    ITEM_COUNT,
    ITEM_TABLE,
    LOG_LOSS_GATE,
    MODEL_SOURCE,
    JobSequence,
    declare_metrics,
)
from tests.support.simulated_nights import evaluate_simulated_models

LOSS_SOURCE = """
import torch
from torch.nn import functional as F

def compute_weighted_loss(outputs, labels):
    return F.binary_cross_entropy_with_logits(
        SIGN * outputs["label"], labels["label"], pos_weight=torch.tensor(20.0), reduction="none"
    )

def compute_inverted_loss(outputs, labels):
    return -F.logsigmoid(outputs["label"] * (1 - 2 * labels["label"]))

def compute_probability_loss(outputs, labels):
    return (outputs["label"] - labels["label"]) ** 2

SIGN = 1
"""
WEIGHTED_LOSS = {"loss": "nightly_losses:compute_weighted_loss", "raw_outputs": []}
BLIND_SOURCE = MODEL_SOURCE.replace("embeddings.get_padded()", "0 * embeddings.get_padded()")
SCALED_SOURCE = MODEL_SOURCE.replace("dense], 1)", "dense * self.scales], 1)").replace(
    "super().__init__()",
    """super().__init__()
        with open(__file__ + ".txt") as file:
            self.scales = torch.tensor([float(file.read())])""",
)
TOWER_SOURCE = """
import torch
from torch.nn import functional as F

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.scale = torch.nn.Parameter(torch.tensor(4.0))

    def forward(self, dense, embeddings):
        cities, items = (F.normalize(embeddings[name], dim=1) for name in ("city", "item"))
        scores = self.scale * cities @ items.T
        return {"label": scores.diagonal(), "scores": scores}

def compute_loss(outputs, labels):
    scores = outputs["scores"]
    return F.cross_entropy(scores, torch.arange(len(scores)), reduction="none")
"""
TOWERS = {
    "export": declare_metrics("nightly_towers:compute_loss"),
    "model": {
        "factory": "nightly_towers:Model",
        "loss": "nightly_towers:compute_loss",
        "raw_outputs": [],
    },
    "tables": [ITEM_TABLE, CITY_TABLE],
}
FAULT_SOURCE = """
import os, pathlib

def fail_scorer(name, **context):
    path = pathlib.Path(__file__).with_name("attempts")
    if name == "baseline.scoring":
        path.write_text(text := path.read_text() + ".")
        if len(text) <= {failure_count}:
            {statement}
"""


def create_nights(directory, **sections):
    (directory / "nightly_losses.py").write_text(LOSS_SOURCE)
    (directory / "nightly_towers.py").write_text(TOWER_SOURCE)
    return JobSequence(directory, **sections)


def compute_served_loss(nights):
    """Return the log loss of the published model on the latest holdout."""
    table = pq.read_table(nights.directory / f"night-{nights.night_count - 1}-eval.parquet")
    scores, labels = load_model(nights.output_directory).predict(table), table["label"].to_numpy()
    return pytest.approx(-np.log(np.where(labels, scores, 1 - scores)).mean(), rel=1e-5)


def check_published(nights, *arguments, **options):
    assert nights.run_night(*arguments, **options)["model_digest"] == nights.read_published_digest()


@pytest.fixture
def forbid_scorer(monkeypatch):
    monkeypatch.setattr(baseline_scoring, "run_process", lambda *_: pytest.fail("scored"))


def test_new_loss_does_not_judge_itself(tmp_path, forbid_scorer):
    nights = create_nights(tmp_path)
    nights.run_night()
    model = {"loss": "nightly_losses:compute_inverted_loss", "raw_outputs": []}
    check_withheld(nights, "log loss of label 'label' rose", model=model, export=LOG_LOSS_GATE)


def test_edited_weighted_loss_is_judged_by_the_auc(tmp_path, forbid_scorer):
    nights = create_nights(tmp_path, model=WEIGHTED_LOSS, export=AUC_GATE)
    assert nights.run_night()["eval_metrics"]["label"]["normalized_entropy"] > 1
    (tmp_path / "nightly_losses.py").write_text(LOSS_SOURCE + "SIGN = -1")
    check_withheld(nights, "AUC of label 'label' fell")
    (tmp_path / "nightly_losses.py").write_text(LOSS_SOURCE + "VERSION = 2")
    check_published(nights)


def test_changed_constant_of_the_loss_is_judged_by_the_auc(tmp_path, monkeypatch, forbid_scorer):
    nights = create_nights(tmp_path, model=WEIGHTED_LOSS, export=AUC_GATE)
    source = LOSS_SOURCE.replace("SIGN *", "int(os.environ['LOSS_SIGN']) *")
    (tmp_path / "nightly_losses.py").write_text(f"import os{source}")
    monkeypatch.setenv("LOSS_SIGN", "1")
    nights.run_night()
    monkeypatch.setenv("LOSS_SIGN", "-1")
    check_withheld(nights, "AUC of label 'label' fell")


def test_new_model_code_is_compared_with_the_export(tmp_path):
    nights = create_nights(tmp_path, model=FACTORY | WEIGHTED_LOSS, export=AUC_GATE)
    nights.run_night()
    (tmp_path / "blind_model.py").write_text(BLIND_SOURCE)
    model = {"factory": "blind_model:Model"}
    check_withheld(nights, "AUC of label 'label' fell", model=model)


def test_in_batch_losses_have_the_same_number_of_negatives(tmp_path):
    nights, positives = create_nights(tmp_path, **TOWERS), {"label": np.ones_like}
    nights.run_night(positives)
    options = {"training": {"micro_batch_size": 16}}
    check_withheld(nights, "compute_loss rose", positives | {"city": shuffle}, False, **options)
    check_published(nights, positives, training={"micro_batch_size": 128})


def test_new_rows_of_a_grown_table_are_null_in_the_baseline(tmp_path, forbid_scorer):
    table = ITEM_TABLE | {"initializer": "normal", "initializer_scale": 1.0}
    nights = create_nights(tmp_path, tables=[table])
    nights.run_night()
    add_items = {"item": lambda items: items + ITEM_COUNT * (np.arange(len(items)) % 2)}
    grown = table | {"num_embeddings": 2 * ITEM_COUNT}
    job_path = nights.write_job(add_items, tables=[grown], training={"max_steps": 0})
    expected = compute_served_loss(nights)
    summary = nights.run_job(job_path, "export.max_log_loss_increase=1")
    assert summary["warm_start_metrics"]["label"]["log_loss"] == expected
    assert summary["eval_log_loss"] == compute_served_loss(nights) != expected.expected


def test_baseline_has_the_constants_of_the_export(tmp_path):
    nights = create_nights(tmp_path, model=FACTORY)
    (tmp_path / "nightly_model.py").write_text(SCALED_SOURCE)
    (tmp_path / "nightly_model.py.txt").write_text("1")
    nights.run_night()
    (tmp_path / "nightly_model.py.txt").write_text("0")
    summary = check_withheld(nights, "rose from")
    assert summary["warm_start_metrics"]["label"]["log_loss"] == compute_served_loss(nights)


def test_unchanged_night_needs_no_scoring_process(tmp_path, forbid_scorer):
    nights = create_nights(tmp_path, model=FACTORY | WEIGHTED_LOSS, export=AUC_GATE)
    nights.run_night()
    check_published(
        nights, seed=5, training={"batch_size": 256}, optimizer={"sparse": {"lr": 0.05}}
    )


@pytest.mark.parametrize(
    ("loss", "corrupt", "message"),
    [
        ("compute_weighted_loss", np.zeros_like, "only one value"),
        ("compute_weighted_loss", np.ones_like, "only one value"),
        ("compute_probability_loss", np.zeros_like, "only one value"),
        ("compute_weighted_loss", invert, "labels may be inverted"),
    ],
)
def test_corrupt_labels_are_withheld_without_recorded_metrics(tmp_path, loss, corrupt, message):
    is_raw = loss == "compute_probability_loss"
    model = {"loss": f"nightly_losses:{loss}", "raw_outputs": ["label"] * is_raw}
    export = declare_metrics("rmse of label" if is_raw else "auc of label")
    nights = create_nights(tmp_path, model=model, export=export)
    nights.run_night(data={"eval": None})
    check_withheld(nights, message, {"label": corrupt}, export=export if is_raw else LOG_LOSS_GATE)
    # An undefined AUC refuses the job before training.
    with pytest.raises((InvalidJobError, QualityGateError), match=f"{message}|is undefined"):
        nights.run_night({"label": corrupt})
    check_published(nights)


@pytest.mark.parametrize("create_labels", [np.zeros_like, np.ones_like])
def test_loss_that_ignores_the_labels_needs_no_second_class(tmp_path, create_labels):
    nights = create_nights(tmp_path, **TOWERS)
    nights.run_night({"label": create_labels}, data={"eval": None})
    check_published(nights, {"label": create_labels})


def inject_scorer_fault(directory, monkeypatch, failure_count, statement):
    source = FAULT_SOURCE.format(failure_count=failure_count, statement=statement)
    (directory / "scorer_faults.py").write_text(source)
    (directory / "attempts").write_text("")
    run_process = baseline_scoring.run_process

    def run_faulty_process(*arguments):
        with monkeypatch.context() as patch:  # Only the child loads the handler.
            patch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
            patch.setenv(FAULT_HANDLER_VARIABLE, "scorer_faults:fail_scorer")
            return run_process(*arguments)

    monkeypatch.setattr(baseline_scoring, "run_process", run_faulty_process)


KILL = f"os.kill(os.getpid(), {signal.SIGKILL:d})"


@pytest.mark.parametrize("statement", [KILL, f"raise OSError({errno.ENOMEM}, 'no memory')"])
def test_failed_scoring_process_is_retried(tmp_path, monkeypatch, statement):
    nights = create_nights(tmp_path)
    nights.run_night()
    inject_scorer_fault(tmp_path, monkeypatch, 1, statement)
    summary = check_withheld(nights, "rose from", data={"dense_features": []})
    assert summary["warm_start_metrics"]["label"]["log_loss"] == compute_served_loss(nights)
    assert (tmp_path / "attempts").read_text() == ".."


@pytest.mark.parametrize(
    ("statement", "error_type"), [(KILL, WorkerError), ("raise MemoryError", ShardembedError)]
)
def test_job_does_not_start_without_the_scores(tmp_path, monkeypatch, statement, error_type):
    nights = create_nights(tmp_path)
    digest = nights.run_night()["model_digest"]
    inject_scorer_fault(tmp_path, monkeypatch, 99, statement)
    with pytest.raises(error_type, match="failed 3 times"):
        nights.run_night(data={"dense_features": []})
    assert nights.read_published_digest() == digest


def test_baseline_without_loss_sums_still_judges_a_weighted_loss(tmp_path):
    """Release 0.3.0 stored such baselines."""
    job = create_job(tmp_path, model=WEIGHTED_LOSS, export=AUC_GATE)
    for new_error, message in ((0.4, "None"), (2.0, "AUC of label 'label' fell")):
        _, old, new = evaluate_simulated_models(np.random.default_rng(0), 20000, -1, 0, new_error)
        labels = {"label": replace(old.labels["label"], normalized_entropy=1.5)}
        baseline = Baseline(replace(old, labels=labels, losses=UNSET), "")
        assert message in str(find_gate_failure(job, new, baseline, None))
    # A label that is not a class has no AUC either.
    raw = {"label": replace(new.labels["label"], auc=None, log_loss=None, rmse=1.0, r_squared=0.5)}
    assert "cannot judge" in find_gate_failure(job, replace(new, labels=raw), baseline, None)
