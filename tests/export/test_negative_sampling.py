import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference
from tests.support.jobs import write_job_file

CLICK_RATES = np.array([0.02, 0.05, 0.1, 0.2])
PURCHASE_SHARE = 0.5
SAMPLING_RATE = 0.125


def draw_log(rng, row_count, sampling_rate):
    items = rng.integers(0, len(CLICK_RATES), row_count)
    clicks = rng.random(row_count) < CLICK_RATES[items]
    purchases = clicks & (rng.random(row_count) < PURCHASE_SHARE)
    weights = np.where(clicks, 1, 1 / sampling_rate)
    rows = pa.table({"item": items, "click": clicks, "purchase": purchases, "weight": weights})
    return rows.filter(clicks | (rng.random(row_count) < sampling_rate))


@pytest.fixture
def train_model(tmp_path):
    rng = np.random.default_rng(0)
    for name, rate in {"train": SAMPLING_RATE, "sampled": 0.25, "complete": 1}.items():
        pq.write_table(draw_log(rng, 200_000, rate), tmp_path / f"{name}.parquet")

    def train_model(**data):
        document = {
            "data": {"train": "train.parquet", "label": ["click", "purchase"], **data},
            "training": {"batch_size": 256, "epochs": 4, "lr_schedule": "linear"},
            "model": {"name": "mlp", "hidden_sizes": [16]},
            "optimizer": {"sparse": {"lr": 0.1}, "dense": {"lr": 0.02}},
            "tables": [{"name": "item", "num_embeddings": 4, "embedding_dim": 4}],
        }
        output = str(tmp_path / f"model-{len(list(tmp_path.iterdir()))}")
        job = load_job(write_job_file(tmp_path / "job.toml", document))
        return run_reference(job, output), output

    return train_model


@pytest.mark.parametrize(
    "evaluation",
    [
        {"eval": "complete.parquet"},
        {"eval": "sampled.parquet", "eval_negative_sampling_rate": 0.25},
        {"eval_fraction": 0.3},
    ],
)
def test_scores_and_metrics_of_all_labels_are_calibrated(train_model, evaluation):
    summary, output = train_model(negative_sampling_rate=SAMPLING_RATE, **evaluation)
    for metrics in summary["eval_metrics"].values():
        assert metrics["calibration"] == pytest.approx(1, abs=0.06)
    scores = shardembed.load_model(output).predict({"item": [0, 1, 2, 3]})
    expected = np.stack([CLICK_RATES, CLICK_RATES * PURCHASE_SHARE], 1)
    np.testing.assert_allclose(scores, expected, rtol=0.25)


def test_result_equals_that_of_a_weight_column(train_model):
    summary, _ = train_model(negative_sampling_rate=SAMPLING_RATE, eval_fraction=0.1)
    expected, _ = train_model(sample_weight="weight", eval_fraction=0.1)
    for key in ("model_digest", "train_loss", "eval_metrics"):
        assert summary[key] == expected[key]


@pytest.mark.parametrize("change", ["first label", "weight transform", "label transform"])
def test_warm_start_is_scored_with_the_labels_and_weights_of_the_job(train_model, tmp_path, change):
    model_path = train_model()[1]
    rows = pq.read_table(tmp_path / "sampled.parquet")
    clicks, weights = rows["click"].to_numpy(), np.ones(len(rows))
    data = {"train": "complete.parquet", "eval": "sampled.parquet", "label": ["click", "purchase"]}
    if change == "first label":
        data |= {"label": ["purchase", "click"], "eval_negative_sampling_rate": 0.5}
        weights = np.where(rows["purchase"].to_numpy(), 1, 2)
    elif change == "weight transform":
        data |= {"sample_weight": "weight", "transforms": [{"name": "weight", "mean": -4}]}
        weights = rows["weight"].to_numpy() + 4
    else:
        data["transforms"] = [{"name": "click", "input": "purchase", "std": 2}]
        clicks = rows["purchase"].to_numpy() / 2
    document = {
        "data": data,
        "training": {"batch_size": 1024, "max_steps": 0},
        "model": {"name": "mlp", "hidden_sizes": [16]},
        "tables": [{"name": "item", "num_embeddings": 4, "embedding_dim": 4}],
        "warm_start": {"path": model_path, "dense_tensors": "initialize"},
        "export": {"max_log_loss_increase": 1000, "max_data_shift": "off"},
    }
    summary = run_reference(load_job(write_job_file(tmp_path / "next.toml", document)))
    scores = shardembed.load_model(model_path).predict(rows)[:, 0].astype(np.float64)
    losses = -clicks.astype(np.float64) * np.log(scores) - (1.0 - clicks) * np.log1p(-scores)
    expected = np.average(losses, weights=weights)
    assert summary["warm_start_metrics"]["click"]["log_loss"] == pytest.approx(expected, rel=1e-4)
