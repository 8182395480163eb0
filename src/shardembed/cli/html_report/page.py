"""The values that the report template shows."""

from collections import defaultdict

import jinja2

from shardembed.cli.html_report import charts
from shardembed.cli.rendering import TABLE_TITLES, format_duration, format_timestamp
from shardembed.models.evaluation.evaluation_result import METRIC_TITLES
from shardembed.telemetry.dynamic_tables import describe_small_tables
from shardembed.telemetry.history import STEP_PARTS, JobHistory

PART_TITLES = dict(zip(STEP_PARTS, ("Read", "Compute", "Exchange", "Commit"), strict=True))
MAX_HOST_ROW_COUNT = 64
MAX_COMMIT_ROW_COUNT = 200


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"
    if isinstance(value, int):
        return f"{value:,}"
    return "n/a" if value is None else str(value)


def get_host_milliseconds(history: JobHistory) -> list[tuple[str, list[float]]]:
    """Return each host's time per step part. Hosts that wait least for others come first."""
    hosts = {
        name: {part: 1000 * (means.get_mean(f"{part}_seconds") or 0) for part in STEP_PARTS}
        for name, means in history.means_by_host.items()
    }
    names = sorted(hosts, key=lambda name: hosts[name]["exchange_wait"] - sum(hosts[name].values()))
    return [(name, list(hosts[name].values())) for name in names if any(hosts[name].values())]


def build_evaluation_charts(history: JobHistory) -> list[tuple[str, charts.Chart | None]]:
    """Return one chart for each metric of each label."""
    series: defaultdict[str, list[charts.Point]] = defaultdict(list)
    for step, event in sorted(history.evaluations.items()):
        for label, metrics in event.metrics.items():
            for name, title in METRIC_TITLES.items():
                if (value := getattr(metrics, name)) is not None:
                    series[f"{title} of {label}"].append((step, value))
    step_count = max([1, *history.evaluations])
    return [
        (
            f"{title}: {points[-1][1]:.4f}",
            charts.build_chart({title: points}, step_count, includes_zero=False, is_by_step=True),
        )
        for title, points in series.items()
    ]


def render_page(history: JobHistory, title: str) -> str:
    duration_seconds = max(history.stop_time - history.start_time, 1.0)
    breakdown = {
        part_title: [(x, 1000 * y) for x, y in history.get_series(f"{part}_seconds")]
        for part, part_title in PART_TITLES.items()
    }
    commits = sorted(history.commits.values(), key=lambda event: event.time)
    committed_steps = [(event.time - history.start_time, event.step or 0) for event in commits]
    chart_series = (
        ("Training loss", {"Loss": history.get_series("train_loss")}, False),
        ("Samples per second", {"Throughput": history.get_series("samples_per_second")}, True),
        ("Step breakdown in milliseconds, mean over hosts", breakdown, True),
        ("Committed step", {"Step": committed_steps}, True),
    )
    interruptions = history.get_interruptions()
    hosts, measured = get_host_milliseconds(history), history.measured_tables
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(
        value=format_value,
        duration=format_duration,
        timestamp=format_timestamp,
        x_coordinate=lambda time: charts.get_x_coordinate(
            time - history.start_time, duration_seconds
        ),
    )
    return environment.get_template("template.html").render(
        title=title,
        history=history,
        plot_width=charts.PLOT_WIDTH,
        plot_height=charts.PLOT_HEIGHT,
        charts=build_evaluation_charts(history)
        + [
            (chart_title, charts.build_chart(series, duration_seconds, includes_zero))
            for chart_title, series, includes_zero in chart_series
        ],
        part_titles=PART_TITLES.values(),
        hosts=hosts[:MAX_HOST_ROW_COUNT],
        host_count=len(hosts),
        max_host_milliseconds=max((sum(parts) for _, parts in hosts), default=0),
        commits=commits[-MAX_COMMIT_ROW_COUNT:],
        commit_count=len(commits),
        interruptions=interruptions,
        table_titles=TABLE_TITLES,
        small_table_warning=describe_small_tables(measured.dynamic_tables) if measured else None,
    )
