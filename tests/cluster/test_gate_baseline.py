"""The hosts find the export's result despite a grown table or a killed scoring process."""

import numpy as np
import pytest

from tests.export.test_gate_comparability import compute_served_loss
from tests.support.nights import ITEM_COUNT, ITEM_TABLE, Nights


@pytest.fixture
def nights(harness):
    nights = Nights(harness.directory)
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
