"""`data.max_invalid_rows` on a running cluster."""

import pyarrow as pa
import pyarrow.parquet as pq

# Each training file is one extent, so two hosts decode them.
INVALID_ROWS = {"train/part-00000": [200], "train/part-00001": [100], "eval/part-00000": [7]}


def write_job(harness, max_invalid_rows, **options):
    harness.write_job(
        data={"max_invalid_rows": max_invalid_rows}, training={"epochs": 2}, **options
    )
    for name, rows in INVALID_ROWS.items():
        path = harness.job_path.parent / f"{name}.parquet"
        table = pq.read_table(path)
        labels = table["label"].to_numpy().copy()
        labels[rows] = 5
        table = table.set_column(table.schema.get_field_index("label"), "label", pa.array(labels))
        pq.write_table(table, path)


def test_limit_is_raised_on_resume_and_each_row_counts_once(harness):
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=31)
    for limit, row in enumerate((200, 100)):
        write_job(harness, limit)
        message = " ".join(harness.start_train(2).wait_for_exit(2).stderr.split())
        assert f"row {row}," in message
        assert f"raise data.max_invalid_rows, which is {limit}" in message
    assert harness.read_events("step_committed")[-1]["step"] == 12
    command = harness.start_train(2, "--set", "data.max_invalid_rows=0").wait_for_exit(2)
    assert "Set it to 1 or more" in " ".join(command.stderr.split())

    write_job(harness, 3)
    summary, expected = harness.check_result(harness.start_train(3)), harness.reference[0]
    assert summary["recovery_count"] == 1
    assert summary["skipped_sample_count"] == expected["skipped_sample_count"] == 5
    assert summary["skipped_rows"] == expected["skipped_rows"]
    assert summary["eval_sample_count"] == 49
    reasons = [event["reason"] for event in harness.read_events("row_skipped")]
    assert reasons == summary["skipped_rows"] and len(reasons) == 3
    validation = harness.start_command("validate", harness.job_path).wait_for_exit()
    assert "3 will be skipped" in validation.stdout + validation.stderr
