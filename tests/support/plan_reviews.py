"""Fault actions that make a short job review its plan."""

from msgspec.structs import replace

from shardembed.cluster.coordinator import plan_reviewer
from shardembed.planner import relocation, search
from shardembed.planner.review import review_plan


def review_with_losing_trial(profile, measurements, *arguments):
    """Propose the grid route, and then the first plan again."""
    review, plan = review_plan(profile, measurements, *arguments), measurements[0].plan
    if len(measurements) == 1:
        tables = tuple(replace(table, route="grid") for table in plan.tables)
        plan = replace(plan, tables=tables, control_route="grid")
    return review._replace(result=review.result._replace(plan=plan))


def try_grid_route():
    plan_reviewer.FIRST_WINDOW_SECONDS, plan_reviewer.MIN_STEP_COUNT = 0, 1
    plan_reviewer.review_plan = review_with_losing_trial


def limit_commit_time():
    plan_reviewer.MAX_COMMIT_SECONDS = plan_reviewer.MAX_COMMIT_INTERVAL_FRACTION = 0


def prefer_relocation():
    """A small job relocates rows."""
    search.MIN_RELOCATION_LINK_SPEEDUP = relocation.MIN_LINK_UTILIZATION = 0
    search.MAX_RELOCATION_SLOWDOWN = plan_reviewer.MIN_STEP_COUNT = 10**6
    relocation.MIN_TABLE_GAIN = -100
