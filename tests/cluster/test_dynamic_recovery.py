"""Commits of dynamic tables equal the reference's through faults and on other host counts."""

import json
import shutil
import time

import pytest

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference
from tests.cluster import test_adoption
from tests.support.clusters import wait_until
from tests.support.exports import run_command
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


def compute_table_counts(harness, step):
    job = load_job(harness.job_path, [f"training.max_steps={step}"])
    return run_reference(job)["dynamic_tables"]


def wait_for_table_counts(directory, min_time, expected_step):
    def read_later_status():
        status = json.loads(run_command("status", "--state-dir", directory, "--json").stdout)
        is_later = status["time"] > min_time and status["committed_step"] == expected_step
        return is_later and status["dynamic_tables"]

    return wait_until(read_later_status, f"the counts in a status of commit {expected_step}")


def test_status_has_the_counts_of_the_reported_commit_while_a_later_one_is_stored(harness):
    write_job(harness, 12)
    # Its commit point has passed, and its report follows the hosts' head files.
    harness.faults.add_rule("head", "commit.create", "block", path="-head", after_rule="reported")
    harness.add_step_barrier(6)
    command = harness.start_train(1)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=4)
    harness.faults.mark_fired("reported")
    harness.faults.release("barrier")
    harness.wait_for_fault("head")
    counts = wait_for_table_counts(harness.state_directory, time.time(), expected_step=4)
    harness.faults.release("head")  # The reference may compile for longer than a write may block.
    assert counts == compute_table_counts(harness, 4)
    harness.check_result(command)


def test_status_has_the_counts_of_a_commit_that_an_adoption_reports(harness, etcd):
    point, context = test_adoption.COMMIT_POINTS["after the head"]  # That of step 8.
    harness.faults.add_rule("fault", point, "kill", **context)
    harness.add_step_barrier(11)
    agents = test_adoption.start_agents(harness, etcd, tables=DYNAMIC_TABLES, max_bag_length=8)
    test_adoption.remove_agent(harness, agents, "fault").kill()
    adoption = harness.wait_for_event("generation_adopted")
    directory = harness.state_directory / adoption["host"]
    counts = wait_for_table_counts(directory, adoption["time"], expected_step=8)
    assert counts == compute_table_counts(harness, 8)
