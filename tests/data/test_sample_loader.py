import os
import threading
from collections import Counter

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.data.batch import concatenate_batches, permute_batch
from shardembed.data.decoding.decode import decode_table
from shardembed.data.formats import columnar, parquet
from shardembed.data.input_files.files import InputFile
from shardembed.data.listing import Listing, list_dataset, list_files
from shardembed.data.loading import sample_loader as loader_module
from shardembed.data.loading.interleaving import compute_interleaved_order
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.extents import InputReader
from shardembed.data.reading.sampling import read_sample_batches
from shardembed.data.reading.schedule import StepSchedule
from shardembed.errors import AbortedError, InvalidInputError, PeerError
from shardembed.faults import fault_handlers
from tests.support.clusters import wait_until
from tests.support.jobs import create_job, write_job
from tests.support.samples import convert_to_lists, list_bags, read_split


@pytest.fixture(autouse=True)
def use_small_extents(monkeypatch):
    monkeypatch.setattr(columnar, "MIN_EXTENT_ROW_COUNT", 10)


@pytest.fixture
def decoded_row_counts(monkeypatch):
    """The size of every batch that a file reader returns."""
    counts = []
    read_raw_rows = InputReader.read_raw_rows

    def count_rows(*arguments):
        for rows in read_raw_rows(*arguments):
            counts.append(rows.batch.num_rows)
            yield rows

    monkeypatch.setattr(InputReader, "read_raw_rows", count_rows)
    return counts


def create_numbered_job(directory, sample_counts, **options):
    """Return a job whose only ID is the index of the sample in the input."""
    files = np.split(np.arange(sum(sample_counts)), np.cumsum(sample_counts)[:-1])
    return create_job(
        directory,
        tables=[{"name": "index", "num_embeddings": sum(sample_counts), "embedding_dim": 4}],
        train_data=[{"index": indices, "label": indices % 2} for indices in files],
        dense_feature_count=0,
        eval_sample_count=0,
        **options,
    )


