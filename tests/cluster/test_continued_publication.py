"""A job that continues a copy of a commit at `commit.url` is ordered by its own start."""

from tests.support.jobs import REPEAT_OPTIONS
from tests.support.nights import JobSequence


def test_continuation_replaces_earlier_jobs_and_survives_their_reruns(harness):
    nights = JobSequence(harness.directory, commit={"url": str(harness.directory / "url")})
    harness.job_path = nights.write_job()
    nights.run_job(harness.job_path, "seed=5")
    nights.output_directory.rename(harness.directory / "base")
    options = (
        "--set=warm_start.path=base",
        "--set=export.max_log_loss_increase=off",
        *REPEAT_OPTIONS,
    )

    def train_job(state_name, *other_options, exit_status=0):
        harness.state_directory = harness.directory / state_name
        return harness.start_train(1, *options, *other_options).get_summary(exit_status)[
            "model_digest"
        ]

    shorter = train_job("shorter")
    nights.run_job(harness.job_path, "seed=6")  # It starts between both jobs.
    longer = train_job("longer", "--set=training.epochs=2")
    assert harness.read_events("training_started")[0]["step"] == 47
    assert nights.read_published_digest() == longer != shorter
    assert train_job("shorter", exit_status=3) == shorter
    assert nights.read_published_digest() == longer


def test_continuation_has_a_deadline_of_its_own(harness):
    nights = JobSequence(harness.directory, commit={"url": str(harness.directory / "url")})
    harness.job_path = nights.write_job()
    deadline = "--set=training.deadline=2020-01-01T06:00:00+00:00"
    harness.start_train(1, deadline).wait_for_exit()
    harness.state_directory = harness.directory / "longer"
    options = (
        "--set=training.epochs=2",
        "--set=training.stop_at_deadline=true",
        "--set=training.deadline_reserve_seconds=5",
    )
    command = harness.start_train(1, deadline, *options)
    command.wait_for_exit(2)
    assert "has passed, so the job would export" in command.stderr
