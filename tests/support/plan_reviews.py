"""Fault actions that make a short job review its plan."""

from msgspec.structs import replace

from shardembed.cluster.coordinator.plans import plan_reviewer
from shardembed.planner import migration, relocated_plan, relocation, review


def propose_other_route(self, window):
    """Propose the grid route, and then the first plan again."""
    if self._history.unpaid_count == 2:
        return None
    self._history.unpaid_count += 1
    route, plan = ("grid", "host")[self._history.unpaid_count - 1], self._running.plan
    tables = tuple(replace(table, route=route) for table in plan.tables)
    return self._running._replace(plan=replace(plan, tables=tables, control_route=route))


def try_grid_route():
    plan_reviewer.WINDOW_SECONDS, plan_reviewer.WINDOW_STEP_COUNT = 0, 1
    plan_reviewer.MAX_COMMIT_SKIP_SECONDS = plan_reviewer.WARMUP_SECONDS = 0
    review.PlanReview.add_window = propose_other_route


def prefer_relocation():
    """A small job relocates rows."""
    relocated_plan.MIN_RELOCATION_LINK_SPEEDUP = relocation.MIN_LINK_UTILIZATION = 0
    relocated_plan.MAX_RELOCATION_SLOWDOWN = plan_reviewer.WINDOW_STEP_COUNT = 10**6
    relocated_plan.MAX_RELOCATION_CPU_FRACTION = 10**6
    relocation.MIN_TABLE_GAIN = -100


def prefer_row_block_cuts():
    """A repair always cuts the row blocks that have lost a column shard, however small they are."""
    renumber_hosts = migration.renumber_hosts
    migration.MIN_TRANSFER_SECONDS, migration.ADDED_TRAFFIC_FRACTIONS = 0, (10.0,)
    migration.renumber_hosts = lambda *arguments: [
        migration.unassign_incomplete_row_blocks(table) for table in renumber_hosts(*arguments)
    ]
