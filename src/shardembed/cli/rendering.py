"""A job's status as text: the progress display of `train` and `agent`, and `status`."""

import datetime
import time
from collections.abc import Mapping, Sequence
from types import TracebackType
from typing import Self

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Column, Table
from rich.text import Text

from shardembed.cli.console import error_console
from shardembed.models.evaluation.evaluation_result import METRIC_TITLES, LabelMetrics
from shardembed.telemetry.dynamic_tables import (
    DynamicTables,
    describe_small_tables,
    select_fullest_tables,
)
from shardembed.telemetry.status import DiskStatus, HostStatus, JobStatus

PLAIN_LINE_INTERVAL_SECONDS = 10
MAX_HOST_ROW_COUNT = 32
MAX_TABLE_ROW_COUNT = 16
TABLE_TITLES = {
    "capacity": "Capacity",
    "occupancy": "Occupancy",
    "admission_count": "Admitted",
    "deferral_count": "Deferred",
    "eviction_count": "Evicted",
    "expiration_count": "Expired",
}
# A running job's coordinator produces a status every few seconds.
STALE_STATUS_SECONDS = 15


def format_duration(seconds: float) -> str:
    minutes, whole_seconds = divmod(round(max(seconds, 0)), 60)
    hours, minutes = divmod(minutes, 60)
    if hours:
        return f"{hours} h {minutes:02} min"
    return f"{minutes} min {whole_seconds:02} s" if minutes else f"{whole_seconds} s"


def format_timestamp(timestamp: float) -> str:
    return datetime.datetime.fromtimestamp(timestamp).astimezone().strftime("%Y-%m-%d %H:%M:%S %Z")


def format_phase(status: JobStatus) -> str:
    return f"{status.phase} ({status.waiting_for})" if status.waiting_for else status.phase


def format_deadline(status: JobStatus) -> str | None:
    if status.deadline_time is None or status.remaining_seconds is None:
        return None
    margin = status.deadline_time - status.time - status.remaining_seconds
    return f"{format_duration(abs(margin))} {'before' if margin >= 0 else 'AFTER'} the deadline"


def format_progress_line(status: JobStatus) -> str:
    is_training = status.phase == "training"
    fields: list[object] = [
        status.phase if status.has_ended else format_phase(status),  # The command prints the cause.
        status.step_count and f"step {status.step:,}/{status.step_count:,}",
        status.committed_step is not None and f"committed {status.committed_step:,}",
        status.train_loss is not None and f"loss {status.train_loss:.4f}",
    ]
    if is_training and status.remaining_seconds is not None:
        fields += [
            f"{status.samples_per_second:,.0f} samples/s",
            f"{format_duration(status.remaining_seconds)} left",
            format_deadline(status),
        ]
    if is_training and status.slow_hosts:
        fields.append(f"slow: {', '.join(describe_slow_hosts(status)[:3])}")
    return " | ".join(field for field in fields if isinstance(field, str))


def describe_slow_hosts(status: JobStatus) -> list[str]:
    return [each.describe_slowdown() for each in status.stragglers if each.is_degraded]


def describe_status(status: JobStatus, now: float) -> dict[str, str]:
    """Return the rows of the summary by title."""
    rows = {"Job": status.job_id, "Phase": format_phase(status)}
    if not status.has_ended and now - status.time > STALE_STATUS_SECONDS:
        age = format_duration(now - status.time)
        rows["Phase"] += f", reported {age} ago: the job may not be running"
    rows["Hosts"] = (
        f"{status.host_count} members, {status.spare_count} spares, "
        f"coordinator {status.coordinator or 'not elected'}"
    )
    rows["Generation"] = f"{status.generation}, recoveries: {status.recovery_count}"
    if status.recovery_reason:
        rows["Last recovery"] = status.recovery_reason
    rows["Step"] = f"{status.step:,} of {status.step_count:,} ({status.sample_count:,} samples)"
    if status.train_loss is not None:
        rows["Loss"] = f"{status.train_loss:.4f}"
    if not status.has_ended and status.remaining_seconds is not None:
        finish = format_timestamp(status.time + status.remaining_seconds)
        rows["Throughput"] = f"{status.samples_per_second:,.0f} samples/s"
        rows["Remaining"] = f"{format_duration(status.remaining_seconds)}, until {finish}"
        if deadline := format_deadline(status):
            rows["Remaining"] += f", {deadline}"
    rows["Last commit"] = "none"
    if status.committed_step is not None:
        rows["Last commit"] = f"step {status.committed_step:,}, digest {status.model_digest}"
        if status.commit_time is not None:
            rows["Last commit"] += f", {format_duration(now - status.commit_time)} ago"
    if status.loss_tolerance:
        rows["Loss tolerance"] = str(status.loss_tolerance)
    if status.slow_hosts:
        rows["Slow hosts"] = ", ".join(describe_slow_hosts(status))
    if warning := describe_small_tables(status.dynamic_tables):
        rows["Warning"] = warning
    return rows


