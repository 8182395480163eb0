"""The start of a job survives an outage of its input."""

import threading

from tests.support.clusters import wait_until
from tests.support.numbered_input import create_item_job, encode_items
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
