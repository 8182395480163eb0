"""`deepfm` gives the reference's bits although it does not store the gradients of most vectors."""

import numpy as np
import pytest

from shardembed.errors import NumericError
from shardembed.models.network import has_factored_gradients
from tests.support.hosts import ThreadCluster, build_plan, draw_plan, train_reference
from tests.support.jobs import create_job, draw_samples
from tests.training.test_exact_sums import check_plans
from tests.training.test_repeated_bags import create_request_job

MODEL = {"name": "deepfm", "group_count": 3}


def list_tables(width, **item_settings):
    tables = [
        {"name": "user", "num_embeddings": 300},
        {"name": "item", "num_embeddings": 40, "feature_names": ["a", "b", "c"]} | item_settings,
        {"name": "tag", "num_embeddings": 3},
        {"name": "shop", "num_embeddings": 50},
    ]
    return [table | {"embedding_dim": width} for table in tables]


@pytest.mark.parametrize(
    ("tables", "training", "data"),
    [
        (list_tables(128), {}, {"sample_weight": "weight"}),  # Sums are expansions.
        (list_tables(128, weight_dtype="block16"), {}, {}),
        (list_tables(80, weight_dtype="block16"), {"exchange_bits": 12}, {}),
    ],
)
def test_factored_gradients_equal_the_reference(tmp_path, monkeypatch, tables, training, data):
    training = training | {"batch_size": 96, "micro_batch_size": 16}
    options = {"tables": tables, "model": MODEL, "training": training, "data": data}
    job = create_request_job(tmp_path, 400, ["user", "a"], 2, **options)
    assert has_factored_gradients(job)
    check_plans(job, train_reference(job), monkeypatch)


def test_frozen_table_and_28_bit_gradients(tmp_path):
    tables = list_tables(72, optimizer={"name": "adagrad"})
    tables[-1]["frozen"] = True
    job = create_request_job(tmp_path, 200, ["shop", "a"], 2, tables=tables, model=MODEL)
    rng, expected = np.random.default_rng(0), train_reference(job)
    with ThreadCluster(job, [2, 1, 1]) as cluster:
        for host_count in 1, 2, 2, 3, 3:
            assert cluster.train(plan := draw_plan(rng, cluster.layouts, host_count)) == expected, (
                plan
            )


@pytest.mark.parametrize(("weight", "is_finite"), [(1e25, True), (3e38, False)])
def test_large_factors_end_the_job_only_if_a_gradient_overflows(tmp_path, weight, is_finite):
    tables = [table | {"initializer_scale": 10.0} for table in list_tables(64)]
    options = {"tables": tables, "model": MODEL, "data": {"sample_weight": "weight"}}
    options["optimizer"] = {name: {"name": "sgd", "lr": 1e-30} for name in ("sparse", "dense")}
    job = create_job(tmp_path / "schema", **options)
    columns = draw_samples(job, 32, np.random.default_rng(0), 1).to_pydict()
    job = create_job(tmp_path, train_data=[columns | {"weight": [weight] * 32}], **options)
    with ThreadCluster(job, [1, 1]) as cluster:
        plan = build_plan(cluster.layouts, 2)
        if is_finite:
            assert cluster.train(plan) == train_reference(job)
            return
        with pytest.raises(NumericError, match="gradient of the embedding vectors") as expected:
            train_reference(job)
        with pytest.raises(NumericError) as error:
            cluster.train(plan)
        assert str(error.value) == str(expected.value)
