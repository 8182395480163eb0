"""The text output of `shardembed plan`."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from shardembed.planner.cluster import format_byte_count
from shardembed.planner.cost.estimate import Estimate
from shardembed.planner.exchange_settings import PlanResult
from shardembed.planner.explanation import Alternative, TableExplanation

MAX_LISTED_TABLE_COUNT = 30
MAX_LISTED_HOST_COUNT = 16
MAX_NAMED_HOST_COUNT = 4


def build_table(
    title: str, headers: Sequence[str], rows: Iterable[Sequence[str]], text_columns: Sequence[int]
) -> Table:
    table = Table(title=title, title_justify="left", title_style="bold", box=None, pad_edge=False)
    for index, header in enumerate(headers):
        table.add_column(
            header, justify="left" if index in text_columns else "right", overflow="fold"
        )
    for row in rows:
        table.add_row(*map(Text, row))
    return table


def format_milliseconds(seconds: float) -> str:
    return f"{seconds * 1e3:,.1f} ms"


def format_kilobytes(byte_count: float) -> str:
    return f"{byte_count / 1e3:,.2f} kB"


def render_summary(result: PlanResult, reserved_bytes: int) -> Table:
    plan, estimate = result
    limit = "link" if estimate.link_seconds > estimate.compute_seconds else "workers"
    phases = ", ".join(
        f"{name.replace('_', ' ')} {byte_count / 1e3:,.2f}"
        for name, byte_count in estimate.phase_bytes_per_sample.items()
    )
    rows = {
        "Step time": f"{format_milliseconds(estimate.step_seconds)}, "
        f"{estimate.batch_size / estimate.step_seconds:,.0f} samples/s, limited by the {limit}",
        "Busy per step": f"link {format_milliseconds(estimate.link_seconds)}, "
        f"workers {format_milliseconds(estimate.compute_seconds)}",
        "Exchange": f"{format_kilobytes(estimate.exchange_bytes_per_sample)} per sample ({phases})",
        "Messages": f"{estimate.messages_per_step:,} per step in {plan.round_count} round(s), "
        f"{'packed' if plan.is_packed else 'not packed'}, control route {plan.control_route}",
        "Commits": f"every {estimate.commit_interval_seconds:,.1f} s, "
        f"{format_kilobytes(estimate.commit_bytes_per_sample)} per sample",
        "Memory": f"{format_byte_count(estimate.max_host_memory_bytes)} on the fullest host",
        "Busiest host": f"replies {estimate.reply_imbalance:.3f}, gradients "
        f"{estimate.gradient_imbalance:.3f}, work {estimate.work_imbalance:.3f} times the mean",
    }
    if fraction := plan.max_buffer_fraction:
        rows["Memory"] += f", with commit.buffer_fraction lowered to {fraction:g}"
    if reserved_bytes:
        rows["Memory"] += f", and {format_byte_count(reserved_bytes)} for the warm start's keys"
    table = build_table(f"Prediction for {plan.host_count} host(s)", ("", ""), rows.items(), (0, 1))
    table.show_header = False
    return table


def format_table_group(group: Sequence[TableExplanation]) -> list[str]:
    first = group[0]
    hosts = sorted({host for table in group for host in table.hosts})
    choices: list[str] = [
        first.sharding,
        first.scheme,
        *([first.route] if first.route != "host" else []),
    ]
    if len(group) == 1 and len(first.hosts) > 1:
        choices[0] += f" {first.row_block_count}x{first.column_block_count}"
    if first.is_relocated:
        choices.append("relocated")
    if first.hot_row_count:
        choices.append(f"{sum(table.hot_row_count for table in group):,} hot rows")
    return [
        first.name + (f" and {len(group) - 1} more" if len(group) > 1 else ""),
        ", ".join(choices),
        ",".join(map(str, hosts)) if len(hosts) <= MAX_NAMED_HOST_COUNT else f"{len(hosts)} hosts",
        format_byte_count(sum(table.memory_bytes for table in group)),
        format_kilobytes(sum(table.exchange_bytes_per_sample for table in group)),
        "; ".join(first.reasons)
        + f" ({sum(table.bag_rate for table in group):,.2f} bags, "
        + f"{sum(table.distinct_row_rate for table in group):,.2f} distinct rows per sample)",
    ]


def render_tables(tables: Sequence[TableExplanation], lists_all: bool) -> Table:
    """List the tables, grouping those with the same choices and reasons if there are many."""
    groups: defaultdict[object, list[TableExplanation]] = defaultdict(list)
    is_grouped = not lists_all and len(tables) > MAX_LISTED_TABLE_COUNT
    for table in tables:
        key = (
            table.sharding,
            table.scheme,
            table.route,
            table.is_relocated,
            bool(table.hot_row_count),
            table.reasons,
        )
        groups[key if is_grouped else table.name].append(table)
    headers = ("Table", "Choice", "Hosts", "Memory", "Per sample", "Reason")
    return build_table("Tables", headers, map(format_table_group, groups.values()), (0, 1, 2, 5))


def render_hosts(estimate: Estimate, lists_all: bool) -> Table:
    hosts, title = estimate.hosts, "Hosts (traffic and CPU time per step)"
    indices: Sequence[int] = range(len(hosts))
    if not lists_all and len(hosts) > MAX_LISTED_HOST_COUNT:
        title = "Hosts with the least and most memory, traffic and CPU time per step"
        columns = [
            [getattr(host, name) for host in hosts]
            for name in ("memory_bytes", "sent_bytes", "received_bytes", "embedding_seconds")
        ]
        indices = sorted({values.index(pick(values)) for values in columns for pick in (min, max)})
    headers = ("Host", "Shards", "Memory", "Disk", "Sent", "Received", "Embeddings", "Model")
    rows = (
        [
            str(index),
            str(host.shard_count),
            format_byte_count(host.memory_bytes),
            format_byte_count(host.disk_bytes),
            format_byte_count(host.sent_bytes),
            format_byte_count(host.received_bytes),
            format_milliseconds(host.embedding_seconds),
            format_milliseconds(host.dense_seconds),
        ]
        for index in indices
        for host in [hosts[index]]
    )
    return build_table(title, headers, rows, ())


def format_alternative(alternative: Alternative, estimate: Estimate) -> list[str]:
    if alternative.step_seconds is None:
        return [alternative.setting, "", "", "", alternative.refusal or ""]
    return [
        alternative.setting,
        format_milliseconds(alternative.step_seconds),
        format_kilobytes(alternative.exchange_bytes_per_sample or 0),
        format_byte_count(alternative.max_host_memory_bytes or 0),
        f"{alternative.step_seconds / estimate.step_seconds - 1:+.1%} step time",
    ]


def render_plan(
    result: PlanResult,
    tables: Sequence[TableExplanation],
    alternatives: Sequence[Alternative],
    lists_all: bool,
    reserved_bytes: int,
) -> RenderableType:
    headers = ("Forced in [plan]", "Step time", "Per sample", "Memory", "Result")
    rows = (format_alternative(alternative, result.estimate) for alternative in alternatives)
    return Group(
        render_summary(result, reserved_bytes),
        "",
        render_tables(tables, lists_all),
        "",
        render_hosts(result.estimate, lists_all),
        "",
        build_table("Alternatives", headers, rows, (0, 4)),
    )