def read_on_cluster(job, listing, host_count, start_step=0, is_interleaved=False, thread_count=1):
    """Return the batch of each step, joined from the batches of all hosts."""
    hosts = range(host_count)
    loaders = [
        SampleLoader(
            job, listing, "train", host, host_count, start_step, is_interleaved, None, thread_count
        )
        for host in hosts
    ]
    schedule = loaders[0].schedule
    batches = []
    for step in range(start_step, schedule.step_count):
        sent = [loader.read_messages(step) for loader in loaders]
        parts = []
        for host, loader in enumerate(loaders):
            sample_messages = {
                source: bytes(sent[source][host]) for source in hosts if host in sent[source]
            }
            assert list(sample_messages) == loader.get_source_hosts(step)
            parts.append(loader.assemble_batch(step, sample_messages))
        assert all(
            part.sample_count % schedule.micro_batch_size == 0
            for part in [part for part in parts if part.sample_count][:-1]
        )
        micro_batch_counts = [-(-part.sample_count // schedule.micro_batch_size) for part in parts]
        assert max(micro_batch_counts) - min(micro_batch_counts) <= 1
        batches.append(concatenate_batches(parts))
        assert batches[-1].sample_count == schedule.get_sample_count(step)
    for loader in loaders:
        loader.close()
    return batches


def test_unshuffled_steps_are_the_rows_of_the_sorted_files(tmp_path):
    job = create_numbered_job(tmp_path, [0, 1, 7, 1000], training={"batch_size": 53, "epochs": 2})
    batches = read_on_cluster(job, list_dataset(job, "train"), 3)
    assert [batch.sample_count for batch in batches] == 2 * ([53] * 19 + [1])
    assert concatenate_batches(batches).ids.tolist() == 2 * list(range(1008))


@pytest.mark.parametrize("seed", range(20))
def test_interleaved_steps_do_not_depend_on_host_count_or_resume_step(tmp_path, monkeypatch, seed):
    batch_size, micro_batch_size, row_group_size, read_size, host_count, start_step = (
        np.random.default_rng(seed).integers(1, [90, 12, 70, 40, 9, 4]).tolist()
    )
    job = create_job(
        tmp_path,
        row_group_size=row_group_size,
        data={"shuffle": seed % 2 == 1},
        training={"batch_size": batch_size, "micro_batch_size": micro_batch_size, "epochs": 2},
    )
    listing = list_dataset(job, "train")
    expected = [
        permute_batch(batch, compute_interleaved_order(job, step, batch.sample_count))
        for step, batch in enumerate(iterate_batches(job, listing, "train", start_step), start_step)
    ]
    monkeypatch.setattr(parquet, "MAX_BATCH_ROW_COUNT", read_size)
    actual = read_on_cluster(job, listing, host_count, start_step, is_interleaved=True)
    assert list(map(convert_to_lists, actual)) == list(map(convert_to_lists, expected))


@pytest.mark.parametrize("seed", range(40))
def test_steps_do_not_depend_on_host_count_or_resume_step(tmp_path, monkeypatch, seed):
    rng = np.random.default_rng(seed)

    def draw(low, high):
        return int(rng.integers(low, high))

    job = create_job(
        tmp_path,
        tables=[
            {"name": "a", "num_embeddings": 2 ** draw(0, 41), "embedding_dim": 4},
            {"name": "b", "num_embeddings": 9, "embedding_dim": 4}
            | ({"features": {"b": {"weight_column": "b_weight"}}} if seed % 3 else {}),
        ],
        sample_counts=[draw(0, 120) for _ in range(draw(0, 6))] + [draw(5, 90)],
        row_group_size=draw(1, 70),
        max_bag_length=int(rng.choice([0, 1, 5, 300])),
        eval_sample_count=0,
        data={
            "shuffle": seed % 2 == 1,
            "shuffle_buffer_size": draw(1, 50),
            "sample_weight": "weight" if seed % 5 else None,
            "eval_fraction": 0.3 if seed % 7 < 2 else None,
        },
        training={
            "batch_size": draw(1, 90),
            "micro_batch_size": draw(1, 12),
            "epochs": draw(1, 4),
            "max_steps": draw(0, 30) if seed % 4 == 0 else None,
        },
    )
    listing = list_dataset(job, "train")
    expected = list(iterate_batches(job, listing, "train"))
    if expected and not job.data.shuffle:
        rows = pq.read_table(tmp_path / "train")[: listing.sample_count]
        epoch = concatenate_batches(expected[: -(-listing.sample_count // job.training.batch_size)])
        assert list_bags(epoch) == rows["a"][: epoch.sample_count].to_pylist()
        assert convert_to_lists(epoch) == convert_to_lists(
            decode_table(job, rows[: epoch.sample_count])
        )
    monkeypatch.setattr(parquet, "MAX_BATCH_ROW_COUNT", draw(1, 40))
    monkeypatch.setattr(parquet, "MAX_PREBUFFERED_BYTES", draw(0, 2) << 30)
    monkeypatch.setattr(loader_module, "MAX_BUFFERED_BYTES", draw(0, 5000))
    for host_count in (1, draw(2, 5), draw(5, 20)):
        start_step = draw(0, len(expected) + 1)
        actual = read_on_cluster(job, listing, host_count, start_step, thread_count=draw(1, 5))
        assert [*map(convert_to_lists, actual)] == [*map(convert_to_lists, expected[start_step:])]


def test_each_shuffled_epoch_is_a_different_permutation(tmp_path):
    options = {"data": {"shuffle": True}, "training": {"epochs": 2}, "row_group_size": 100}
    job = create_numbered_job(tmp_path, [1600, 0, 800, 3], **options)
    epochs = read_split(job).ids.reshape(2, -1)
    other_seed = read_split(replace(job, seed=2)).ids.reshape(2, -1)
    for epoch in epochs:
        assert sorted(epoch) == list(range(2403))
        assert len(set(epoch[:32] // 100)) >= 7
        assert np.mean(np.diff(epoch) == 1) < 0.05
    assert np.mean(epochs[0] == epochs[1]) < 0.05
    assert np.mean(epochs == other_seed) < 0.05


def test_shuffled_order_is_stable_across_versions(tmp_path):
    """A changed order would repeat and drop samples in a job that resumes after an upgrade."""
    job = create_numbered_job(tmp_path, [10] * 12, data={"shuffle": True})
    assert read_split(job).ids[:12].tolist() == [98, 99, 90, 94, 26, 24, 29, 20, 42, 46, 41, 40]


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("row_group_size", [1, 50, 1000])
def test_each_row_is_decoded_once(tmp_path, decoded_row_counts, is_shuffled, row_group_size):
    options = {"row_group_size": row_group_size, "data": {"shuffle": is_shuffled}}
    job = create_numbered_job(tmp_path, [1000, 300], **options)
    read_on_cluster(job, list_dataset(job, "train"), 7, thread_count=2)
    assert sum(decoded_row_counts) == 1300


def test_resuming_does_not_open_finished_files(tmp_path):
    job = create_numbered_job(tmp_path, [64, 64])
    listing = list_dataset(job, "train")
    (tmp_path / "train/part-00000.parquet").unlink()
    assert [batch.ids[0] for batch in iterate_batches(job, listing, "train", 2)] == [64, 96]


def test_lookahead_is_bounded(tmp_path, monkeypatch, decoded_row_counts):
    monkeypatch.setattr(loader_module, "MAX_BUFFERED_BYTES", 1000)
    monkeypatch.setattr(parquet, "MAX_BATCH_ROW_COUNT", 64)
    job = create_numbered_job(tmp_path, [6400], row_group_size=6400)
    for step, _ in enumerate(iterate_batches(job, list_dataset(job, "train"), "train")):
        assert sum(decoded_row_counts) <= 32 * step + 400


def test_lookahead_grows_with_the_steps_since_the_start(tmp_path, decoded_row_counts):
    job = create_numbered_job(tmp_path, [32 * 120], row_group_size=32)
    loader = SampleLoader(job, list_dataset(job, "train"), "train", 110, 120, start_step=10)
    for step in range(10, 70):
        assert loader.read_messages(step) == {}
        if step < 50:  # Its only extent is that of step 110.
            assert not (loader.may_decode(loader.states[0]) or decoded_row_counts)
    wait_until(lambda: decoded_row_counts, "the read ahead")
    loader.close()


@pytest.mark.parametrize(
    ("yields_to_workers", "row_group_size", "expected_increment"),
    [(True, 128, 10), (True, 64, 0), (False, 128, 0)],
)
def test_only_a_thread_with_large_batches_takes_the_priority_of_workers(
    tmp_path, monkeypatch, yields_to_workers, row_group_size, expected_increment
):
    monkeypatch.setattr(loader_module, "MIN_LOW_PRIORITY_ID_COUNT", 128)
    job, niceness = create_numbered_job(tmp_path, [1280], row_group_size=row_group_size), os.nice(0)
    listing = list_dataset(job, "train")
    loader = SampleLoader(job, listing, "train", 0, 1, 0, yields_to_workers=yields_to_workers)
    loader.read_messages(0)
    thread_niceness = os.getpriority(os.PRIO_PROCESS, loader.threads[0].native_id)
    loader.close()
    assert (thread_niceness, os.nice(0)) == (min(niceness + expected_increment, 19), niceness)


def test_schedule_of_ten_billion_samples_on_a_thousand_hosts(tmp_path):
    job = load_job(write_job(tmp_path), ["training.batch_size=256000", "data.shuffle=true"])
    files = tuple(InputFile(0, str(index), 0, 0, ((8000, 1250),)) for index in range(1000))
    schedule = StepSchedule(job, Listing("train", files, 0, 10**10, ""), "train")
    step = schedule.step_count - 2
    sample_counts = Counter()
    for run in schedule.get_runs(step, 0, 256000):
        for host, part in schedule.split_run(step, run, 1000):
            sample_counts[host] += part.stop - part.start
    assert sample_counts == dict.fromkeys(range(1000), 256)
    assert len(schedule.get_runs(step, *schedule.get_host_range(step, 999, 1000))) <= 16


def test_invalid_id_is_raised_after_the_earlier_steps(tmp_path):
    path = write_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": 10, "embedding_dim": 4}],
        train_data=[{"item": [1] * 70 + [10], "label": [0] * 71}],
        dense_feature_count=0,
    )
    job = load_job(path)
    batches = iterate_batches(job, list_dataset(job, "train"), "train")
    assert [next(batches).sample_count, next(batches).sample_count] == [32, 32]
    with pytest.raises(InvalidInputError, match=r"00000.parquet, row 70, feature 'item': ID 10 "):
        next(batches)


@pytest.mark.parametrize("max_invalid_rows", [0, 1, 2, 3])
def test_threads_report_the_first_excess_invalid_row(tmp_path, max_invalid_rows):
    invalid_rows, ids = [70, 85, 95, 130], np.ones(200, np.int64)
    ids[invalid_rows] = 10
    job = create_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": 10, "embedding_dim": 4}],
        train_data=[{"item": ids, "label": 0 * ids}],
        dense_feature_count=0,
        row_group_size=10,
        data={"max_invalid_rows": max_invalid_rows},
    )
    loader = SampleLoader(job, list_dataset(job, "train"), "train", 0, 1, 0, thread_count=4)
    row = invalid_rows[max_invalid_rows]
    for step in range(row // 32):
        loader.read_messages(step)
    with pytest.raises(InvalidInputError, match=f"row {row}, feature 'item'"):
        loader.read_messages(row // 32)
    loader.close()


def test_close_unblocks_a_reader_while_the_file_read_hangs(tmp_path):
    job = create_job(tmp_path)
    is_reading, may_continue = threading.Event(), threading.Event()

    def hang(name, **context):
        is_reading.set()
        may_continue.wait()

    fault_handlers.append(hang)
    try:
        loader = SampleLoader(job, list_dataset(job, "train"), "train", 0, 1, 0)
        threading.Thread(target=lambda: is_reading.wait() and loader.close()).start()
        with pytest.raises(AbortedError):
            loader.read_messages(0)
    finally:
        may_continue.set()
        fault_handlers.remove(hang)
    loader.threads[0].join()


def test_missing_repeated_and_truncated_sample_messages_are_refused(tmp_path):
    job = create_job(tmp_path)
    loader = SampleLoader(job, list_dataset(job, "train"), "train", 0, 1, 0)
    sample_message = loader.read_messages(0)[0]
    loader.close()
    for sample_messages in (
        {},
        {0: sample_message, 1: sample_message},
        {0: sample_message[:-8]},
        {0: sample_message[:5]},
    ):
        with pytest.raises(PeerError):
            loader.assemble_batch(0, sample_messages)


def test_eval_fraction_holds_out_the_last_rows(tmp_path):
    job = create_numbered_job(tmp_path, [70, 30], data={"eval_fraction": 0.45, "shuffle": True})
    assert sorted(read_split(job).ids) == list(range(55))
    assert read_split(job, "eval").ids.tolist() == list(range(55, 100))


def test_job_without_eval_data_has_no_eval_step(tmp_path):
    job = create_numbered_job(tmp_path, [5])
    assert list(iterate_batches(job, list_dataset(job, "eval"), "eval")) == []


@pytest.mark.parametrize("sample_count", [1, 100, 1599, 5000])
def test_statistics_sample_is_distinct_and_spread(tmp_path, sample_count):
    job = create_numbered_job(tmp_path, [1000, 0, 600])
    ids = concatenate_batches(
        read_sample_batches(job, list_dataset(job, "train"), sample_count)
    ).ids
    assert len(set(ids)) == len(ids) == min(sample_count, 1600)
    assert sample_count == 1 or set(ids // 400) == {0, 1, 2, 3}


def test_other_files_are_read_without_labels(tmp_path):
    job = create_numbered_job(tmp_path, [50])
    pq.write_table(pq.read_table(tmp_path / "train", columns=["index"]), tmp_path / "new.parquet")
    patterns = [str(tmp_path / "new.parquet")]
    (file,) = list_files(job, patterns, False)
    batches = InputReader(job, patterns, False).read_batches(file, 0, file.row_count)
    assert concatenate_batches(list(batches)).ids.tolist() == list(range(50))
