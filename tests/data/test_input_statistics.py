"""The statistics equal those of NumPy, however the samples are divided among hosts and commits."""

import itertools

import numpy as np
import pyarrow as pa
import pytest

from shardembed.data.listing import list_dataset
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.data.reading.schedule import StepSchedule
from shardembed.data.statistics import counter, sample_subsets
from shardembed.data.statistics.collector import RECENT_STEP_COUNT, CountCollector
from shardembed.data.statistics.counts import add_host_counts, create_statistics
from shardembed.data.statistics.summary import summarize_input
from shardembed.reference.input_validation import decode_all_rows
from shardembed.training.lookahead.indexing import OPEN_STEP_COUNT
from tests.support.jobs import create_job
from tests.support.samples import convert_to_lists

ROW_COUNT, INVALID_ROW = 10_000, 777
TABLES = [
    {"name": "user", "num_embeddings": 16, "embedding_dim": 4, "hash": True},
    {"name": "tags", "num_embeddings": 300, "embedding_dim": 4},
]


@pytest.fixture(scope="module")
def samples():
    rng = np.random.default_rng(0)
    return pa.table(
        {
            "user": pa.array(
                rng.integers(-5000, 5000, ROW_COUNT), mask=rng.random(ROW_COUNT) < 0.3
            ),
            "tags": [rng.integers(0, 300, length) for length in rng.integers(0, 4, ROW_COUNT)],
            "dense_0": pa.array(rng.integers(0, 2, ROW_COUNT), mask=np.arange(ROW_COUNT) > 8000),
            "weight": 10 ** rng.uniform(-6, 6, ROW_COUNT),
            "label": pa.array(rng.random(ROW_COUNT), mask=np.arange(ROW_COUNT) == INVALID_ROW),
        }
    )


def create_input(directory, samples, shuffle=False, row_group_size=900):
    data = {"sample_weight": "weight", "max_invalid_rows": 1, "shuffle_buffer_size": 700}
    job = create_job(
        directory,
        tables=TABLES,
        train_data=samples.to_batches(row_group_size),  # Each file is one extent.
        data=data | {"shuffle": shuffle},
        training={"batch_size": 128, "epochs": 2},
        dense_feature_count=1,
        row_group_size=row_group_size,
    )
    return job, list_dataset(job, "train")


def count_steps(job, listing, statistics, commit_steps, host_count=1, thread_count=1):
    """Run a generation that begins at the first of `commit_steps`. Its hosts read ahead."""
    step_count = StepSchedule(job, listing, "train").step_count
    start_step, parts = commit_steps[0], {step: [] for step in commit_steps}
    for host_index in range(host_count):
        collector = CountCollector(job, start_step)
        share = (host_index, host_count, start_step)
        loader = SampleLoader(
            job, listing, "train", *share, thread_count=thread_count, collector=collector
        )
        for step in commit_steps[1:]:
            while loader.next_step < min(step + OPEN_STEP_COUNT, step_count):
                loader.read_messages(loader.next_step)
            parts[step] += collector.begin_commit(range(start_step, step))
        loader.close()
    for previous_step, step in itertools.pairwise(commit_steps):
        statistics = add_host_counts(job, statistics, previous_step, parts[step])
    return statistics


@pytest.mark.parametrize("row_group_size", [900, 5000])
def test_statistics_equal_those_of_numpy(tmp_path, samples, row_group_size):
    job, listing = create_input(tmp_path, samples, row_group_size=row_group_size)
    statistics = count_steps(job, listing, create_statistics(job, ROW_COUNT), [0, 158])
    summary, valid = summarize_input(statistics), samples.filter(samples["label"].is_valid())
    assert summary.sample_count == ROW_COUNT - 1
    expected_rate = np.average(valid["label"], weights=valid["weight"])
    assert summary.labels[0].rate == pytest.approx(expected_rate, rel=1e-5)
    features = {feature.name: feature for feature in summary.features}
    bags = {
        name: [[] if value is None else np.ravel(value) for value in valid[name].to_pylist()]
        for name in features
    }
    for name, feature in features.items():
        null_rate = np.mean([len(bag) == 0 for bag in bags[name]])
        assert feature.null_rate == pytest.approx(null_rate, rel=1e-5)
    for name in ("user", "tags"):
        ids = np.concatenate(bags[name])
        assert features[name].id_count == len(ids)
        assert features[name].distinct_id_count == pytest.approx(len(set(ids)), rel=0.1)


@pytest.mark.parametrize("sketched_extent_count", [4, 100])
@pytest.mark.parametrize("shuffle", [False, True])
def test_each_commit_is_independent_of_hosts_and_resumes(
    tmp_path, monkeypatch, samples, shuffle, sketched_extent_count
):
    monkeypatch.setattr(counter, "MAX_SENT_REGISTER_COUNT", 2048 * sketched_extent_count)
    monkeypatch.setattr(sample_subsets, "MIN_SAMPLING_INTERVAL", 4)
    job, listing = create_input(tmp_path, samples, shuffle)
    statistics = initial = create_statistics(job, ROW_COUNT)
    for steps, host_count, thread_count in (
        ([0, 0, 3, 17], 3, 1),
        ([17, 60], 2, 3),
        ([60, 90], 7, 1),
    ):
        statistics = count_steps(job, listing, statistics, steps, host_count, thread_count)
        assert statistics == count_steps(job, listing, initial, [0, steps[-1]])
    assert statistics == decode_all_rows(job, listing, SkippedRows())[1]
    assert len(statistics.sample_subset) / 8 == pytest.approx(ROW_COUNT / 4, rel=0.1)
    assert (statistics.size.sketched_count <= 4 * 900) == (sketched_extent_count == 4)


@pytest.mark.parametrize(("shuffle", "row_group_size"), [(False, 5000), (True, 900)])
def test_counting_changes_no_sample(tmp_path, samples, shuffle, row_group_size):
    job, listing = create_input(tmp_path, samples, shuffle, row_group_size)
    counted = iterate_batches(job, listing, "train", collector=CountCollector(job))
    for batch, expected in zip(counted, iterate_batches(job, listing, "train"), strict=True):
        assert convert_to_lists(batch) == convert_to_lists(expected)


def test_collector_can_exclude_every_step_that_is_read_ahead():
    assert RECENT_STEP_COUNT > 2 * OPEN_STEP_COUNT
