"""One step of a job with outliers or years among its inputs, against plain PyTorch."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.reference.trainer import ReferenceTrainer
from tests.reference.test_float64_agreement import create_table, flatten_model, read_model
from tests.reference.test_input_scales import TOLERANCE, compute_relative_error, run_steps
from tests.support.float64_trainer import train_plain_pytorch
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job, draw_samples, write_job

BATCH_SIZE = 4096
ROW_COUNTS = {"item": 2000, "user": 20_000}


def draw_counts(outlier):
    counts = np.random.default_rng(2).poisson(2, BATCH_SIZE)
    counts[::512] = outlier
    return counts


def check_first_step(
    directory, values, model, sparse="rowwise_adagrad", dense="adam", bag_length=1
):
    """Require TOLERANCE or four times the error of plain float32, for both parts of the model."""
    rng = np.random.default_rng(1)
    columns = {
        name: list(rng.integers(count, size=(BATCH_SIZE, bag_length)))
        for name, count in ROW_COUNTS.items()
    }
    columns["dense_0"], columns["dense_1"] = np.float32([rng.normal(size=BATCH_SIZE), values])
    columns["label"] = rng.integers(2, size=BATCH_SIZE)
    tables = [create_table(name, count, 16) for name, count in ROW_COUNTS.items()]
    check_update_errors(directory, tables, columns, model, sparse, dense)


def check_update_errors(directory, tables, columns, model, sparse, dense):
    path = write_job(
        directory,
        tables=tables,
        train_data=[columns],
        row_group_size=BATCH_SIZE,
        eval_sample_count=0,
        model={"hidden_sizes": [256, 128], "cross_layer_count": 3} | model,
        training={"batch_size": BATCH_SIZE, "micro_batch_size": 128},
        optimizer={"sparse": {"name": sparse, "lr": 0.001}, "dense": {"name": dense, "lr": 0.001}},
    )
    trainer = ReferenceTrainer(load_job(path))
    initial = read_model(trainer)
    run_steps(trainer)
    expected = flatten_model(train_plain_pytorch(path, *initial, torch.float64))
    errors, float32_errors = (
        np.array(
            [*map(compute_relative_error, flatten_model(each), expected, flatten_model(initial))]
        )
        for each in (read_model(trainer), train_plain_pytorch(path, *initial, torch.float32))
    )
    assert (errors < np.maximum(TOLERANCE, 4 * float32_errors)).all(), (errors, float32_errors)


@pytest.mark.parametrize("outlier", [500, 2000, 8191])
def test_crossed_outliers_keep_the_dense_gradients(tmp_path, outlier):
    check_first_step(tmp_path, draw_counts(outlier), {"name": "dcn_v2"})


def test_calendar_years_keep_the_dense_gradients(tmp_path):
    years = np.random.default_rng(2).integers(1950, 2025, BATCH_SIZE)
    check_first_step(tmp_path, years, {"name": "deepfm"})


def test_high_powers_of_small_inputs_keep_the_dense_gradients(tmp_path):
    check_first_step(tmp_path, draw_counts(63), {"name": "dcn_v2", "cross_layer_count": 24})


@pytest.mark.parametrize(
    ("sparse", "dense"), [("rowwise_adagrad", "adam"), ("adam", "sgd"), ("adagrad", "adagrad")]
)
def test_outliers_keep_the_gradients_of_other_rows(tmp_path, sparse, dense):
    check_first_step(tmp_path, draw_counts(100_000), {"name": "dcn_v2"}, sparse, dense)


def test_outliers_keep_the_gradients_of_bags_that_share_a_row(tmp_path):
    check_first_step(tmp_path, draw_counts(100_000), {"name": "dcn_v2"}, bag_length=4)


@pytest.mark.parametrize("bag_length", [3, 300])
def test_outliers_keep_the_gradients_of_disjoint_bags(tmp_path, bag_length):
    rng, row_count = np.random.default_rng(1), BATCH_SIZE * bag_length
    counts = np.float32(rng.poisson(2, BATCH_SIZE))
    counts[::32] = 100_000
    columns = {
        "item": list(rng.permutation(row_count).reshape(BATCH_SIZE, bag_length)),
        "dense_0": np.float32(rng.normal(size=BATCH_SIZE)),
        "dense_1": counts,
        "label": rng.integers(2, size=BATCH_SIZE),
    }
    tables = [create_table("item", row_count, 4)]
    check_update_errors(tmp_path, tables, columns, {"name": "dcn_v2"}, "rowwise_adagrad", "adam")


@pytest.mark.parametrize(
    ("name", "exchange_bits"), [("dcn_v2", None), ("dcn_v2", 16), ("deepfm", None), ("dlrm", None)]
)
def test_outliers_have_the_same_bits_under_every_plan(tmp_path, name, exchange_bits):
    weighted = {"history": {"weight_column": "history_weight"}} if name == "dcn_v2" else None
    tables = [
        create_table("user", 3000, 64),
        create_table("item", 500, 64, feature_names=["item", "history"], features=weighted),
    ]
    rng = np.random.default_rng(0)
    columns = draw_samples(create_job(tmp_path / "schema", tables=tables), 300, rng).to_pydict()
    for values in columns.values():
        if isinstance(values[0], list):
            values[8:16] = [[]] * 8  # One micro-batch has no IDs.
    is_outlier = (np.arange(300) // 64 % 2 == 0) & (rng.random(300) < 0.1)
    outlier = 1e5 if name == "dcn_v2" else 1e9
    columns["dense_1"] = np.where(is_outlier, outlier, columns["dense_1"])
    job = create_job(
        tmp_path,
        tables=tables,
        train_data=[columns],
        model={"name": name},
        training={"exchange_bits": exchange_bits},
    )
    with ThreadCluster(job, [2, 1, 1, 1]) as cluster:
        expected = train_reference(job)
        for host_count in (1, 2, 3, 4, 4):
            plan = draw_plan(rng, cluster.layouts, host_count)
            plan = replace(plan, control_route="grid") if host_count == 4 else plan
            assert cluster.train(plan) == expected, plan
