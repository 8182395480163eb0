import contextlib

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.config.loader import load_job
from shardembed.models.preflight.description import describe_model
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness
from tests.support.jobs import write_job
from tests.support.models import create_runner

MODULE = "tests.support.mixing_models"
TABLES = [
    {"name": name, "num_embeddings": 50, "embedding_dim": 8} | options
    for name, options in {
        "user": {},
        "history": {"pooling": "none", "max_length": 3},
        "tag": {"pooling": "mean", "features": {"tag": {"weight_column": "tag_weight"}}},
    }.items()
]
MIXING_OPERATIONS = [
    "batch_norm_layer",
    "unreached_batch_norm_layer",
    "centering",
    "detached_centering",
    "zero_gate",
    "running_variance",
    "relative_lengths",
]
PER_SAMPLE_OPERATIONS = [
    "none",
    "frozen_batch_norm_layer",
    "running_mean",
    "dropout",
    "bag_dropout",
    "layer_norm",
    "routing",
    "sequence_attention",
]


def build_model_section(operation):
    model = {"factory": f"{MODULE}:ConfigurableModel", "kwargs": {"operation": operation}}
    return model | {"execution": "eager" if operation.startswith("unreached") else "auto"}


@pytest.mark.parametrize("micro_batch_size", [3, 64])
@pytest.mark.parametrize("operation", MIXING_OPERATIONS + PER_SAMPLE_OPERATIONS)
def test_only_models_that_mix_samples_are_interleaved(tmp_path, operation, micro_batch_size):
    model, training = build_model_section(operation), {"micro_batch_size": micro_batch_size}
    runner = create_runner(tmp_path, model=model, tables=TABLES, training=training)
    assert describe_model(runner).is_interleaved == (operation in MIXING_OPERATIONS)


@pytest.mark.parametrize(
    ("model", "loss", "expected"),
    [
        (build_model_section("none"), "compute_in_batch_softmax", True),
        ({}, "compute_class_balanced_error", True),
        ({}, "compute_squared_error", False),
        ({"name": "dcn_v2"}, "compute_squared_error", False),
    ],
)
def test_only_losses_that_mix_samples_are_interleaved(tmp_path, model, loss, expected):
    runner = create_runner(tmp_path, model=model | {"loss": f"{MODULE}:{loss}", "raw_outputs": []})
    assert describe_model(runner).is_interleaved == expected


@pytest.mark.parametrize("operation", ["batch_norm_layer", "untracked_batch_norm_layer"])
@pytest.mark.parametrize("layout", ["sessions", "periodic"])
def test_batch_norm_on_an_ordered_log_matches_statistics_of_the_whole_batch(
    tmp_path, layout, operation
):
    rng, row_count = np.random.default_rng(0), 32768
    scores = rng.normal(size=row_count // 64).repeat(64)
    if layout == "periodic":
        scores = np.resize([1.5, -0.5, 0.5, -1.5], row_count)
    labels = rng.random(row_count) < 1 / (1 + np.exp(-2 * scores))
    columns = {"dense_0": scores, "dense_1": rng.normal(size=row_count), "label": labels}
    path = write_job(
        tmp_path,
        tables=TABLES[:1],
        train_data=[columns | {"user": rng.integers(50, size=row_count)}],
        row_group_size=row_count,
        eval_sample_count=0,
        data={"eval_fraction": 0.2},
        model=build_model_section(operation),
        training={"batch_size": 1024, "micro_batch_size": 64},
    )
    expected = run_reference(load_job(path, ["training.micro_batch_size=1024"]))["eval_auc"]
    assert expected > 0.8
    assert run_reference(load_job(path))["eval_auc"] == pytest.approx(expected, abs=0.005)


def test_model_that_mixes_in_evaluation_mode_has_equal_scores_in_cluster_and_export(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        model = build_model_section("untracked_batch_norm_layer")
        harness.write_job(step_count=2, model=model, eval_sample_count=59)
        summary = harness.check_result(harness.start_train(2))
    rows = pq.read_table(harness.job_path.with_name("eval"))
    exported = shardembed.load_model(harness.output_directory)
    scores = np.concatenate([exported.predict(rows[:32]), exported.predict(rows[32:])])
    log_loss = -np.log(np.where(rows["label"].to_numpy(), scores, 1 - scores)).mean()
    assert log_loss == pytest.approx(summary["eval_log_loss"], abs=1e-6)


def test_running_statistics_keep_predictions_in_input_order(tmp_path):
    assert not describe_model(create_runner(tmp_path, "NormalizedModel")).interleaves_predictions


def test_in_batch_negatives_equal_the_reference_after_a_resume_on_fewer_hosts(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        loss = {"loss": f"{MODULE}:compute_in_batch_softmax", "raw_outputs": []}
        model = build_model_section("batch_norm_layer") | loss
        harness.write_job(step_count=8, model=model, data={"shuffle": True})
        harness.start_train(3, "--set", "training.max_steps=3").wait_for_exit()
        harness.check_result(harness.start_train(2))


@pytest.mark.parametrize(
    ("operation", "expected_order"), [("dropout", "consecutive"), ("centering", "interleaved")]
)
def test_automatic_order_has_the_digest_of_one_explicit_order(tmp_path, operation, expected_order):
    path = write_job(tmp_path, model=build_model_section(operation))
    digests = {
        order: run_reference(load_job(path, [f"training.micro_batch_order={order}"]))[
            "model_digest"
        ]
        for order in ("auto", "consecutive", "interleaved")
    }
    assert digests["auto"] == digests[expected_order]
    assert digests["consecutive"] != digests["interleaved"]
