"""Transforms of ORC input give the model of columns that NumPy has computed, also after faults."""

import numpy as np
import pyarrow as pa
import pyarrow.orc

from tests.support.jobs import format_toml_value

SAMPLE_COUNT = 32 * 16 - 5
BOUNDARIES = [-1, 0, 0.5]
TRANSFORMS = [
    {"name": "bucket", "input": "price", "boundaries": BOUNDARIES},
    {"name": "dense_0", "input": "age", "default": 30, "mean": 32, "std": 16},
]


def test_killed_job_continues_on_more_hosts(harness, tmp_path):
    rng = np.random.default_rng(0)
    prices = rng.standard_normal(SAMPLE_COUNT, dtype=np.float32)
    ages, is_null = rng.integers(18, 80, SAMPLE_COUNT), rng.random(SAMPLE_COUNT) < 0.2
    common = {"item": rng.integers(0, 50, SAMPLE_COUNT), "label": (prices > 0.3).astype(np.int8)}
    computed = {
        "bucket": np.searchsorted(BOUNDARIES, prices, side="right"),
        "dense_0": ((np.where(is_null, 30, ages) - 32) / 16).astype(np.float32),
    }
    harness.write_job(
        tables=[{"name": ["item", "bucket"], "num_embeddings": 50, "embedding_dim": 8}],
        dense_feature_count=1,
        eval_sample_count=0,
        train_data=[common | computed],
        data={"negative_sampling_rate": 0.25},
    )
    raw_rows = pa.table(common | {"price": prices, "age": pa.array(ages, mask=is_null)})
    pyarrow.orc.write_table(raw_rows, tmp_path / "raw.orc")
    options = (
        *("--set", f"data.train={tmp_path / 'raw.orc'}"),
        *("--set", f"data.transforms={format_toml_value(TRANSFORMS)}"),
    )
    harness.add_step_barrier(9)
    command = harness.start_train(2, *options)
    harness.wait_for_event("step_committed", step=8)
    command.kill()
    harness.faults.release("barrier")
    # The reference reads the computed columns, in which the defaults are no longer null.
    *sparse, dense = (statistics := harness.reference[0]["input_statistics"])["features"]
    statistics["features"] = [dense | {"null_rate": float(f"{is_null.mean():.6g}")}, *sparse]
    harness.check_result(harness.start_train(3, *options))
    assert harness.read_events("training_started")[-1]["step"] == 8
