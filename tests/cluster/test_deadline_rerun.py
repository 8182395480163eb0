"""A rerun after the deadline trains nothing, but still stores the commit at `commit.url`."""

import datetime
import shutil

from tests.support.checkpoints import read_latest_head


def test_rerun_after_the_deadline_fills_a_new_url(harness):
    harness.write_job(300)
    harness.add_step_delay()
    harness.faults.add_rule("deadline", "cluster.step", "reach_deadline", step=2, is_repeated=True)
    deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
    text = deadline.isoformat(timespec="seconds")
    options = [
        "--set=training.stop_at_deadline=true",
        "--set=training.deadline_reserve_seconds=5",
        f'--set=training.deadline="{text}"',
    ]
    expected = harness.start_train(2, *options).get_summary()
    assert expected["stop_reason"] == "deadline"
    index = (harness.output_directory / "model.json").read_bytes()
    harness.faults.add_rule(
        "expiry", "cluster.phase", "pass_deadline", phase="planning", is_repeated=True
    )
    url, heads = harness.directory / "url", []
    for _ in range(2):
        command = harness.start_train(2, *options, f"--set=commit.url={url}")
        assert command.get_summary()["model_digest"] == expected["model_digest"]
        assert "Nothing was trained" in command.stderr
        heads.append(read_latest_head(url))
    assert heads[0] == heads[1]
    assert heads[0].model_digest == harness.reference[1][expected["committed_step"]]
    assert (harness.output_directory / "model.json").read_bytes() == index
    shutil.rmtree(harness.state_directory)
    harness.start_command("verify", url).wait_for_exit()
