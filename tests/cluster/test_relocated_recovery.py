"""`shardembed train` with two relocated widths: commits, recovery, evaluation and export."""

import shutil
import time

from shardembed.export_format.inspection import verify_export

TABLES = [
    {"name": "item", "num_embeddings": 900, "embedding_dim": 32},
    {"name": "shop", "num_embeddings": 40, "embedding_dim": 32},
    {"name": "user", "num_embeddings": 300, "embedding_dim": 8},
]


def write_relocating_job(harness, step_count, relocation=True, **options):
    harness.write_job(
        step_count,
        tables=TABLES,
        plan={"relocation": relocation, "scheme": "dedup", "sharding": "row_wise", "hot_rows": 0},
        optimizer={"sparse": {"name": "rowwise_adagrad"}},
        **options,
    )


def test_relocated_rows_survive_a_rollback_and_the_loss_of_two_disks(harness):
    write_relocating_job(harness, 40)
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


def test_relocating_job_gains_and_loses_a_host_and_repairs_with_new_steps(harness, etcd):
    write_relocating_job(harness, 300)
    harness.add_step_delay()
    agents = {name: harness.start_agent(name, etcd, 3, "--host-timeout", 4) for name in "abc"}
    harness.wait_for_event("step_committed", step=4)
    agents["d"] = harness.start_agent("d", etcd, 3, "--host-timeout", 4)
    join = harness.wait_for_event("training_started", host_count=4)
    harness.wait_for_event("step_committed", lambda event: event["step"] > join["step"])
    agents.pop(min(set("abc") - {harness.get_coordinator_name()})).kill()
    start = harness.wait_for_event(
        "training_started", lambda event: event["generation"] > join["generation"], host_count=3
    )
    repair = harness.wait_for_event("step_committed", lambda event: event["time"] > start["time"])
    assert repair["step"] > start["step"]
    harness.faults.release("delay")
    for agent in agents.values():
        harness.check_result(agent)


def test_idle_workers_are_not_hung_during_a_slow_export(harness):
    """The workers have left the engine before the rows return to their shards."""
    write_relocating_job(harness, 4)
    host_timeout_seconds = 4
    harness.faults.add_rule("disk", "cluster.command", "block", command="Export")
    command = harness.start_train(2, "--host-timeout", host_timeout_seconds)
    harness.wait_for_fault("disk")
    time.sleep(2 * host_timeout_seconds)
    harness.faults.release("disk")
    assert harness.check_result(command)["recovery_count"] == 0, command.stderr


def test_automatic_relocation_continues_after_a_fault(harness, etcd):
    write_relocating_job(harness, 20, "auto")
    harness.faults.add_rule("plan", "cluster.control_loop", "prefer_relocation", is_repeated=True)
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=10)
    agents = [harness.start_agent(name, etcd, 3) for name in "abc"]
    assert [harness.check_result(agent)["recovery_count"] for agent in agents] == [1] * 3
    events = harness.read_events("plan_chosen")
    assert [event["guest_row_count"] > 0 for event in events] == [True, True]
