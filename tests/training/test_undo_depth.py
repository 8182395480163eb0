"""Vacated slots stay intact exactly as long as an undo needs them."""

import gc
import random
import time

import pytest
from msgspec.structs import replace

from shardembed.errors import WorkerError
from shardembed.exchange.relocation import location_table
from shardembed.storage.slots import SLOT_REUSE_STEP_COUNT
from shardembed.training.hooks import CommitFlags
from shardembed.training.host.loop import TrainingLoop
from tests.support import hosts
from tests.support.clusters import wait_until
from tests.training.test_task_order import compute_reference, create_job_with_inexact_additions
from tests.training.test_undo import HOST_COUNT, CrashingRun


def wait_until_idle(engine):
    task_count = -1
    while task_count != (task_count := engine.monitor.get_counters().finished_task_count):
        time.sleep(0.3)


@pytest.mark.parametrize("reuse_step_count", [SLOT_REUSE_STEP_COUNT, SLOT_REUSE_STEP_COUNT - 1])
def test_two_steps_of_moves_are_undone_unless_slots_are_reused_earlier(
    tmp_path, monkeypatch, reuse_step_count
):
    """One agent misses the end of a step, so the other hosts get as far ahead as they can."""
    (trigger_directory := tmp_path / "triggers").mkdir()
    job = create_job_with_inexact_additions(tmp_path, 0)
    job = replace(job, evaluation=replace(job.evaluation, interval_steps=100))
    expected_digests, finish_step = compute_reference(job)[0], TrainingLoop._finish_step
    mark_rows, marked_iterations = TrainingLoop._mark_rows, {}

    def mark_and_record_rows(loop, iteration):
        mark_rows(loop, iteration)
        marked_iterations[loop._routing.host_index] = iteration

    def finish_step_or_fail(loop, request):
        if loop._routing.host_index == 0 and request.iteration == 3:
            wait_until(
                lambda: all(marked_iterations[index] > 3 for index in range(1, HOST_COUNT)),
                "the other hosts' moves of the next step",
            )
            wait_until_idle(loop._engine)
            raise WorkerError("the agent was too late")
        return finish_step(loop, request)

    monkeypatch.setattr(TrainingLoop, "_mark_rows", mark_and_record_rows)
    monkeypatch.setattr(TrainingLoop, "_finish_step", finish_step_or_fail)
    monkeypatch.setattr(location_table, "SLOT_REUSE_STEP_COUNT", reuse_step_count)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with hosts.ThreadCluster(job, worker_counts=[2] * HOST_COUNT) as cluster:
        options = {"table_options": {"is_relocated": True}, "relocation_pool_row_count": 30}
        plan = hosts.build_plan(cluster.layouts, HOST_COUNT, HOST_COUNT, **options)
        run, is_correct = CrashingRun(cluster, plan, trigger_directory, random.Random(0)), True
        for hooks in run.hooks:
            hooks.choose_commit_flags = lambda *_: CommitFlags()
        while is_correct and run.progress.step < 15:
            digest = run.undo_steps(run.run_generation(lambda names: "no task"))
            is_correct = digest == expected_digests[run.progress.step]
    assert is_correct == (reuse_step_count == SLOT_REUSE_STEP_COUNT)