def render_hosts(hosts: tuple[HostStatus, ...], slow_hosts: tuple[str, ...]) -> Table:
    """Return one row per host, or the slowest hosts of a large cluster."""
    title = "Milliseconds per step"
    if len(hosts) > MAX_HOST_ROW_COUNT:
        title += f", slowest {MAX_HOST_ROW_COUNT} of {len(hosts)} hosts"
        hosts = tuple(sorted(hosts, key=lambda host: -host.times.own_seconds))[:MAX_HOST_ROW_COUNT]
    numbers = ("Index", "Workers", "Read", "Compute", "Exchange", "Commit")
    table = Table(
        Column("Host", overflow="fold"),
        *(Column(header, justify="right") for header in numbers),
        Column("Waiting for", overflow="fold"),
        title=title,
        title_justify="left",
        box=None,
        pad_edge=False,
    )
    for host in hosts:
        times, is_slow = host.times, host.name in slow_hosts
        parts = (
            times.read_seconds,
            times.compute_seconds,
            times.exchange_seconds,
            times.commit_seconds,
        )
        table.add_row(
            Text(f"{host.name} (slow)" if is_slow else host.name),
            "spare" if host.host_index is None else str(host.host_index),
            str(host.worker_count),
            *(f"{1000 * seconds:.1f}" if times.step_seconds else "" for seconds in parts),
            Text(host.waiting_for),
            style="yellow" if is_slow else None,
        )
    return table


def render_metrics(key_title: str, results: Mapping[int, Mapping[str, LabelMetrics]]) -> Table:
    """Return one row per label and result. A metric that no row has is omitted, except AUC."""
    labels = dict.fromkeys(label for result in results.values() for label in result)
    rows = [(label, key, result[label]) for label in labels for key, result in results.items()]
    names = [
        name
        for name in METRIC_TITLES
        if name == "auc" or any(getattr(metrics, name) is not None for *_, metrics in rows)
    ]
    titles = (key_title, *(METRIC_TITLES[name] for name in names))
    columns = (Column(title, justify="right") for title in titles)
    table = Table(Column("Label", overflow="fold"), *columns, box=None, pad_edge=False)
    for label, key, metrics in rows:
        values = (getattr(metrics, name) for name in names)
        cells = ("undefined" if value is None else f"{value:.5f}" for value in values)
        table.add_row(Text(label), f"{key:,}", *cells)
    return table


def render_dynamic_tables(tables: DynamicTables) -> Table:
    columns = (Column(title, justify="right") for title in TABLE_TITLES.values())
    table = Table(Column("Fullest tables", overflow="fold"), *columns, box=None, pad_edge=False)
    for name, status in select_fullest_tables(tables, MAX_TABLE_ROW_COUNT).items():
        values = (getattr(status, field) for field in TABLE_TITLES)
        cells = (f"{value:.1%}" if isinstance(value, float) else f"{value:,}" for value in values)
        table.add_row(Text(name), *cells, style="yellow" if status.is_too_small else None)
    return table


def render_disks(disks: Sequence[DiskStatus]) -> Table:
    table = Table(
        "Disk of", Column("Commit", no_wrap=True), "Step", "Last exit", box=None, pad_edge=False
    )
    for disk in disks:
        last_exit = "" if disk.exit_status is None else f"{disk.exit_status}: {disk.exit_reason}"
        step = "" if disk.step is None else f"{disk.step:,}"
        table.add_row(Text(disk.name), disk.commit_id, step, Text(last_exit))
    return table


def render_status(status: JobStatus) -> RenderableType:
    summary = Table.grid(
        Column(style="bold", no_wrap=True), Column(overflow="fold"), padding=(0, 2)
    )
    for title, value in describe_status(status, time.time()).items():
        summary.add_row(title, Text(value))
    parts: list[RenderableType] = [summary]
    if evaluations := {event.step: event.metrics for event in status.evaluations}:
        parts += ["", render_metrics("Step", evaluations)]
    if status.dynamic_tables:
        parts += ["", render_dynamic_tables(status.dynamic_tables)]
    if status.hosts:
        parts += ["", render_hosts(status.hosts, status.slow_hosts)]
    if status.disks:
        parts += ["", render_disks(status.disks)]
    return Group(*parts)


class ProgressDisplay:
    """A live bar on a terminal. In a log, one line per change of phase and per interval."""

    def __init__(self, console: Console = error_console) -> None:
        self._console = console
        self._live = Live(console=console, auto_refresh=False, redirect_stdout=False)
        self._is_live = console.is_interactive
        self._printed_phase = ""
        self._printed_time = 0.0
        self._recovery_count = 0
        self._evaluated_step = -1

    def __enter__(self) -> Self:
        if self._is_live:
            self._live.start()
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self._live.stop()

    def update(self, status: JobStatus) -> None:
        self._print_changes(status)
        line = Text(format_progress_line(status), no_wrap=False, overflow="fold")
        if self._is_live:
            bar = ProgressBar(total=status.step_count or None, completed=status.step)
            grid = Table.grid(expand=True)  # A table wraps although the console does not.
            grid.add_row(bar)
            grid.add_row(line)
            self._live.update(grid, refresh=True)
            return
        # During training, `waiting_for` changes several times in every step.
        phase = status.phase if status.phase == "training" else format_phase(status)
        now = time.monotonic()
        if phase != self._printed_phase or now - self._printed_time >= PLAIN_LINE_INTERVAL_SECONDS:
            self._printed_phase, self._printed_time = phase, now
            self._console.print(line)

    def _print_changes(self, status: JobStatus) -> None:
        if status.recovery_reason and status.recovery_count > self._recovery_count:
            self._recovery_count = status.recovery_count
            self._console.print(Text(f"recovery {status.recovery_count}: {status.recovery_reason}"))
        for event in status.evaluations:
            for label, metrics in (
                event.metrics.items() if event.step > self._evaluated_step else ()
            ):
                fields = [f"evaluated {label}", f"step {event.step:,}"] + [
                    f"{title} {value:.4f}"
                    for name, title in METRIC_TITLES.items()
                    if (value := getattr(metrics, name)) is not None
                ]
                self._console.print(Text(" | ".join(fields)))
            self._evaluated_step = max(self._evaluated_step, event.step)
