"""A receiver suspends only slow copies that the plan can replace, and loses none of their bytes."""

import threading

import pytest

from shardembed.checkpoint.files import TRAILER
from shardembed.checkpoint.redundancy import piece_copier
from shardembed.checkpoint.redundancy.piece_copier import (
    COPY_METHOD,
    CopyRequest,
    CopyResult,
    PieceCopy,
    RateMonitor,
)
from shardembed.transport.methods import call_method
from tests.support.checkpoints import inject_faults


@pytest.mark.parametrize("is_replaceable", [True, False])
def test_receiver_suspends_and_resumes_a_slow_copy(cluster, monkeypatch, is_replaceable):
    cluster.begin_generation(range(2), spares=[2])
    cluster.train()
    source, receiver, is_readable = cluster.hosts[0], cluster.hosts[2], threading.Event()
    path = cluster.list_files("*.full", 0)[0]
    copy = PieceCopy(path.name, path.stat().st_size, source.server.address)
    payload_bytes = copy.size - TRAILER.size
    names = frozenset([copy.name] if is_replaceable else [])
    request = CopyRequest([copy], [], None, 0, [], False, 1e12, names)
    select_slow_copies, read_paths = piece_copier.CopyProgress.select_slow_copies, []

    def check_progress(progress):
        copies = select_slow_copies(progress) if len(read_paths) == 2 else ()
        if len(read_paths) == 2 and not is_replaceable:
            is_readable.set()
        return copies

    def block_trailer_read(name, **context):
        if name == "commit.read" and context["path"] == path:
            read_paths.append(path)
            if len(read_paths) == 2:
                is_readable.wait()

    def send_request(request):
        address = receiver.server.address
        return call_method(receiver.client, address, COPY_METHOD, request, CopyResult, 60)

    monkeypatch.setattr(piece_copier, "MIN_IDLE_SECONDS", 0)
    monkeypatch.setattr(piece_copier.CopyProgress, "select_slow_copies", check_progress)
    with inject_faults(block_trailer_read):
        assert send_request(request) == CopyResult(
            slow_copies=((copy, payload_bytes),) * is_replaceable
        )
        is_readable.set()
        if is_replaceable:
            assert not cluster.list_files(copy.name, 2)
            assert send_request(CopyRequest([copy], [], None, 0)) == CopyResult()
    assert cluster.list_files(copy.name, 2)[0].read_bytes() == path.read_bytes()
    assert len(read_paths) == 2  # The payload's only block and the trailer, once each.


def find_suspension_time(get_byte_count, **fields):
    monitor = RateMonitor(CopyRequest([], [], None, 0, expected_bytes_per_second=300, **fields))
    copies = [PieceCopy("piece", 10**6, "source")]
    times = (t for t in range(1000) if monitor.is_suspension_due(copies, t, get_byte_count(t)))
    return next(times, None)


def test_request_is_suspended_once_its_rate_is_under_a_quarter_of_the_expected_one():
    names = frozenset(["piece"])
    assert find_suspension_time(lambda t: 100 * t, replaceable_names=names) is None
    assert find_suspension_time(lambda t: 15 * t, replaceable_names=names) == 2
    assert find_suspension_time(lambda t: 300 * min(t, 50), replaceable_names=names) == 52


def test_copy_whose_substitutes_were_slow_is_suspended_after_retry_seconds():
    assert find_suspension_time(lambda t: 0) is None
    assert find_suspension_time(lambda t: 0, retry_seconds=8) == 9
