"""The choice of routes, round count and packing for shards that have hosts."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.config.job import Route
from shardembed.planner.cost.access_profile import (
    MAX_ALL_PAIRS_HOST_COUNT,
    MIN_GRID_HOST_COUNT,
    AccessProfile,
    get_plan_setting,
)
from shardembed.planner.cost.estimate import CostModel, Estimate
from shardembed.planner.cost.loads import build_shard_shapes, compute_shard_loads, get_shard_hosts
from shardembed.planner.cost.relays import select_excluded_relays
from shardembed.planner.key_table import build_key_table
from shardembed.planner.options import divide_range
from shardembed.storage.plan import MAX_ROUND_COUNT, Plan, TablePlan

ROUND_COUNTS = (1, 2, 3, 4, 6, 8)
# A further round must save this share of a step: its smaller tasks and frames are less efficient.
MIN_ROUND_GAIN = 0.004
# The grid must be predicted to gain this much as the control route of tables on other routes. The
# model omits the wait of each second hop behind their vectors. See journal/design/grid-relays.md.
MIN_GRID_CONTROL_GAIN = 0.1


class PlanResult(NamedTuple):
    plan: Plan
    estimate: Estimate


def build_dense_table(profile: AccessProfile, route: Route) -> TablePlan:
    layout = profile.layouts[-1]
    block_count = min(profile.host_count, layout.row_count)
    return TablePlan(
        position_boundaries=divide_range(layout.row_count, block_count),
        column_boundaries=(0, layout.width),
        hosts=divide_range(profile.host_count, block_count)[:-1],
        route=route,
        is_replicated=True,
    )


def list_routes(profile: AccessProfile) -> list[tuple[Route, Route]]:
    """Return the candidate pairs of the default route of tables and the control route."""
    route = profile.job.plan.route
    if route != "auto":
        return [(route, route)]
    if profile.host_count < MIN_GRID_HOST_COUNT:
        return [("host", "host")]
    if profile.host_count > MAX_ALL_PAIRS_HOST_COUNT:
        return [("grid", "grid")]
    return [("host", "host"), ("host", "grid"), ("grid", "grid")]


def list_round_counts(profile: AccessProfile) -> list[int]:
    if profile.job.plan.round_count != "auto":
        return [min(profile.job.plan.round_count, MAX_ROUND_COUNT)]
    return [count for count in ROUND_COUNTS if count <= profile.host_micro_batch_counts.max()]


def iterate_cost_models(
    profile: AccessProfile, tables: Sequence[TablePlan], relocation_pool_row_count: int
) -> Iterator[CostModel]:
    job = profile.job
    shapes, shard_hosts = (
        build_shard_shapes(profile, tables, relocation_pool_row_count),
        get_shard_hosts(tables),
    )
    forced_routes = [get_plan_setting(job, table, "route") for table in job.tables]
    excluded_relays = select_excluded_relays(profile)
    for is_packed in (True, False) if job.plan.packing == "auto" else (job.plan.packing,):
        loads = compute_shard_loads(profile, shapes, is_packed)
        for table_route, control_route in list_routes(profile):
            routed_tables = (
                replace(table, route=table_route if route == "auto" else route)
                for table, route in zip(tables, forced_routes, strict=True)
            )
            key_tables = [
                build_key_table(layout, profile.host_count)
                for layout in profile.layouts[profile.table_count : -1]
            ]
            plan = Plan(
                host_count=profile.host_count,
                tables=(*routed_tables, *key_tables, build_dense_table(profile, control_route)),
                micro_batch_counts=profile.unequal_micro_batch_counts,
                is_packed=is_packed,
                control_route=control_route,
                relocation_pool_row_count=relocation_pool_row_count,
                has_key_table=bool(key_tables),
            )
            yield CostModel(profile, plan, shard_hosts, shapes, loads)
            if excluded_relays and any(table.route == "grid" for table in plan.embedding_tables):
                plan = replace(plan, excluded_relays=excluded_relays)
                yield CostModel(profile, plan, shard_hosts, shapes, loads)


def choose_exchange_settings(
    profile: AccessProfile, tables: Sequence[TablePlan], relocation_pool_row_count: int = 0
) -> PlanResult:
    """Return the fastest complete plan with the embedding shards of `tables`."""

    def predict_seconds(candidate: tuple[CostModel, int]) -> float:
        costs = candidate[0].compute_step_costs(candidate[1])
        plan, min_gain = candidate[0].plan, MIN_ROUND_GAIN * costs.round_count
        if plan.control_route == "grid" and all(t.route != "grid" for t in plan.embedding_tables):
            min_gain += MIN_GRID_CONTROL_GAIN
        return costs.compute_step_seconds() * (1 + min_gain)

    model, round_count = min(
        (
            (model, count)
            for model in iterate_cost_models(profile, tables, relocation_pool_row_count)
            for count in list_round_counts(profile)
        ),
        key=predict_seconds,
    )
    return PlanResult(
        replace(model.plan, round_count=round_count), model.build_estimate(round_count)
    )


def build_cost_model(profile: AccessProfile, plan: Plan) -> CostModel:
    tables = plan.embedding_tables
    shapes = build_shard_shapes(profile, tables, plan.relocation_pool_row_count)
    loads = compute_shard_loads(profile, shapes, plan.is_packed)
    return CostModel(profile, plan, get_shard_hosts(tables), shapes, loads)


def estimate_plan(profile: AccessProfile, plan: Plan) -> Estimate:
    """Predict the cost of any valid plan."""
    return build_cost_model(profile, plan).build_estimate(plan.round_count)
