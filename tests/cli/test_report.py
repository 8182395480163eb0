import json
import math
import os
import re
import shutil
import subprocess

import pytest

from shardembed.cli.html_report.page import render_page
from shardembed.telemetry.history import read_history
from tests.support.exports import run_command

START_TIME = 1_700_000_000
MARKUP = '<img src="x"><script>document.body.remove()</script>&'


def write_events(directory, host_count=3, duration_seconds=600):
    """A job whose host 1 is slow, and which pauses for 20 seconds after a fault."""
    fault_second = duration_seconds // 2
    for host_index in range(host_count):
        events = [(0, "training_started", {"generation": 1, "step": 0, "host_count": host_count})]
        for second in range(2, duration_seconds, 2):
            if fault_second < second < fault_second + 20:
                continue
            compute_seconds = 0.15 if host_index == 1 else 0.08
            fields = {
                "train_loss": 0.45 + 0.25 * math.exp(-second / 100),
                "samples_per_second": 20_000 + 900 * math.sin(second / 9),
                "read_wait_seconds": 0.002,
                "compute_seconds": compute_seconds,
                "exchange_wait_seconds": 0.19 - compute_seconds,
                "commit_wait_seconds": 0.008,
            }
            events.append((second, "progress", fields))
            if second % 60 == 0:
                fields = {"step": 5 * second, "model_digest": f"{second:016x}"}
                events.append((second, "step_committed", fields))
        events += [
            (fault_second, "training_paused", {"reason": MARKUP, "step": 1530, "is_fault": True}),
            (
                fault_second + 20,
                "training_started",
                {"generation": 2, "step": 1500, "host_count": 2},
            ),
            (duration_seconds, "job_finished", {"summary": {"eval_auc": 0.75, MARKUP: MARKUP}}),
        ]
        lines = [
            json.dumps({"event": name, "time": START_TIME + second + host_index / 1e4, **fields})
            for second, name, fields in events
        ]
        (directory / f"host-{host_index}").mkdir(parents=True)
        (directory / f"host-{host_index}" / "events.jsonl").write_text("\n".join(lines) + '\n{"eve')


def test_history_merges_the_hosts(tmp_path):
    write_events(tmp_path)
    history = read_history([tmp_path, tmp_path / "host-0"])
    (interruption,) = history.get_interruptions()
    assert interruption.resumption.time - interruption.pause.time == 20
    assert interruption.replayed_step_count == 30
    assert [commit.step for commit in history.commits.values()] == list(range(300, 3000, 300))
    assert history.get_series("compute_seconds")[0] == (2, pytest.approx(0.31 / 3))
    assert history.invalid_line_count == 3


@pytest.mark.parametrize(
    "event",
    [
        {"event": "agent_started", "pid": 1},
        {"event": "progress", "train_loss": 0, "samples_per_second": 0, "compute_seconds": 0},
        {"event": "step_committed", "step": 0},
        {"event": "agent_stopped", "message": MARKUP},
    ],
)
def test_page_of_a_single_event(tmp_path, event):
    (tmp_path / "events.jsonl").write_text(json.dumps(event | {"time": START_TIME}))
    page = render_page(read_history([tmp_path]), MARKUP)
    assert "finished" in page and "<script" not in page and "nan" not in page


def test_restart_after_a_crash_of_all_agents_is_an_interruption(tmp_path):
    events = [
        {"event": "training_started", "time": 10, "generation": 1, "step": 0},
        {"event": "progress", "time": 14, "train_loss": 0.5},
        {"event": "training_started", "time": 50, "generation": 2, "step": 0},
    ]
    (tmp_path / "events.jsonl").write_text("\n".join(map(json.dumps, events)))
    (interruption,) = read_history([tmp_path]).get_interruptions()
    assert (interruption.pause.time, interruption.resumption.time) == (14, 50)


def test_continuation_of_a_finished_job_is_no_interruption(tmp_path):
    events = [
        {"event": "training_started", "time": 10, "generation": 1, "step": 0},
        {"event": "job_finished", "time": 14, "summary": {}},
        {"event": "training_started", "time": 50, "generation": 2, "step": 8},
    ]
    (tmp_path / "events.jsonl").write_text("\n".join(map(json.dumps, events)))
    assert read_history([tmp_path]).get_interruptions() == []


def test_directory_without_events_is_refused(tmp_path):
    assert "events.jsonl" in run_command("report", tmp_path, expected_status=2).stderr


@pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not on PATH")
def test_page_in_a_browser(tmp_path):
    write_events(tmp_path / "state")
    run_command("report", tmp_path / "state", "--output", tmp_path / "report.html")
    options = [
        *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"),
        *("--disable-background-networking", "--disable-component-update"),
        *("--host-resolver-rules=MAP * ~NOTFOUND", f"--user-data-dir={tmp_path / 'profile'}"),
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ]
    command = ["chromium", *options, "--dump-dom", (tmp_path / "report.html").as_uri()]
    document = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert document.count("<svg") == 4 and document.count("<path") == 7
    assert not re.search(r"<(script|img|link)|(src|href)=\"(?!x)", document)
    assert document.count("&lt;script&gt;") == 7
    assert re.findall(r">(host-\d)<", document)[0] == "host-1"
