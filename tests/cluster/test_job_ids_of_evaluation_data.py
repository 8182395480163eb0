"""`train` jobs at one `commit.url` that differ only in the data of the quality gate."""

from shardembed.launcher.local_cluster import read_job_id
from tests.support.nights import Nights


def test_other_evaluation_data_of_the_gate_makes_another_job(harness, tmp_path):
    nights = Nights(harness.directory, commit={"url": str(tmp_path / "url")})
    nights.run_night()
    harness.job_path = nights.write_job()
    job_ids = []
    for index, name in enumerate(("night-1-eval", "night-1-eval", "night-0-eval")):
        directory = tmp_path / f"state-{index}"
        options = ("--state-dir", directory, f"--set=data.eval={name}.parquet")
        harness.start_command("train", harness.job_path, *options).wait_for_exit()
        job_ids.append(read_job_id(directory))
    assert job_ids[0] == job_ids[1] != job_ids[2]
