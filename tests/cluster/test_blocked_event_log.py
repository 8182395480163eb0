"""The heartbeat thread and the control loop log events, so a blocked disk must not stop them."""

import json
import os
from unittest.mock import Mock

from shardembed.cluster.agent import generation_executor
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import EVENT_FILE_NAME, EventLog, WaitingEvent


def test_abort_returns_while_the_event_log_blocks(monkeypatch, tmp_path):
    for name in ("CommandHandler", "ResultSender"):
        monkeypatch.setattr(generation_executor, name, Mock())
    monkeypatch.setattr(generation_executor.GenerationExecutor, "_run_generation", Mock())
    os.mkfifo(path := tmp_path / EVENT_FILE_NAME)  # Opening it blocks until it has a reader.
    host = Mock(events=EventLog(tmp_path))
    host.recorder.progress.step, host.timeouts.probe_seconds = 7, 0
    begin = Mock(addresses=(host.member.address,))
    executor = generation_executor.GenerationExecutor(host, Mock(), begin, None, Mock())
    reasons = ["no heartbeat from b", *map(str, range(40))]

    def append_events():
        executor.abort(reasons[0])
        for reason in reasons[1:]:
            host.events.append(WaitingEvent(reason=reason))

    try:
        start_thread("events", append_events).result(timeout=30)
    finally:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    host.events.flush()
    with open(descriptor, "rb") as lines:
        assert [json.loads(line)["reason"] for line in lines] == reasons
