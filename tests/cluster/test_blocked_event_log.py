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
    host.events.flush(timeout=30)
    with open(descriptor, "rb") as lines:
        assert [json.loads(line)["reason"] for line in lines] == reasons


def test_agent_exits_while_its_event_log_is_blocked(harness, etcd):
    harness.write_job(4)
    harness.add_step_barrier(2)
    agent = harness.start_agent("a", etcd, 1, "--progress-timeout", 20)
    harness.wait_for_fault("barrier")
    os.mkfifo(fifo_path := harness.directory / "fifo")  # Without a reader, `open` blocks.
    path = fifo_path.replace(harness.state_directory / "a" / "events.jsonl")
    try:
        harness.faults.release("barrier")
        summary = agent.get_summary()
    finally:
        path.unlink()
    assert summary["model_digest"] == harness.reference[0]["model_digest"]
