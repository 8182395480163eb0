"""A rerun after `training.deadline` whose published export lacks a file."""

from tests.support.exports import run_command


def test_rerun_after_the_deadline_repairs_an_incomplete_export(harness):
    harness.write_job(4)
    harness.start_train(1, "--set=training.max_steps=2").wait_for_exit()
    options = (
        "--set=training.deadline=2020-01-01T06:00:00",
        "--set=training.stop_at_deadline=true",
        "--set=training.deadline_reserve_seconds=5",
    )
    expected = harness.start_train(1, *options).get_summary()["model_digest"]
    for path in harness.output_directory.glob("*.weights.safetensors"):
        path.unlink()
    assert harness.start_train(1, *options).get_summary()["model_digest"] == expected
    run_command("verify", harness.output_directory)
