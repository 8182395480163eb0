"""The reasons for a plan: the choices for each table, and the forced plans that lost."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from shardembed.config.job import Route, Scheme, Sharding
from shardembed.errors import InvalidJobError
from shardembed.planner.cluster import format_byte_count
from shardembed.planner.cost.access_profile import (
    LOOKUPS,
    REQUESTS,
    AccessProfile,
    get_plan_setting,
)
from shardembed.planner.cost.memory import compute_shard_capacities
from shardembed.planner.exchange_settings import (
    PlanResult,
    build_cost_model,
    choose_exchange_settings,
    estimate_plan,
)
from shardembed.planner.feasibility import InfeasiblePlanError
from shardembed.planner.options import get_sharding
from shardembed.planner.search import search_best_plan
from shardembed.storage.plan import TablePlan

FORCED_TABLE_SETTINGS = (
    ("scheme", "dedup"),
    ("scheme", "pooled"),
    ("sharding", "table_wise"),
    ("sharding", "row_wise"),
    ("sharding", "column_wise"),
    ("sharding", "replicated"),
    ("hot_rows", 0),
    ("hot_rows", 64),
    ("route", "direct"),
)


class TableExplanation(Struct, frozen=True):
    name: str
    sharding: Sharding
    scheme: Scheme
    route: Route
    row_block_count: int
    column_block_count: int
    hot_row_count: int
    is_relocated: bool
    hosts: tuple[int, ...]
    memory_bytes: int
    # Per sample: IDs, non-empty bags, and distinct pairs of a row and a requester.
    lookup_rate: float
    bag_rate: float
    distinct_row_rate: float
    exchange_bytes_per_sample: float  # IDs, replies, gradients and replica updates.
    reasons: tuple[str, ...]


class Alternative(Struct, frozen=True):
    """The best plan with one more setting in [plan]. `refusal` is set if there is none."""

    setting: str
    step_seconds: float | None = None
    exchange_bytes_per_sample: float | None = None
    max_host_memory_bytes: int | None = None
    refusal: str | None = None


def list_reasons(
    profile: AccessProfile, table_index: int, table: TablePlan, exceeds_host_memory: bool
) -> Iterator[str]:
    config = profile.job.tables[table_index]
    settings = {
        name: get_plan_setting(profile.job, config, name)
        for name in ("sharding", "scheme", "route", "hot_rows")
    }
    yield from (f"{name} is forced" for name, value in settings.items() if value != "auto")
    if settings["sharding"] == "auto":
        if table.is_replicated:
            yield "frozen, so replicas need no updates" if config.frozen else "all rows are hot"
        elif len(table.hosts) > 1:
            yield "larger than a host" if exceeds_host_memory else "split to balance the hosts"
    if settings["scheme"] == "auto" and not table.is_replicated:
        bag_count = profile.bag_counts[table_index].sum()
        has_fewer_bags = bag_count < profile.access_counts[table_index, REQUESTS]
        if profile.per_id_fractions[table_index] == 1:
            yield "the model needs one vector per ID"
        elif table.scheme == "pooled":
            yield "fewer bags than distinct rows" if has_fewer_bags else "pooling is less work"
        else:
            yield (
                "pooling gains too little" if has_fewer_bags else "no more distinct rows than bags"
            )
    if table.is_relocated and profile.job.plan.relocation == "auto":
        yield "most rows have one user per step"
    if settings["hot_rows"] == "auto" and table.hot_rows:
        yield "most hosts use its hot rows in every step"


def explain_tables(profile: AccessProfile, result: PlanResult) -> list[TableExplanation]:
    model = build_cost_model(profile, result.plan)
    loads, table_indices = model.loads, model.shapes.table_indices
    link_bytes = loads.id_bytes + loads.reply_bytes + loads.gradient_bytes
    link_bytes *= 1 - profile.sample_shares[model.shard_hosts]
    link_bytes += loads.relocated_bytes
    link_bytes += loads.replica_update_bytes * (profile.host_count - 1) + loads.block_sum_bytes
    table_link_bytes = np.bincount(table_indices, link_bytes) / profile.batch_size
    table_bytes = np.bincount(table_indices, loads.stored_bytes)
    capacity = compute_shard_capacities(profile, loads, 0).max()
    return [
        TableExplanation(
            name=profile.layouts[index].name,
            sharding=get_sharding(table),
            scheme=table.scheme,
            route=table.route,
            row_block_count=len(table.position_boundaries) - 1,
            column_block_count=table.column_block_count,
            hot_row_count=len(table.hot_rows),
            is_relocated=table.is_relocated,
            hosts=table.hosts,
            memory_bytes=int(table_bytes[index]),
            lookup_rate=float(profile.access_counts[index, LOOKUPS]) / profile.batch_size,
            bag_rate=float(profile.bag_counts[index].sum()) / profile.batch_size,
            distinct_row_rate=float(profile.access_counts[index, REQUESTS]) / profile.batch_size,
            exchange_bytes_per_sample=float(table_link_bytes[index]),
            reasons=tuple(list_reasons(profile, index, table, table_bytes[index] > capacity)),
        )
        for index, table in enumerate(result.plan.embedding_tables)
    ]


def evaluate_alternative(
    profile: AccessProfile, result: PlanResult, name: str, value: Any
) -> Alternative:
    setting = f"{name} = {str(value).lower()}"
    plan = result.plan
    if name == "round_count":
        estimate = estimate_plan(profile, replace(plan, round_count=value))
    else:
        job = replace(profile.job, plan=replace(profile.job.plan, **{name: value}))
        forced_profile = AccessProfile(job, profile.layouts, profile.statistics, profile.cluster)
        try:
            if name in ("route", "packing") and value != "direct":
                estimate = choose_exchange_settings(
                    forced_profile, plan.embedding_tables, plan.relocation_pool_row_count
                ).estimate
            else:
                estimate = search_best_plan(forced_profile, is_quick=True).estimate
        except InfeasiblePlanError as error:
            shortfall = format_byte_count(error.shortfall_bytes)
            return Alternative(setting, refusal=f"{error.resource} shortfall of {shortfall}")
        except InvalidJobError as error:
            return Alternative(setting, refusal=str(error))
    return Alternative(
        setting,
        estimate.step_seconds,
        estimate.exchange_bytes_per_sample,
        estimate.max_host_memory_bytes,
    )


def list_alternatives(profile: AccessProfile, result: PlanResult) -> list[Alternative]:
    """Evaluate other values of each setting in [plan] that the job leaves to the planner."""
    plan = result.plan
    settings = [
        *FORCED_TABLE_SETTINGS,
        ("route", "grid" if plan.tables[0].route == "host" else "host"),
        ("relocation", not plan.relocation_pool_row_count),
        ("packing", not plan.is_packed),
        ("round_count", 2 if plan.round_count == 1 else 1),
    ]
    return [
        evaluate_alternative(profile, result, name, value)
        for name, value in settings
        if getattr(profile.job.plan, name) == "auto"
    ]
