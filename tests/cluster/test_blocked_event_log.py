"""The heartbeat thread aborts a generation that has ended, so an abort should not use the disk."""

import threading
from unittest.mock import Mock

import pytest

from shardembed.cluster.agent import generation_executor


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An abort logs the pause itself")
def test_abort_does_not_write_to_the_event_log_in_the_calling_thread(monkeypatch):
    for name in ("CommandHandler", "ResultSender"):
        monkeypatch.setattr(generation_executor, name, Mock())
    monkeypatch.setattr(generation_executor.GenerationExecutor, "_run_generation", Mock())
    host, writer_threads = Mock(), []
    host.events.append.side_effect = lambda _: writer_threads.append(threading.current_thread())
    begin = Mock(addresses=(host.member.address,))
    executor = generation_executor.GenerationExecutor(host, Mock(), begin, None, Mock())
    executor.abort("no heartbeat from b")
    assert threading.current_thread() not in writer_threads
