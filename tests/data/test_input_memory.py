"""The samples that an agent holds beyond their planned size count toward its host's budget."""

import contextlib
import gc
import threading

import numpy as np
import pyarrow as pa
import pytest

from shardembed.data.formats import parquet
from shardembed.data.listing import list_dataset
from shardembed.data.loading import sample_loader
from shardembed.data.loading.input_memory import InputMemory
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.errors import WorkerError
from shardembed.planner.statistics import collect_statistics
from shardembed.system import arrow_memory
from shardembed.system.arena import Arena
from shardembed.training.samples import SampleBuffer
from tests.support.jobs import create_job

MIB = 2**20
BATCH_SIZE, STEP_COUNT, LARGE_STEP = 256, 8, 5
LARGE_ID_COUNT = BATCH_SIZE * 2**14  # 32 MiB as keys.


def create_uneven_job(directory, shuffle):
    lengths = np.full((STEP_COUNT, BATCH_SIZE), 2)
    lengths[LARGE_STEP] = LARGE_ID_COUNT // BATCH_SIZE
    offsets = np.append(0, np.cumsum(lengths))
    item = pa.LargeListArray.from_arrays(offsets, np.zeros(offsets[-1], np.int32))
    return create_job(
        directory,
        tables=[{"name": "item", "num_embeddings": 1024, "embedding_dim": 4, "dynamic": True}],
        train_data=[{"item": item, "label": np.arange(len(item)) % 2}],
        dense_feature_count=0,
        eval_sample_count=0,
        row_group_size=len(item),
        training={"batch_size": BATCH_SIZE},
        data={"shuffle": shuffle, "shuffle_buffer_size": BATCH_SIZE},
    )


@pytest.mark.parametrize("shuffle", [False, True])
@pytest.mark.parametrize("max_bytes", [8 * MIB, 256 * MIB])
def test_large_step_is_decoded_only_within_the_budget(tmp_path, monkeypatch, shuffle, max_bytes):
    monkeypatch.setattr(parquet, "read_available_memory", lambda: 0)
    job, budget = create_uneven_job(tmp_path, shuffle), Arena().budget
    budget.set_limit(max_bytes)
    memory, listing = InputMemory(budget, MIB), list_dataset(job, "train")
    initial_bytes = pa.total_allocated_bytes()
    with contextlib.closing(SampleLoader(job, listing, "train", 0, 1, 0, memory=memory)) as loader:
        is_too_large = max_bytes < 8 * LARGE_ID_COUNT
        for step in range(LARGE_STEP):
            loader.read_messages(step)
            if is_too_large and step == LARGE_STEP - 2:
                loader.threads[0].join()  # It fails while it reads ahead.
        if is_too_large:
            with pytest.raises(WorkerError, match="out of memory"):
                loader.read_messages(LARGE_STEP)
            assert pa.total_allocated_bytes() - initial_bytes < 20 * MIB
        else:
            assert len(loader.read_messages(LARGE_STEP)[0]) > 8 * LARGE_ID_COUNT
            assert max_bytes - budget.count_free_bytes() > 8 * LARGE_ID_COUNT
    assert budget.count_free_bytes() == max_bytes


def test_shared_copy_of_the_messages_counts_until_it_is_released():
    arena = Arena()
    arena.budget.set_limit(8 * MIB)
    buffer = SampleBuffer(arena, InputMemory(arena.budget, 4 * MIB))
    buffer.copy_messages({0: bytes(3 * MIB)}, 2)
    assert arena.budget.count_free_bytes() == 8 * MIB
    offsets, lengths = buffer.copy_messages({2: b"a" * 6 * MIB, 0: b"bc"}, 3)
    assert arena.memory[offsets[0] :][: lengths[0]] == b"bc"
    assert arena.memory[offsets[2] :][: lengths[2]] == b"a" * 6 * MIB
    assert arena.budget.count_free_bytes() < 6 * MIB
    with pytest.raises(WorkerError, match="out of memory"):
        buffer.copy_messages({0: bytes(13 * MIB)}, 1)
    buffer.release()
    assert arena.budget.count_free_bytes() == 8 * MIB


