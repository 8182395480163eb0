"""The start of a job survives an outage of its input, and slow reads."""

import gzip
import threading

from tests.support.clusters import wait_until
from tests.support.numbered_input import create_item_job, encode_items, write_files
from tests.support.scripted_s3 import start_scripted_s3


def test_outage_while_the_planner_samples_the_input(harness):
    create_item_job(harness.directory, "s3://bucket/a.parquet")
    harness.job_path, has_recovered = harness.directory / "job.toml", threading.Event()

    def fail_column_read(reply):
        # The listing reads only the footer and the whole file, which end with this signature.
        is_column_read = reply.operation == "GET" and not reply.body.endswith(b"PAR1")
        if is_column_read and not has_recovered.is_set():
            reply.set_error(503, "SlowDown")

    with start_scripted_s3() as server:
        server.objects["a.parquet"] = encode_items(list(range(2000)))
        server.alter_reply = fail_column_read
        command = harness.start_train(1)
        wait_until(
            lambda: "SlowDown" in command.stderr or command.process.poll() is not None, "the report"
        )
        has_recovered.set()
        assert command.get_summary()["committed_samples"] == 2000


def test_resume_skips_rows_for_longer_than_the_progress_timeout(harness):
    """Each of the 48 blocks before the last step takes 0.5 s to skip."""
    part = gzip.compress((b"1,7," + b"x" * 4091 + b"\n") * 1024, 1)
    write_files(harness.directory, {"a.csv.gz": part * 50})
    create_item_job(harness.directory, "a.csv.gz", column_names=["label", "item", "note"])
    harness.job_path = harness.directory / "job.toml"
    harness.start_train(1, "--set=training.max_steps=49").wait_for_exit()
    harness.faults.add_rule("slow", "input.skip", "delay", is_repeated=True)
    command = harness.start_train(1, "--progress-timeout", 20)
    assert command.get_summary()["committed_samples"] == 50 * 1024
    assert harness.faults.has_fired("slow")
    assert "no progress in training" not in command.stderr
