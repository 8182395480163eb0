"""Commits of dynamic tables equal the reference's through faults and on other host counts."""

import shutil

import pytest

from tests.training.test_dynamic_tables import DYNAMIC_TABLES

RELOCATION = {"relocation": True, "scheme": "dedup", "sharding": "row_wise", "hot_rows": 0}


def write_job(harness, step_count, **options):
    harness.write_job(step_count, tables=DYNAMIC_TABLES, max_bag_length=8, **options)


@pytest.mark.parametrize(
    "plan", [RELOCATION, {"scheme": "pooled", "hot_rows": 4}], ids=["relocation", "hot rows"]
)
def test_clock_and_counters_continue_after_a_fault_a_stop_and_lost_disks(harness, plan):
    write_job(
        harness,
        40,
        plan=plan,
        commit={"interval_steps": 4, "pre_images": True},
        evaluation={"interval_steps": 7},
    )
    harness.faults.add_rule("reset", "worker.rows_reset", "kill", step=10)
    harness.add_step_barrier(22)
    command = harness.start_train(4)
    harness.wait_for_fault("reset")
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=20)
    command.kill()
    assert {10, 11} & {event["step"] for event in harness.read_events("step_committed")}
    shutil.rmtree(harness.state_directory / "host-1")
    assert (
        harness.start_train(3, "--set=training.max_steps=30").get_summary()["committed_step"] == 30
    )
    shutil.rmtree(harness.output_directory)
    tables = harness.check_result(harness.start_train(2))["dynamic_tables"]
    assert tables["shop"]["eviction_count"] > 40 and tables["user"]["expiration_count"] > 40
    assert tables["item"]["rejection_count"] > 40


def test_commit_on_failure_undoes_the_keys_of_a_killed_manager(harness):
    write_job(harness, 30, commit={"interval_steps": 100, "pre_images": True})
    harness.faults.add_rule("resolver", "worker.keys_resolved", "kill", step=15)
    assert harness.check_result(harness.start_train(3))["recovery_count"] == 1
    assert any(0 < event["step"] <= 15 for event in harness.read_events("step_committed"))
