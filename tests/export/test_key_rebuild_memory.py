"""A warm start that rebuilds a dynamic table needs memory beside the shards, which plans count."""

import json
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from shardembed.cluster.coordinator.generation.model_publisher import ModelPublisher
from shardembed.config.tables import build_table_layouts
from shardembed.export.initialization.warm_start import read_warm_start_index
from shardembed.export.keys.transfer import KeyTransfer, compute_rebuild_bytes
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.reader import create_table_readers
from shardembed.export_format.rows import get_table_region
from shardembed.numerics.key_directory.buckets import create_buckets
from shardembed.reference.trainer import run_reference
from tests.support.dynamic_tables import create_keyed_job, draw_keyed_samples, list_tables
from tests.support.exports import run_command

STORED_CAPACITY, LARGE_CAPACITY = 2**20, 2**24


def create_night(directory, name, item_capacity, **sections):
    tables = list_tables()
    tables[-1]["num_embeddings"] = item_capacity
    return create_keyed_job(directory / name, draw_keyed_samples(8, len(name)), tables, **sections)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("nights")
    run_reference(create_night(directory, "first", STORED_CAPACITY), directory / "model")
    return directory


def create_next_night(directory, capacity):
    warm_start = {"path": str(directory / "model")}
    return create_night(directory, f"rows-{capacity}", capacity, warm_start=warm_start)


def create_transfer(job):
    index = read_warm_start_index(job)
    readers = create_table_readers(ExportDirectory(job.warm_start.path), index.tables, index.parts)
    layouts = build_table_layouts(job, 0)
    return KeyTransfer(job, layouts, index, {each.layout.name: each for each in readers})


def measure_peak_bytes(function):
    tracemalloc.start()
    try:
        function()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_reserved_bytes_cover_the_measured_peak(directory):
    job = create_next_night(directory, LARGE_CAPACITY)
    create_transfer(create_next_night(directory, 256)).rebuild_tables()  # Loads the kernels.
    peak_bytes = measure_peak_bytes(create_transfer(job).rebuild_tables)
    listing = SimpleNamespace(sample_count=0)
    host = SimpleNamespace(job=job, get_prepared_job=lambda: SimpleNamespace(eval_listing=listing))
    publisher = ModelPublisher(host, None)
    assert publisher.get_reserved_bytes() == 0  # As on a resume.
    publisher._warm_start = index = read_warm_start_index(job)
    assert 13.5 * LARGE_CAPACITY < peak_bytes < publisher.get_reserved_bytes() < peak_bytes + 2**28
    assert compute_rebuild_bytes(create_next_night(directory, STORED_CAPACITY), index) == 0


def test_plan_refuses_hosts_without_memory_for_the_keys(directory):
    row_count = 2**30
    create_next_night(directory, row_count)
    command = ("plan", directory / f"rows-{row_count}" / "job.toml", "--hosts", 64)
    command += ("--host-memory", "8GiB")
    stderr = run_command(*command, expected_status=2).stderr
    assert "13.8 GiB of each host is reserved for warm_start.path" in " ".join(stderr.split())
    result = json.loads(run_command(*command[:-1], "24GiB", "--json").stdout)
    assert result["warm_start_memory_bytes"] > 13.5 * row_count
    assert result["max_host_memory_bytes"] < 8 * 2**30
    missing = f"warm_start.path={directory / 'next'}"
    assert "is not counted" in run_command(*command, "--set", missing).stderr


@pytest.mark.parametrize("capacity", [1000, STORED_CAPACITY, LARGE_CAPACITY + 1000])
def test_selected_buckets_equal_those_of_the_whole_table(directory, capacity):
    job = create_next_night(directory, capacity)
    layout = build_table_layouts(job, 0)[-2]
    expected, words = (create_buckets(layout.row_count, layout.width) for _ in range(2))
    used_rows = []
    for chunk in create_transfer(job).iterate_chunks(get_table_region(len(job.tables), layout)):
        expected[chunk.row_ids] = chunk.weights.view(np.uint32)
        used_rows += chunk.row_ids.tolist()
    rows, transfer = np.array(sorted(used_rows)[:: len(used_rows) // 8]), create_transfer(job)
    assert measure_peak_bytes(lambda: transfer.load_selected_buckets(rows, words)) < 2**26
    assert expected[rows].any(axis=1).all() and np.array_equal(words[rows], expected[rows])
