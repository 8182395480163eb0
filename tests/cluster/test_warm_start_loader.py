"""Loading into shards gives the rows of `iterate_chunks`, and marks each before it is written."""

import numpy as np
import pytest

from shardembed.cluster.agent.warm_start_loader import load_warm_start
from shardembed.config.tables import build_table_layouts
from shardembed.errors import InvalidJobError
from shardembed.export.initialization.warm_start import WarmStart
from shardembed.export_format import parts
from shardembed.numerics.rows import initialize_rows
from shardembed.storage.plan import Shard
from shardembed.storage.shards import LocalShard
from tests.support.exports import draw_model_values, draw_regions, publish_parts, write_host_parts
from tests.support.jobs import create_job
from tests.support.nights import JobSequence


def prepare_warm_start(tmp_path, rng, width, optimizer, growth=0, first_weight=None):
    """A third of the rows is seeded, and a third has no optimizer state. None is rounded."""
    table = {"name": "item", "num_embeddings": 300, "embedding_dim": width}
    options = {"optimizer": {"sparse": {"name": optimizer}}}
    values = draw_model_values(create_job(tmp_path / "old", tables=[table], **options), rng)
    weights = values.weights[0]
    initialize_rows(values.layouts[0], np.arange(300), 0, weights)
    weights[100:, -1] = rng.normal(0, 1e-6, 200)
    weights[0, 0] = first_weight or weights[0, 0]
    values.states[0][:200] = 0
    publish_parts(tmp_path / "model", values, write_host_parts(tmp_path / "model", values, rng))
    tables = [table | {"num_embeddings": 300 + growth}]
    job = create_job(tmp_path / "new", tables=tables, warm_start={"path": "../model"}, **options)
    layouts = build_table_layouts(job, values.dense_layout.row_count)
    shards = []
    for region in draw_regions(layouts, rng):
        shard, layout = Shard(*region), layouts[region.table_index]
        column_count = region.column_stop - region.column_start
        widths = (column_count, layout.get_state_width(column_count))
        arrays = (np.zeros((shard.row_count, each), np.float32) for each in widths)
        shards.append(LocalShard(shard, layout, *arrays))
        if region.table_index == 0:
            shards[-1].initialize_range(0, shard.row_count)
    return WarmStart(job, layouts, values.dense_layout), shards, weights


@pytest.mark.parametrize("growth", [0, 41])
@pytest.mark.parametrize("optimizer", ["sgd", "rowwise_adagrad", "adam"])
@pytest.mark.parametrize("width", [3, 16, 75])
def test_shards_get_the_rounded_rows(tmp_path, monkeypatch, width, optimizer, growth):
    monkeypatch.setattr(parts, "BLOCK_BYTES", 1024)
    rng = np.random.default_rng([width, len(optimizer), growth])
    warm_start, shards, stored = prepare_warm_start(tmp_path, rng, width, optimizer, growth)
    initial = {local.shard: (local.weights.copy(), local.state.copy()) for local in shards}
    marked_rows = {local.shard: [] for local in shards}

    def mark_rows(local, rows):
        np.testing.assert_array_equal(local.weights[rows], initial[local.shard][0][rows])
        marked_rows[local.shard] += rows.tolist()

    load_warm_start(warm_start, shards, mark_rows, lambda: None)
    for local in shards:
        (weights, state), expected_rows = initial[local.shard], []
        for chunk in warm_start.iterate_chunks(local.shard):
            rows = local.get_local_rows(chunk.row_ids)
            weights[rows], state[rows] = chunk.weights, chunk.state
            expected_rows += rows.tolist()
        assert sorted(marked_rows[local.shard]) == sorted(expected_rows)
        assert (local.weights.tobytes(), local.state.tobytes()) == (
            weights.tobytes(),
            state.tobytes(),
        )
        if step := local.layout.weight_quantization_step:
            row_ids = local.get_row_ids(np.arange(local.shard.row_count))
            assert (row_ids[expected_rows] >= 100).all()
            columns = slice(local.shard.column_start, local.shard.column_stop)
            expected = np.rint(np.float64(stored[row_ids[row_ids < 300], columns]) / step) * step
            np.testing.assert_array_equal(local.weights[row_ids < 300], expected)


@pytest.mark.parametrize("value", [np.nan, -np.inf, 256, -3e38])
def test_weight_out_of_range_is_refused(tmp_path, value):
    rng = np.random.default_rng(0)
    warm_start, shards, _ = prepare_warm_start(tmp_path, rng, 20, "sgd", first_weight=value)
    with pytest.raises(InvalidJobError, match="row 0 of table 'item' has the magnitude"):
        load_warm_start(warm_start, shards, lambda local, rows: None, lambda: None)


@pytest.mark.parametrize("relocation", [False, True])
def test_interrupted_load_is_repeated_and_committed(harness, relocation):
    """With SGD, only the comparison with the shards' values shows which rows have changed."""
    plan = {"relocation": relocation, "scheme": "dedup", "sharding": "row_wise", "hot_rows": 0}
    nights = JobSequence(
        harness.directory, plan=plan, optimizer={"sparse": {"name": "sgd", "lr": 1}}
    )
    nights.run_job(nights.write_job())
    first = harness.output_directory.rename(harness.directory / "first")
    harness.job_path = nights.write_job(warm_start={"path": str(first)})
    harness.faults.add_rule("fault", "warm_start.loaded_block", "fill_disk")
    harness.faults.add_rule("crash", "cluster.command", "lose_reply", command="Evaluate")
    summary = harness.start_train(2).get_summary()
    assert harness.faults.has_fired("fault") and harness.faults.has_fired("crash")
    assert summary["model_digest"] == harness.reference[0]["model_digest"]
    verified = harness.start_command("verify", harness.state_directory, "--json").get_summary()
    assert verified["model_digest"] == summary["model_digest"]
