"""`shardembed train` with an optimizer per table and dense groups: resume, repair and export."""

import shutil

import pytest

from shardembed.export_format.inspection import verify_export
from tests.support.optimizers import build_grouped_optimizer, list_mixed_tables


@pytest.mark.parametrize(
    "plan",
    [
        {"relocation": True, "scheme": "dedup", "sharding": "row_wise", "hot_rows": 0},
        {"sharding": "column_wise"},
    ],
)
def test_job_resumes_on_fewer_hosts_with_the_reference_digest(harness, plan):
    tables = list_mixed_tables(64, 300)
    harness.write_job(24, tables=tables, plan=plan, optimizer=build_grouped_optimizer())
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=6)
    harness.add_step_barrier(14)
    command = harness.start_train(3)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=12)
    command.kill()
    shutil.rmtree(harness.state_directory / "host-2")
    summary = harness.check_result(harness.start_train(2))
    for event in harness.read_events("plan_chosen"):
        assert bool(event["guest_row_count"]) == ("relocation" in plan)
    assert verify_export(harness.output_directory)["model_digest"] == summary["model_digest"]
