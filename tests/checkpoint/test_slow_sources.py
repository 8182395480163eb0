"""A receiver abandons a slow source only for copies that the plan can replace."""

import threading

import pytest

from shardembed.checkpoint.redundancy import piece_copier
from shardembed.checkpoint.redundancy.piece_copier import (
    COPY_METHOD,
    CopyRequest,
    CopyResult,
    PieceCopy,
)
from shardembed.transport.methods import call_method
from tests.support.checkpoints import inject_faults


@pytest.mark.parametrize("is_replaceable", [True, False])
def test_receiver_names_the_source_of_an_abandoned_copy(cluster, monkeypatch, is_replaceable):
    cluster.begin_generation(range(2), spares=[2])
    cluster.train()
    source, receiver, is_readable = cluster.hosts[0], cluster.hosts[2], threading.Event()
    path = cluster.list_files("*.full", 0)[0]
    copy = PieceCopy(path.name, path.stat().st_size, source.server.address)
    names = frozenset([copy.name] if is_replaceable else [])
    request = CopyRequest([copy], [], None, 0, [], False, names, expected_bytes_per_second=1e12)
    select_slow_sources = piece_copier.CopyProgress.select_slow_sources

    def check_progress(progress):
        sources = select_slow_sources(progress)
        if progress.partial_bytes and not is_replaceable:
            is_readable.set()
        return sources

    def block_read(name, **context):
        if name == "commit.read" and context["path"] == path:
            is_readable.wait()

    monkeypatch.setattr(piece_copier, "MIN_IDLE_SECONDS", 0)
    monkeypatch.setattr(piece_copier.CopyProgress, "select_slow_sources", check_progress)
    with inject_faults(block_read):
        address = receiver.server.address
        result = call_method(receiver.client, address, COPY_METHOD, request, CopyResult, 60)
        is_readable.set()
    assert result == CopyResult(slow_sources=frozenset([copy.source_address] * is_replaceable))
    assert bool(cluster.list_files(copy.name, 2)) != is_replaceable


def test_request_at_a_third_of_its_expected_rate_is_never_abandoned():
    request = CopyRequest([], [], None, 0, expected_bytes_per_second=300)
    assert not any(request.is_worth_abandoning(each, 0, 100 * each) for each in (1, 10, 1000))
    assert request.is_worth_abandoning(2, 0, 30) and not request.is_worth_abandoning(2, 300, 30)
