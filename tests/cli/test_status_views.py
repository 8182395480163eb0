"""The status as terminal text and as Prometheus metrics."""

import contextlib
import io
import time

import httpx
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families
from rich.console import Console

from shardembed.cli.rendering import ProgressDisplay, render_status
from shardembed.cluster.coordinator.job_status import shorten_status
from shardembed.errors import InvalidJobError
from shardembed.telemetry.dynamic_tables import DynamicTableStatus
from shardembed.telemetry.monitoring import MonitoringServer, StatusCollector
from shardembed.telemetry.resource_usage import Straggler
from shardembed.telemetry.status import HostStatus, JobStatus, StepTimes

EVENT_NAMES = ("admission", "deferral", "rejection", "eviction", "expiration")
SLOW_NAME = '[bold]"slow\\'


def create_status(**fields):
    hosts = tuple(
        HostStatus(name=name, address="", host_index=index, worker_count=4, times=times)
        for name, index, times in (
            ("fast", 0, StepTimes(0.2, 0.001, 0.05, 0.149, 0)),
            (SLOW_NAME, 1, StepTimes(0.2, 0.001, 0.19, 0.009, 0)),
            ("idle", None, StepTimes()),
        )
    )
    now = time.time()
    status = JobStatus(
        job_id="nightly",
        time=now,
        phase="training",
        step=1200,
        step_count=5000,
        train_loss=0.45678,
        samples_per_second=20480.0,
        remaining_seconds=3900,
        deadline_time=now + 3600,
        committed_step=1000,
        commit_time=now - 7200,
        slow_hosts=(SLOW_NAME,),
        stragglers=(Straggler(agent_id="1", name=SLOW_NAME, resource="link", slowdown=9.5),),
        hosts=hosts,
    )
    return msgspec.structs.replace(status, **fields)


def render_text(status):
    console = Console(file=io.StringIO(), width=140)
    console.print(render_status(status))
    return console.file.getvalue()


def test_status_names_the_slow_host_and_the_missed_deadline():
    text = render_text(create_status())
    for expected in (f"{SLOW_NAME} (slow)", "1 h 05 min", "5 min 00 s AFTER", "2 h 00 min ago"):
        assert expected in text
    assert "may not be running" in render_text(JobStatus(job_id="old", time=0))


@pytest.mark.parametrize("is_terminal", [False, True])
def test_progress_display(monkeypatch, is_terminal):
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    console = Console(file=io.StringIO(), width=200, force_terminal=is_terminal)
    with ProgressDisplay(console) as display:
        display.update(JobStatus(job_id="nightly", time=0, waiting_for="2 more hosts"))
        for step in (1200, 1201):
            display.update(create_status(step=step))
    text = console.file.getvalue()
    assert "2 more hosts" in text and f"slow: {SLOW_NAME} (link, 9.5 times slower)" in text
    assert "step 1,200/5,000 | committed 1,000 | loss 0.4568 | 20,480 samples/s" in text
    assert ("1,201" in text) == ("\x1b" in text) == is_terminal


def test_metrics_and_health():
    statuses, health = [create_status(), JobStatus(job_id="new", time=0)], [False, True]
    with (
        contextlib.closing(MonitoringServer("127.0.0.1:0", statuses.pop, health.pop)) as server,
        httpx.Client(base_url=f"http://{server.address}", trust_env=False) as client,
    ):
        assert "committed_step" not in client.get("/metrics").raise_for_status().text
        samples = {
            (sample.name, sample.labels.get("host"), sample.labels.get("part")): sample.value
            for family in text_string_to_metric_families(client.get("/metrics").text)
            for sample in family.samples
        }
        status_codes = [client.get(path).status_code for path in ("/healthz", "/healthz", "/")]
        with pytest.raises(InvalidJobError, match="cannot serve metrics"):
            MonitoringServer(server.address, statuses.pop, health.pop)
    assert samples["shardembed_committed_step", None, None] == 1000
    assert samples["shardembed_host_step_seconds", SLOW_NAME, "compute"] == 0.19
    assert samples["shardembed_host_slow", SLOW_NAME, None] == 1
    assert status_codes == [200, 503, 404]


def test_dynamic_tables_are_in_the_status_and_the_metrics():
    counts = {f"{name}_count": 1234 + index for index, name in enumerate(EVENT_NAMES)}
    roomy = DynamicTableStatus(capacity=1280, key_count=640, occupancy=0.5, **counts)
    tables = {f"table_{index}": roomy for index in range(40)}
    tables["user"] = msgspec.structs.replace(roomy, is_too_small=True)
    status = create_status(dynamic_tables=tables)
    console = Console(file=io.StringIO(), width=300)
    console.print(render_status(shorten_status(status)))
    lines = [" ".join(line.split()) for line in console.file.getvalue().splitlines()]
    assert "user 1,280 50.0% 1,234 1,235 1,237 1,238" in lines
    assert any("'user' is too small" in line and "num_embeddings = 2560" in line for line in lines)
    values = {
        (sample.name, sample.labels.get("table")): sample.value
        for family in StatusCollector(status).collect()
        for sample in family.samples
    }
    assert values["shardembed_table_evictions", "table_39"] == 1237
    assert values["shardembed_table_too_small", "user"] == 1
