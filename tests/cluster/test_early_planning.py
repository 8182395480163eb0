"""The coordinator samples the input and starts the planner's process before it needs them."""

import contextlib
import functools
import os
import threading
from unittest.mock import Mock

import psutil
import pytest

from shardembed.cluster.common import listings
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.plans import plan_search, planning
from shardembed.data.description import FileDescriber
from shardembed.data.formats.columnar import ColumnarSource
from shardembed.data.listing import list_dataset
from shardembed.errors import AbortedError, RecoverableError
from shardembed.planner.statistics import collect_statistics
from shardembed.system.threads import start_thread
from tests.support.clusters import wait_until
from tests.support.jobs import create_job


@pytest.fixture
def slow_listing(tmp_path, monkeypatch):
    """Yield a host whose listing waits for the event before it hashes, and that listing's task."""
    job, may_hash = create_job(tmp_path), threading.Event()
    hash_content = ColumnarSource.hash_content
    monkeypatch.setattr(
        ColumnarSource, "hash_content", lambda *args: may_hash.wait() and hash_content(*args)
    )
    monkeypatch.setattr(listings, "is_on_block_device", lambda _: False)
    for name in ("MAX_SMALL_INPUT_BYTES", "MIN_SLOWLY_HASHED_FILE_BYTES"):
        monkeypatch.setattr(listings, name, 0)
    provider = listings.ListingProvider(job, member := Mock(), Mock(), tmp_path, Mock(), Mock())
    provider.coordinator = member
    task = start_thread("prepare", provider.load_listings, Timeouts())
    wait_until(provider.has_unhashed_listings, "the search for files")
    yield Mock(job=job, listing_provider=provider), may_hash, task
    may_hash.set()
    task.result()


def test_input_is_sampled_while_it_is_hashed(slow_listing):
    host, _, task = slow_listing
    evaluation_count = list_dataset(host.job, "eval").sample_count
    expected = collect_statistics(host.job, list_dataset(host.job, "train"), None, evaluation_count)
    assert planning.Planning(host)._get_statistics(None) == expected
    assert not task.done()


def test_finished_listing_ends_the_reading_of_footers(slow_listing, monkeypatch):
    host, may_hash, task = slow_listing
    describe_files, errors = FileDescriber.describe_files, []

    def describe_after_listing(describer, entries):
        if threading.current_thread().name == "statistics":
            may_hash.set()
            task.result()
            errors.append(start_thread("footers", describe_files, describer, entries).exception())
        return describe_files(describer, entries)

    monkeypatch.setattr(FileDescriber, "describe_files", describe_after_listing)
    unhashed = start_thread("statistics", host.listing_provider.load_unhashed_listings)
    assert unhashed.result() is task.result()
    assert [type(error) for error in errors] == [AbortedError]


@pytest.fixture
def wait_for_planner_process():
    earlier_children = set(psutil.Process().children())  # A search may outlive its test.

    def find_process():
        for child in set(psutil.Process().children()) - earlier_children:
            with contextlib.suppress(psutil.NoSuchProcess):
                if plan_search.__name__ in child.cmdline():
                    return child
        return None

    return lambda: wait_until(find_process, "the planner process")


def test_search_runs_in_the_process_that_waits_for_it(wait_for_planner_process):
    search = plan_search.PlanSearch(None, uses_process=True)
    process = wait_for_planner_process()
    search.set_search(os.getpid)
    assert search.task.result() == process.pid


def test_killed_waiting_process_fails_the_search_recoverably(wait_for_planner_process):
    search = plan_search.PlanSearch(None, uses_process=True)
    wait_for_planner_process().kill()
    search.set_search(functools.partial(len, bytes(2**20)))
    with pytest.raises(RecoverableError, match="status -9"):
        search.task.result()


def test_failed_measurement_ends_the_waiting_process(wait_for_planner_process):
    context = planning.Planning(Mock()).start_search_process(64, has_commit=False)
    with pytest.raises(AbortedError), context:
        process = wait_for_planner_process()
        raise AbortedError("the generation has ended")
    wait_until(lambda: not process.is_running(), "the exit of the planner process")
