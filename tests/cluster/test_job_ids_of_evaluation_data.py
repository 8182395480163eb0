"""`train` jobs at one `commit.url` that differ only in the data of the quality gate."""

from shardembed.config.loader import load_job
from shardembed.launcher.job_ids import choose_job_id
from shardembed.launcher.local_cluster import read_job_id
from tests.support.nights import JobSequence


def test_other_evaluation_data_of_the_gate_makes_another_job(harness, tmp_path):
    nights = JobSequence(harness.directory, commit={"url": str(tmp_path / "url")})
    nights.run_night()
    harness.job_path = nights.write_job()
    job_ids = []
    for index, name in enumerate(("night-1-eval", "night-1-eval", "night-0-eval")):
        directory = tmp_path / f"state-{index}"
        options = ("--state-dir", directory, f"--set=data.eval={name}.parquet")
        harness.start_command("train", harness.job_path, *options).wait_for_exit()
        job_ids.append(read_job_id(directory))
    assert job_ids[0] == job_ids[1] != job_ids[2]


def test_gated_job_does_not_continue_a_job_without_evaluation_data(harness, tmp_path):
    url = str(tmp_path / "url")
    nights = JobSequence(harness.directory, commit={"url": url})
    nights.run_night()
    harness.job_path = nights.write_job(data={"eval": None})
    overrides = ["data.eval=night-1-eval.parquet"]
    gated_job = load_job(harness.job_path, overrides)
    ungated_job = load_job(harness.job_path, [*overrides, "export.max_log_loss_increase=off"])
    directory = tmp_path / "state"
    harness.start_command("train", harness.job_path, "--state-dir", directory).wait_for_exit()
    job_id = read_job_id(directory)
    assert choose_job_id(load_job(harness.job_path), url) == job_id
    assert choose_job_id(ungated_job, url) == job_id
    assert choose_job_id(gated_job, url) != job_id


def test_gated_job_does_not_copy_a_shorter_job_that_got_evaluation_data_late(harness, tmp_path):
    nights = JobSequence(harness.directory, commit={"url": str(tmp_path / "url")})
    nights.run_night()
    harness.job_path = nights.write_job(data={"eval": None})
    evaluation_option = "--set=data.eval=night-1-eval.parquet"
    for name, *options in (
        ("test", "--set=training.max_steps=2"),
        ("test", "--set=training.max_steps=4", evaluation_option),
        ("night", "--output", nights.output_directory, evaluation_option),
    ):
        arguments = ("train", harness.job_path, "--state-dir", tmp_path / name, *options)
        result = harness.start_command(*arguments).wait_for_exit()
    assert "No quality gate" not in result.stderr
