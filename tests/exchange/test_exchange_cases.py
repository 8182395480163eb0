"""Inputs that break other sharded trainers, under every kind of sharding and exchange."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed import faults
from shardembed.errors import NumericError, ReplicaMismatchError
from shardembed.training.hooks import CommitFlags
from shardembed.training.host.host_trainer import HostTrainer
from tests.support.hosts import ThreadCluster, build_plan, train_reference
from tests.support.jobs import create_job, draw_samples

HOST_COUNT = 3
PLAN_OPTIONS = [
    {"row_blocks": rows, "column_blocks": columns, "table_options": options, "round_count": 2}
    for rows, columns in [(1, 1), (3, 1), (1, 3), (2, 2)]
    for options in [
        {"scheme": "dedup"},
        {"scheme": "pooled"},
        {"scheme": "pooled", "hot_rows": (1,)},
        {"is_replicated": True},
    ]
]
# Empty and null bags, a null element, a bag that spans shards, IDs that two hosts share, a feature
# that is empty in whole batches, and a last batch of one sample.
BAGS = [[], [1], None, [None, 2], [0, 9], [0, 1, 1, 3, 3], [0, 1, 2, 2, 3], [9], [5, 5]]
COLUMNS = {
    "label": [index % 2 for index in range(len(BAGS))],
    "item": BAGS,
    "history": BAGS[::-1],
    "rare": [[]] * (len(BAGS) - 1) + [[1]],
}
TABLES = [
    {
        "name": "item",
        "num_embeddings": 10,
        "embedding_dim": 96,
        "feature_names": ["item", "history"],
    },
    {
        "name": "mean",
        "num_embeddings": 10,
        "embedding_dim": 1280,
        "feature_names": ["item"],
        "pooling": "mean",
    },
    {"name": "one", "num_embeddings": 10, "embedding_dim": 1, "feature_names": ["history"]},
    {"name": "rare", "num_embeddings": 2, "embedding_dim": 3},
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    job = create_job(
        tmp_path_factory.mktemp("job"),
        tables=TABLES,
        train_data=[COLUMNS],
        eval_sample_count=5,
        dense_feature_count=0,
        training={"batch_size": 4, "micro_batch_size": 1, "epochs": 3},
    )
    with ThreadCluster(job, [2] * HOST_COUNT) as cluster:
        yield cluster


@pytest.fixture
def install_fault_handler(monkeypatch):
    return lambda handler: monkeypatch.setattr(faults, "fault_handlers", [handler])


def test_every_sharding_and_scheme_equals_the_reference(cluster):
    expected = train_reference(cluster.job)
    assert expected[1].sample_count == 3 * len(BAGS)
    for options in PLAN_OPTIONS:
        assert cluster.train(build_plan(cluster.layouts, HOST_COUNT, **options)) == expected, (
            options
        )


# Row 7 is never updated. Rows 0 and 1 are overwritten by their owner before the next snapshot.
@pytest.mark.parametrize(
    ("table_options", "rows_from_end"),
    [
        ({"is_replicated": True}, 3),
        ({"is_replicated": True}, 10),
        ({"hot_rows": (7,)}, 1),
        ({"hot_rows": (1,)}, 1),
    ],
)
def test_flipped_replica_bit_prevents_the_next_snapshot(
    cluster, install_fault_handler, table_options, rows_from_end
):
    flipped_steps = []

    def flip_bit(name, step=None, replicas=None, **context):
        if name == "step.applied" and step == 3 and not flipped_steps:
            flipped_steps.append(step)
            replicas[-96 * rows_from_end :].view(np.uint32)[0] ^= 1

    install_fault_handler(flip_bit)
    plan = build_plan(cluster.layouts, HOST_COUNT)
    first = build_plan(cluster.layouts, HOST_COUNT, table_options=table_options).tables[0]
    plan = replace(plan, tables=(first, *plan.tables[1:]))
    with pytest.raises(ReplicaMismatchError, match="after step 5"):
        cluster.train(plan, lambda step, _: CommitFlags(requests_commit=step % 3 == 2))
    assert flipped_steps == [3]
    assert [list(hooks.snapshots) for hooks in cluster.hooks] == [[3]] * HOST_COUNT


@pytest.mark.parametrize("is_packed", [False, True])
@pytest.mark.parametrize("host", [0, 1])
def test_flipped_dense_bit_names_its_host(cluster, monkeypatch, host, is_packed):
    """Host 0 owns the parameter. With packing, it sends differences from its corrupt replica."""
    verify_replicas = HostTrainer.verify_replicas

    def verify_and_flip_bit(trainer, step):
        verify_replicas(trainer, step)
        if trainer._routing.host_index == host:
            trainer._routing.replicas.view(np.uint32)[0] ^= 1

    monkeypatch.setattr(HostTrainer, "verify_replicas", verify_and_flip_bit)
    plan = build_plan(cluster.layouts, HOST_COUNT, is_packed=is_packed)
    with pytest.raises(ReplicaMismatchError, match=f"after step 5, .* on host {host} differ"):
        cluster.train(plan, lambda step, _: CommitFlags(requests_commit=step % 3 == 2))


@pytest.mark.parametrize(
    ("kind", "rate", "subject"),
    [("sparse", 1e4, r"table '\w+'"), ("dense", 1e39, "the dense model")],
)
def test_diverging_table_ends_the_job_before_a_snapshot(tmp_path, kind, rate, subject):
    job = create_job(tmp_path, optimizer={kind: {"name": "adagrad", "lr": rate}})
    with ThreadCluster(job, [1, 1]) as cluster:
        with pytest.raises(NumericError, match=f"step 0: the update of {subject}"):
            cluster.train(
                build_plan(cluster.layouts, 2), lambda *_: CommitFlags(requests_commit=True)
            )
        assert not any(hooks.snapshots for hooks in cluster.hooks)


def test_gradient_that_is_not_finite_is_named_although_its_row_is_updated_first(tmp_path):
    """The gradients of the first round overflow, and the summaries follow the fourth."""
    options = {"dense_feature_count": 100, "training": {"batch_size": 64, "micro_batch_size": 2}}
    options["model"] = {"name": "dcn_v2", "cross_layer_count": 2, "cross_rank": 4}
    job = create_job(tmp_path / "schema", **options)
    columns = draw_samples(job, 64, np.random.default_rng(0)).to_pydict()
    columns |= dict.fromkeys(job.data.dense_features, [3e38] + [0.0] * 63)
    job = create_job(tmp_path, train_data=[columns], **options)
    with pytest.raises(
        NumericError, match="NaN or infinity in the gradient of the emb"
    ) as expected:
        train_reference(job)
    with ThreadCluster(job, [2, 2]) as cluster, pytest.raises(NumericError) as error:
        cluster.train(build_plan(cluster.layouts, 2, round_count=4))
    assert str(error.value) == str(expected.value)


def test_gradient_spike_equals_the_reference(tmp_path):
    rng = np.random.default_rng(0)
    columns = {
        "label": rng.integers(0, 2, 96),
        "dense_0": rng.normal(size=96) * np.repeat([1e-6, 1e4, 1e-6], 32),
        "item": rng.integers(0, 10, 96),
    }
    tables = [{"name": "item", "num_embeddings": 10, "embedding_dim": 32}]
    job = create_job(tmp_path, tables=tables, train_data=[columns], dense_feature_count=1)
    with ThreadCluster(job, [2, 1]) as cluster:
        plan = build_plan(cluster.layouts, 2, row_blocks=2, round_count=2)
        assert cluster.train(plan) == train_reference(job)