def create_uniform_job(directory, row_group_size, **sections):
    """A row group of 4,096 rows has 16 MiB of keys, and a step has 1 MiB."""
    offsets = np.arange(8192 + 1) * 512
    item = pa.LargeListArray.from_arrays(offsets, np.zeros(offsets[-1], np.int32))
    return create_job(
        directory,
        tables=[{"name": "item", "num_embeddings": 1024, "embedding_dim": 4, "dynamic": True}],
        train_data=[{"item": item, "label": np.arange(len(item)) % 2}],
        dense_feature_count=0,
        eval_sample_count=0,
        row_group_size=row_group_size,
        training={"batch_size": BATCH_SIZE},
        **sections,
    )


@pytest.mark.parametrize("row_group_size", [2048, 4096])  # Arrow, and the page decoder.
def test_uniform_rows_draw_nothing_from_the_budget(tmp_path, monkeypatch, row_group_size):
    monkeypatch.setattr(sample_loader, "MAX_BUFFERED_BYTES", 2 * MIB)
    job, budget = create_uniform_job(tmp_path, row_group_size), Arena().budget
    budget.set_limit(1)
    memory, listing = InputMemory(budget, (2 + 4) * MIB), list_dataset(job, "train")
    with contextlib.closing(SampleLoader(job, listing, "train", 0, 1, 0, memory=memory)) as loader:
        for step in range(8192 // BATCH_SIZE):
            assert len(loader.read_messages(step)[0]) > MIB
    assert not budget.is_exceeded


@pytest.fixture
def disable_garbage_collection():
    """A full collection is rare in an agent, since Arrow's buffers do not count toward it."""
    gc.collect()
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("disable_garbage_collection")
@pytest.mark.parametrize("method_name", ["record_activity", "encode_run"])
def test_loader_that_is_closed_within_a_batch_retains_no_samples(
    tmp_path, monkeypatch, method_name
):
    job, method = create_uniform_job(tmp_path, 2048), getattr(SampleLoader, method_name)

    def close_and_call(loader, *arguments):
        loader.close()
        method(loader, *arguments)

    monkeypatch.setattr(SampleLoader, method_name, close_and_call)
    listing, initial_bytes = list_dataset(job, "train"), pa.total_allocated_bytes()
    loader = SampleLoader(job, listing, "train", 0, 1, 0)
    loader.threads[0].join()
    assert pa.total_allocated_bytes() - initial_bytes < MIB / 2


@pytest.mark.usefixtures("disable_garbage_collection")
def test_error_of_a_loader_retains_no_samples(tmp_path):
    job, budget = create_uniform_job(tmp_path, 2048, data={"shuffle": True}), Arena().budget
    budget.set_limit(1)
    listing, initial_bytes = list_dataset(job, "train"), pa.total_allocated_bytes()
    loader = SampleLoader(job, listing, "train", 0, 1, 0, memory=InputMemory(budget, MIB))
    with pytest.raises(WorkerError, match="out of memory"), contextlib.closing(loader):
        loader.read_messages(0)
    assert pa.total_allocated_bytes() - initial_bytes < MIB / 2


@pytest.mark.parametrize("available_bytes", [200 * MIB, 2**34])
def test_pages_of_large_batches_are_released_only_if_memory_is_low(
    tmp_path, monkeypatch, available_bytes
):
    job, threads = create_uniform_job(tmp_path, 2048), []
    monkeypatch.setattr(arrow_memory, "read_available_memory", lambda: available_bytes)
    monkeypatch.setattr(
        arrow_memory, "release_arrow_memory", lambda: threads.append(threading.current_thread())
    )
    listing, is_low = list_dataset(job, "train"), available_bytes < 2**30
    collect_statistics(job, listing)
    assert (threading.current_thread() in threads) == is_low
    with contextlib.closing(SampleLoader(job, listing, "train", 0, 1, 0)) as loader:
        for step in range(8192 // BATCH_SIZE):
            loader.read_messages(step)
    assert (loader.threads[0] in threads) == is_low
