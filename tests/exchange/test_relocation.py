"""Relocated rows cross fewer links, and snapshots and evaluation find them where they are."""

import msgspec
import pytest

from shardembed.config.job import CommitConfig
from shardembed.training.hooks import CommitFlags
from tests.support.hosts import ThreadCluster, build_plan, list_reference_digests, train_reference
from tests.support.jobs import create_job

HOST_COUNT = 3
STEP_COUNT = 80


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    tables = [
        {"name": "wide", "num_embeddings": 4000, "embedding_dim": 128},
        {"name": "narrow", "num_embeddings": 150, "embedding_dim": 48},
        {"name": "small", "num_embeddings": 30, "embedding_dim": 128},
    ]
    job = create_job(
        tmp_path_factory.mktemp("job"),
        tables=tables,
        sample_counts=[48 * STEP_COUNT],
        max_bag_length=8,
        training={"batch_size": 48},
        model={"hidden_sizes": [1]},
        plan={"early_replies": True},
        optimizer={"sparse": {"name": "rowwise_adagrad", "lr": 0.001}},
    )
    with ThreadCluster(job, [2] * HOST_COUNT) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def reference_digests(cluster):
    return list_reference_digests(cluster.job)


def build_relocating_plan(cluster, relocation_pool_row_count):
    return build_plan(
        cluster.layouts,
        HOST_COUNT,
        row_blocks=HOST_COUNT,
        table_options={"is_relocated": True},
        relocation_pool_row_count=relocation_pool_row_count,
        round_count=2,
    )


def get_checked_snapshot_steps(cluster, reference_digests):
    digests = cluster.get_snapshot_digests()
    assert digests == {step: reference_digests[step] for step in digests}
    return list(digests)


def test_relocation_sends_fewer_bytes(cluster, reference_digests):
    sent_bytes = []
    for relocation_pool_row_count in (0, 20, 4000):
        assert (
            cluster.train(build_relocating_plan(cluster, relocation_pool_row_count))[0]
            == reference_digests[-1]
        )
        sent_bytes.append(cluster.sent_bytes)
    assert sent_bytes[2] < 0.85 * sent_bytes[0]
    assert sent_bytes[2] < sent_bytes[1] < sent_bytes[0]


@pytest.mark.parametrize("relocation_pool_row_count", [20, 4000])
def test_requested_snapshots_follow_at_once(cluster, reference_digests, relocation_pool_row_count):
    cluster.train(
        build_relocating_plan(cluster, relocation_pool_row_count),
        lambda step, snapshot_step: CommitFlags(requests_commit=step >= snapshot_step + 8),
    )
    expected_steps = [*range(9, STEP_COUNT, 9), STEP_COUNT]
    assert get_checked_snapshot_steps(cluster, reference_digests) == expected_steps


@pytest.mark.parametrize("interval_steps", [1, 2, 17])
def test_scheduled_snapshots_are_on_time(cluster, reference_digests, interval_steps, monkeypatch):
    commit = CommitConfig(interval_steps=interval_steps)
    monkeypatch.setattr(cluster, "job", msgspec.structs.replace(cluster.job, commit=commit))
    cluster.train(build_relocating_plan(cluster, 4000))
    expected_steps = [*range(interval_steps, STEP_COUNT, interval_steps), STEP_COUNT]
    assert get_checked_snapshot_steps(cluster, reference_digests) == expected_steps


@pytest.mark.parametrize("relocation_pool_row_count", [0, 20, 4000])
def test_stop_and_evaluation_with_the_next_step_in_flight(cluster, relocation_pool_row_count):
    """Without a pool, early replies are in flight. With one, later moves are already planned."""
    plan = build_relocating_plan(cluster, relocation_pool_row_count)
    result = cluster.train(plan, lambda step, _: CommitFlags(requires_stop=step >= 30))
    training = msgspec.structs.replace(cluster.job.training, max_steps=31)
    assert result == train_reference(msgspec.structs.replace(cluster.job, training=training))
