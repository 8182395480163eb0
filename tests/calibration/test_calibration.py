import math
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from shardembed.calibration import host as calibration
from shardembed.calibration import links
from shardembed.calibration.host import count_stored_bytes, describe_host
from shardembed.calibration.links import measure_link
from shardembed.errors import InvalidJobError
from shardembed.planner.cluster import parse_bandwidth, parse_byte_count
from shardembed.system.linux import read_memory_limit
from tests.support.engines import fork_pools
from tests.support.mesh import connect_meshes


@pytest.mark.parametrize("host_count", [1, 2, 4])
def test_all_hosts_measure_the_same_link_and_keep_their_workers(host_count):
    with (
        fork_pools(host_count, 2) as pools,
        connect_meshes(host_count) as meshes,
        ThreadPoolExecutor(host_count) as executor,
    ):
        links = set(executor.map(measure_link, meshes, pools, [0.02] * host_count))
        assert all(pool.is_idle for pool in pools)
    (link,) = links
    assert link.bytes_per_second > 0 and link.message_seconds > 0 and link.latency_seconds >= 0


@pytest.mark.parametrize(("max_seconds", "expected"), [(0, [5, 5]), (math.inf, [5, 16, 5, 16])])
def test_slow_empty_exchanges_are_repeated_less(monkeypatch, max_seconds, expected):
    time_series, counts = links.SeriesGraph.time_series, defaultdict(list)

    def record_series(graph, engine, series, *arguments):
        if not series.message_bytes:
            counts[graph].append(series.exchange_count)
        return time_series(graph, engine, series, *arguments)

    monkeypatch.setattr(links.SeriesGraph, "time_series", record_series)
    monkeypatch.setattr(links, "MAX_LATENCY_SERIES_SECONDS", max_seconds)
    with fork_pools(3, 1) as pools, connect_meshes(3) as meshes, ThreadPoolExecutor(3) as executor:
        (link,) = set(executor.map(measure_link, meshes, pools, [0] * 3))
    assert list(counts.values()) == [expected] * 3 and link.message_seconds > 0


@pytest.mark.parametrize(
    ("membership", "limits", "expected"),
    [
        ("0::/job/step", {"job/memory.max": "1000", "job/step/memory.max": "max"}, 1000),
        ("0::/", {"memory.max": "2000"}, 2000),
        ("0::/job", {"memory.high": "1500", "job/memory.max": "2000"}, 1500),
        ("0::/", {"memory.high": "max", "memory.max": "2000"}, 2000),
        ("5:cpu,cpuacct:/a\n4:memory:/a", {"memory/memory.limit_in_bytes": "3000"}, 3000),
        ("0::/job", {"job/memory.max": "max"}, psutil.virtual_memory().total),
    ],
)
def test_the_memory_limit_is_the_lowest_of_the_cgroups(tmp_path, membership, limits, expected):
    for name, text in {**limits, "membership": membership}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert read_memory_limit(tmp_path / "membership", tmp_path) == expected


@pytest.mark.parametrize(
    ("physical_gib", "limit_gib", "expected_gib"), [(4, 4, 3.5), (64, 64, 62), (64, 8, 8)]
)
def test_agents_share_the_memory_that_the_system_leaves(
    tmp_path, monkeypatch, physical_gib, limit_gib, expected_gib
):
    memory = psutil.virtual_memory()._replace(total=physical_gib * 2**30)
    monkeypatch.setattr(psutil, "virtual_memory", lambda: memory)
    monkeypatch.setattr(calibration, "read_memory_limit", lambda: limit_gib * 2**30)
    host = describe_host(3, tmp_path, local_host_count=4)
    assert (host.worker_count, host.memory_bytes) == (3, expected_gib * 2**30 / 4)
    assert host.disk_bytes > 0 and host.core_count > 0


def test_sizes_and_rates_are_parsed():
    assert [parse_bandwidth(text) for text in ("5gbit", "0.5 Mbit/s")] == [625e6, 62500]
    assert [parse_byte_count(text) for text in ("64GiB", "1.5kB", "7")] == [2**36, 1500, 7]


@pytest.mark.parametrize("text", ["", "5", "0gbit", "-1gbit", "5GB", "fast", "1e3gbit"])
def test_an_invalid_rate_is_named(text):
    with pytest.raises(InvalidJobError, match=f"5gbit, got '{text}'"):
        parse_bandwidth(text)


def test_stored_bytes_omit_hard_links_and_files_that_are_deleted_meanwhile(tmp_path):
    for name, size in (("commits", 100), ("snapshots", 20)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "segment").write_bytes(bytes(size))
    (tmp_path / "snapshots" / "linked").hardlink_to(tmp_path / "commits" / "segment")
    (tmp_path / "commits" / "deleted").symlink_to("absent")  # It is listed, but `stat` fails.
    assert count_stored_bytes(tmp_path) == 120
