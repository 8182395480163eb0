"""Runs one schedule, and reduces a failing one."""

import traceback
from typing import NamedTuple

from tests.replication.simulator.cluster import Cluster
from tests.replication.simulator.faults import FaultInjector
from tests.replication.simulator.injected_bugs import inject_bug
from tests.replication.simulator.oracle import PromiseExceeded, Violation
from tests.replication.simulator.schedules import generate_schedule, shrink_schedule

# After the last fault: until the operator resumes a job that etcd has lost, and until a commit.
RESUME_SECONDS, PROGRESS_SECONDS = 150, 300
MAX_EVENT_COUNT = 100_000


class Result(NamedTuple):
    outcome: str  # "recovered", the limit that the faults exceed, or the violated promise.
    error_message: str | None
    event_count: int
    seconds: float


def run_until(cluster, is_reached):
    loop, oracle = cluster.loop, cluster.oracle
    while not is_reached():
        loop.run_next_event()
        oracle.check_event()
        if loop.event_count > MAX_EVENT_COUNT:
            raise Violation("livelock", f"{MAX_EVENT_COUNT} events in {loop.now:.0f} s")


def run_faults(cluster):
    """Inject the faults after the first commit. Then every leaving host must be released."""
    loop, oracle, injector = cluster.loop, cluster.oracle, FaultInjector(cluster)

    def is_redundant():
        generation = cluster.coordinator and cluster.coordinator.generation
        return (
            generation
            and generation.is_redundant
            and generation.confirmed_head == oracle.reported_head
        )

    def has_safe_members():
        if not cluster.schedule.has_membership:
            return True
        agents = (a for a in cluster.agents.values() if not a.has_fault("full_disk"))
        return oracle.has_safe_members([agent.disk for agent in agents])

    def raise_timeout(_):
        if is_redundant() and not has_safe_members():
            raise Violation(
                "members", "the commit needs one rack, although other hosts could train"
            )
        raise Violation("progress", f"no recovery {PROGRESS_SECONDS} s after the last fault")

    run_until(cluster, is_redundant)
    task = loop.start_task(injector.inject_faults(cluster.schedule.faults))
    run_until(cluster, lambda: task.is_done)
    loop.call_later(RESUME_SECONDS, lambda _: injector.resume_from_commit())
    loop.call_later(PROGRESS_SECONDS, raise_timeout)
    run_until(cluster, lambda: not cluster.leaving_agents)
    cluster.is_commit_due = True
    if cluster.coordinator and cluster.coordinator.generation:
        cluster.coordinator.generation.commit_request.set_result()
    end_time = loop.now
    run_until(
        cluster, lambda: oracle.report_time > end_time and is_redundant() and has_safe_members()
    )


def run_schedule(schedule, trace=None):
    """`trace` is a list that gets the time of each fault, event, command and decision."""
    cluster, outcome, message = Cluster(schedule, trace), "recovered", None
    try:
        run_faults(cluster)
    except PromiseExceeded as limit:
        outcome = str(limit)
    except Violation as violation:
        outcome, message = violation.promise, str(violation)
    except Exception as error:  # It would end the coordinator.
        outcome, message = type(error).__name__, traceback.format_exc()
    return Result(outcome, message, cluster.loop.event_count, cluster.loop.now)


def minimize_failure(schedule):
    outcome = run_schedule(schedule).outcome
    return shrink_schedule(schedule, lambda each: run_schedule(each).outcome == outcome)


def describe_failure(schedule):
    minimal = minimize_failure(schedule)
    return f"{run_schedule(minimal).error_message}\n  {minimal!r}"


def find_bug(bug, seeds, generate=generate_schedule):
    """Return the first schedule that violates `bug.promise` with `bug`, and passes without it."""
    for schedule in map(generate, seeds):
        with inject_bug(bug):
            outcome = run_schedule(schedule).outcome
        if outcome == bug.promise and run_schedule(schedule).error_message is None:
            return schedule
    return None
