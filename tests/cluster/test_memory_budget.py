"""A step that exceeds a host's memory causes a named fault, and no step is lost."""

import numpy as np
import pyarrow as pa

BATCH_SIZE, BAG_LENGTH, STEP_COUNT, LARGE_STEP = 64, 400, 8, 5
MAX_BUFFER_BYTES = 32 * 2**20


def write_limited_job(harness, lengths, ids, **table):
    columns = {
        "label": np.arange(len(lengths)) % 2,
        "item": pa.LargeListArray.from_arrays(np.append(0, np.cumsum(lengths)), ids),
    }
    harness.write_job(
        tables=[{"name": "item", "num_embeddings": 10**5, "embedding_dim": 128} | table],
        train_data=[columns],
        dense_feature_count=0,
        eval_sample_count=0,
        training={"batch_size": BATCH_SIZE},
        optimizer={"sparse": {"name": "adam"}},
        commit={"interval_steps": 100},
    )
    action = f"limit_heap_{MAX_BUFFER_BYTES}"
    harness.faults.add_rule("limit", "cluster.command", action, is_repeated=True)


def test_step_whose_pre_images_exceed_the_budget_runs_without_them(harness):
    rng = np.random.default_rng(0)
    ids = rng.integers(0, 100, (STEP_COUNT, BATCH_SIZE * BAG_LENGTH))
    ids[[LARGE_STEP, LARGE_STEP + 2]] = rng.integers(0, 10**5, ids[:2].shape)  # 35 MB of rows.
    write_limited_job(harness, np.full(STEP_COUNT * BATCH_SIZE, BAG_LENGTH), ids.ravel())
    harness.check_result(harness.start_train(1))
    (pause,) = harness.read_events("training_paused")
    assert "out of memory" in pause["reason"]
    assert [event["step"] for event in harness.read_events("training_started")] == [0, LARGE_STEP]
