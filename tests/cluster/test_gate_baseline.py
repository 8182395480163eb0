"""The hosts find the export's result despite a grown table or a killed scoring process."""

import numpy as np
import pytest

from tests.export.test_gate_comparability import compute_served_loss
from tests.export.test_gate_inputs import (
    HASHED_ITEMS,
    compute_text_loss,
    get_baseline_loss,
    insert_evaluation_rows,
    write_text_job,
)
from tests.support.nights import ITEM_COUNT, ITEM_TABLE, JobSequence


@pytest.fixture
def nights(harness):
    nights = JobSequence(harness.directory)
    nights.run_night()
    return nights


def test_new_rows_are_null_only_in_the_baseline(harness, nights):
    add_items = {"item": lambda items: items + ITEM_COUNT * (np.arange(len(items)) % 2)}
    table = ITEM_TABLE | {"num_embeddings": 2 * ITEM_COUNT}
    harness.job_path = nights.write_job(add_items, tables=[table])
    expected = compute_served_loss(nights)
    summary = harness.start_train(2).get_summary()
    assert summary["warm_start_metrics"]["label"]["log_loss"] == expected
    assert summary["eval_log_loss"] == compute_served_loss(nights)


def test_killed_scoring_process_does_not_change_the_verdict(harness, nights):
    harness.job_path = nights.write_job(data={"dense_features": []})
    harness.faults.add_rule("fault", "baseline.scoring", "kill", host_index=1)
    command = harness.start_train(2)
    summary = command.get_summary(3)
    assert summary["warm_start_metrics"]["label"]["log_loss"] == compute_served_loss(nights)
    assert harness.faults.has_fired("fault") and "rose from" in command.stderr


@pytest.mark.parametrize("row_count", [1, 30])
def test_hosts_compare_text_formats_on_their_common_rows(harness, row_count):
    nights = JobSequence(harness.directory, tables=[HASHED_ITEMS])
    nights.run_job(write_text_job(nights, "{},{}".format))
    names = ["label", "item", "price", "city"]
    harness.job_path = write_text_job(nights, "{},{}".format, column_names=names)
    insert_evaluation_rows(nights, "0,inf,1,1", row_count)
    summary = harness.start_train(2).get_summary(3)
    assert get_baseline_loss(summary) == compute_text_loss(nights, "{}")
