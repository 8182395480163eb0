"""`shardembed train` with two relocated widths: commits, recovery, evaluation and export."""

import shutil

from shardembed.export.inspection import verify_export

TABLES = [
    {"name": "item", "num_embeddings": 900, "embedding_dim": 32},
    {"name": "shop", "num_embeddings": 40, "embedding_dim": 32},
    {"name": "user", "num_embeddings": 300, "embedding_dim": 8},
]


def test_relocated_rows_survive_a_rollback_and_the_loss_of_two_disks(harness):
    harness.write_job(
        40,
        tables=TABLES,
        plan={"relocation": True, "scheme": "dedup", "sharding": "row_wise", "hot_rows": 0},
        optimizer={"sparse": {"name": "rowwise_adagrad"}},
    )
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=10)
    harness.add_step_barrier(22)
    command = harness.start_train(4)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=20)
    command.kill()
    for name in ("host-1", "host-3"):
        shutil.rmtree(harness.state_directory / name)
    summary = harness.check_result(harness.start_train(3))
    assert all(event["guest_row_count"] for event in harness.read_events("plan_chosen"))
    assert verify_export(harness.output_directory)["model_digest"] == summary["model_digest"]
