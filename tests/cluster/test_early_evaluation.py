"""The final evaluation runs during the last commit, and never prevents it."""

STEP_COUNT = 8
LAST_SEGMENT = "-c000002-g1-h"


def test_evaluation_runs_during_the_last_commit_and_is_reported_after_it(harness):
    harness.write_job(STEP_COUNT)
    harness.faults.add_rule("commit", "commit.create", "block", path=LAST_SEGMENT)
    harness.faults.add_rule("scored", "evaluation.scored", "delay", step=1, host_index=0)
    harness.faults.add_rule(
        "again", "evaluation.scored", "delay", step=1, host_index=0, skip_count=1
    )
    command = harness.start_train(2)
    harness.wait_for_fault("commit")
    harness.wait_for_fault("scored")
    assert not harness.read_events("step_committed", step=STEP_COUNT)
    assert not harness.read_events("evaluated")
    harness.faults.release("commit")
    assert harness.check_result(command)["recovery_count"] == 0
    assert not harness.faults.has_fired("again")


def test_evaluation_that_always_kills_its_host_does_not_prevent_the_last_commit(harness):
    harness.write_job(STEP_COUNT)
    harness.faults.add_rule("commit", "commit.create", "block", path=LAST_SEGMENT + "0")
    harness.faults.add_rule("crash", "evaluation.scored", "kill", is_repeated=True, host_index=0)
    command = harness.start_train(2)
    harness.wait_for_fault("crash")
    harness.faults.release("commit")
    harness.wait_for_event("step_committed", step=STEP_COUNT)
    harness.faults.release("crash")
    harness.check_result(command)
