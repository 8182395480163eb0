import msgspec
import numpy as np
import pytest

from shardembed.config.job import WarmStartConfig
from shardembed.config.tables import build_table_layouts
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidJobError
from shardembed.export.inference.model import load_model
from shardembed.export.initialization.warm_start import WarmStart
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import InvalidExportError
from shardembed.export_format.rows import TableRegion, get_table_region
from shardembed.models.execution.runner import DenseRunner
from shardembed.numerics.rows import choose_row_multiplier
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from shardembed.telemetry.summary import Summary
from tests.support.exports import (
    draw_model_values,
    draw_regions,
    publish_parts,
    write_host_parts,
    write_sharded_export,
)
from tests.support.jobs import create_job
from tests.support.optimizers import build_grouped_optimizer, list_mixed_tables

pytestmark = pytest.mark.usefixtures("small_blocks")

ITEM = {"name": "item", "num_embeddings": 101, "embedding_dim": 70}
USER = {"name": "user", "num_embeddings": 3, "embedding_dim": 4}


def add_warm_start(job, path, **settings):
    return msgspec.structs.replace(job, warm_start=WarmStartConfig(path=str(path), **settings))


def open_warm_start(job, path, **settings):
    dense_layout = DenseRunner(job).layout
    layouts = build_table_layouts(job, dense_layout.row_count)
    return WarmStart(add_warm_start(job, path, **settings), layouts, dense_layout), layouts


def get_actions(warm_start):
    return {(entry.kind, entry.name): entry.action for entry in warm_start.report.entries}


@pytest.mark.parametrize("seed", range(12))
def test_any_sharding_loads_into_any_other(tmp_path, seed):
    rng = np.random.default_rng(seed)
    optimizer = {"sparse": {"name": ("sgd", "adagrad", "rowwise_adagrad", "adam")[seed % 4]}}
    old_job = create_job(tmp_path / "old", tables=[ITEM, USER], optimizer=optimizer)
    old = write_sharded_export(tmp_path / "model", old_job, seed)
    grown = ITEM | {"num_embeddings": 101 + 37 * (seed % 3)}
    job = create_job(tmp_path / "new", tables=[USER, grown], optimizer=optimizer)
    warm_start, layouts = open_warm_start(job, tmp_path / "model", dense_tensors="load")
    for region in draw_regions(layouts, rng):
        old_index = (1, 0, 2)[region.table_index]
        old_row_count = old.layouts[old_index].row_count
        whole = region._replace(
            table_index=old_index, position_start=0, position_stop=old_row_count, row_multiplier=1
        )
        _, weights, state = old.get_region(whole)
        loaded_ids = []
        for chunk in warm_start.iterate_chunks(region):
            assert (chunk.table_index, chunk.column_start) == (region[0], region.column_start)
            np.testing.assert_array_equal(chunk.weights, weights[chunk.row_ids])
            np.testing.assert_array_equal(chunk.state, state[chunk.row_ids])
            loaded_ids += chunk.row_ids.tolist()
        positions = range(region.position_start, region.position_stop)
        row_count = layouts[region.table_index].row_count
        assert sorted(loaded_ids) == [
            row
            for row in range(old_row_count)
            if row * region.row_multiplier % row_count in positions
        ]


@pytest.mark.parametrize("optimizer", ["adam", "rowwise_adagrad", "ftrl"])
def test_three_nights_equal_uninterrupted_training(tmp_path, optimizer):
    """This needs the optimizer state and Adam's step count, also through a second warm start."""
    sparse = {"name": optimizer, "l1": 0.01 * (optimizer == "ftrl")}
    job = create_job(tmp_path, optimizer={"sparse": sparse})
    batches = list(iterate_batches(job, list_dataset(job, "train"), "train"))
    uninterrupted, trainer = ReferenceTrainer(job), ReferenceTrainer(job)
    for night in range(3):
        for batch in batches[2 * night : 2 * night + 2]:
            uninterrupted.run_step(batch)
            trainer.run_step(batch)
        trainer.export_model(str(tmp_path / "model"), Summary(stop_reason="completed"))
        digest = trainer.get_digest()
        trainer = ReferenceTrainer(add_warm_start(job, tmp_path / "model"))
        assert trainer.get_digest() == digest and trainer.progress.step == 0
    assert trainer.get_digest() == uninterrupted.get_digest()
    assert trainer.progress.adam_step_offsets == (*[6 * (optimizer == "adam")] * 3, 6)


def test_new_grown_and_removed_tables_are_reported(tmp_path):
    old_job = create_job(tmp_path / "old", tables=[ITEM, USER])
    old = write_sharded_export(tmp_path / "model", old_job)
    tables = [ITEM | {"num_embeddings": 150}, {**USER, "name": "city", "embedding_dim": 5}]
    # The gate could not judge the model: the export has no metrics, and its column `user` is gone.
    job = create_job(
        tmp_path / "new", tables=tables, training={"max_steps": 0}, eval_sample_count=0
    )
    warm_start, _ = open_warm_start(job, tmp_path / "model")
    actions = get_actions(warm_start)
    first_weight, *other_tensors = (tensor.name for tensor in old.dense_layout.tensors)
    assert actions == {
        ("table", "item"): "grown",
        ("table", "city"): "initialized",
        ("table", "user"): "unused",
        ("dense tensor", first_weight): "resized",
        **{("dense tensor", name): "loaded" for name in other_tensors},
        ("optimizer state", "dense"): "initialized",
    }
    assert warm_start.adam_step_offsets == (0, 0, 0)
    assert "from 101 to 150 rows" in "\n".join(warm_start.report.format_lines())

    run_reference(add_warm_start(job, tmp_path / "model"), tmp_path / "warm")
    run_reference(job, tmp_path / "cold")
    warm, cold, previous = (load_model(tmp_path / name) for name in ("warm", "cold", "model"))
    np.testing.assert_array_equal(warm.read_rows("item", range(101)), old.weights[0])
    for name, ids in (("item", range(101, 150)), ("city", range(3))):
        np.testing.assert_array_equal(warm.read_rows(name, ids), cold.read_rows(name, ids))
    for name, tensor in warm.dense_module.state_dict().items():
        expected = previous.dense_module.state_dict()[name].numpy()
        if name == first_weight:
            item_columns = expected[:, : ITEM["embedding_dim"]]
            expected = np.hstack([item_columns, np.zeros((len(expected), 5)), expected[:, -2:]])
        np.testing.assert_array_equal(tensor, expected)


def test_other_optimizer_starts_with_zero_state(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path / "old", tables=[ITEM]))
    optimizer = {"sparse": {"name": "adam"}, "dense": {"name": "adagrad"}}
    job = create_job(tmp_path / "new", tables=[ITEM], optimizer=optimizer)
    warm_start, layouts = open_warm_start(job, tmp_path / "model")
    assert get_actions(warm_start)["optimizer state", "sparse"] == "initialized"
    assert warm_start.adam_step_offsets == (0, 0)
    for index, layout in enumerate(layouts):
        chunks = list(warm_start.iterate_chunks(get_table_region(index, layout)))
        assert chunks and not any(chunk.state.any() for chunk in chunks)
        assert chunks[0].state.shape[1] == layout.get_state_width(layout.width)


@pytest.mark.parametrize("is_dynamic", [False, True])
def test_only_tables_with_another_optimizer_lose_their_state(tmp_path, is_dynamic):
    tables = list_mixed_tables(40, dynamic=is_dynamic)
    options = {"optimizer": build_grouped_optimizer(), "eval_sample_count": 0}
    old = ReferenceTrainer(create_job(tmp_path, tables=tables, **options), step_count=8)
    for batch in iterate_batches(old.job, list_dataset(old.job, "train"), "train"):
        old.run_step(batch)
    old.export_model(str(tmp_path / "model"), Summary(stop_reason="completed"))
    # Adam and FTRL have equally wide states. Only a setting of table 2 changes.
    for index, optimizer in {0: "ftrl", 2: None, 4: "adam"}.items():
        tables[index]["optimizer"] = optimizer
    job = create_job(tmp_path, tables=tables, **options)
    actions = get_actions(open_warm_start(job, tmp_path / "model")[0])
    assert [name for kind, name in actions if kind == "optimizer state"] == ["table_0", "table_4"]
    new = ReferenceTrainer(add_warm_start(job, tmp_path / "model"))
    assert new.progress.adam_step_offsets[:7] == (0, 0, 0, 0, 0, 8, 0)
    for index, (table, stored) in enumerate(zip(new.tables, old.tables, strict=True)):
        np.testing.assert_array_equal(*(x.read_rows(np.arange(128)) for x in (table, stored)))
        slots = [each.find_slots(np.arange(128)) for each in (table, stored)]
        expected = 0 if index in (0, 4) else stored.state[slots[1]]
        np.testing.assert_array_equal(table.state[slots[0]], expected)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ({"hash": True}, {"hash": True, "num_embeddings": 200}, "hashed IDs would select other"),
        ({"hash": True}, {}, "hash is false but true"),
        ({}, {"hash": True}, "hash is true but false"),
        ({}, {"num_embeddings": 100}, "trained rows would be lost"),
        ({}, {"embedding_dim": 8}, "embedding_dim is 8 but 70"),
    ],
)
def test_changes_that_remap_rows_are_refused(tmp_path, old, new, message):
    write_sharded_export(tmp_path / "model", create_job(tmp_path / "old", tables=[ITEM | old]))
    with pytest.raises(InvalidJobError, match=f"table 'item': .*{message}"):
        open_warm_start(create_job(tmp_path / "new", tables=[ITEM | new]), tmp_path / "model")


def test_host_reads_only_its_blocks(tmp_path, monkeypatch):
    job = create_job(tmp_path, tables=[{**ITEM, "num_embeddings": 4000}, USER])
    write_sharded_export(tmp_path / "model", job, seed=1)
    tensor_slices = [
        tensor_slice
        for part in ExportDirectory(tmp_path / "model").read_index().parts
        for tensor_slice in part.tensor_slices
    ]
    multiplier = choose_row_multiplier(4000)
    assert {
        tensor_slice.row_multiplier
        for tensor_slice in tensor_slices
        if tensor_slice.table_index == 0
    } == {multiplier}
    warm_start, _ = open_warm_start(job, tmp_path / "model")
    byte_counts, read_verified = [], ExportDirectory.read_verified

    def count_read(self, name, offset, byte_count, checksum):
        byte_counts.append(byte_count)
        return read_verified(self, name, offset, byte_count, checksum)

    monkeypatch.setattr(ExportDirectory, "read_verified", count_read)
    chunks = list(warm_start.iterate_chunks(TableRegion(0, 1000, 1500, 0, 70, multiplier)))
    loaded_bytes = sum(chunk.weights.nbytes + chunk.state.nbytes for chunk in chunks)
    assert loaded_bytes == 500 * 71 * 4 and loaded_bytes <= sum(byte_counts) < 1.05 * loaded_bytes


def test_untouched_rows_are_not_allocated(tmp_path):
    job = create_job(tmp_path, tables=[{**ITEM, "num_embeddings": 5000}], sample_counts=[10])
    run_reference(job, tmp_path / "model")
    touched_ids = next(iterate_batches(job, list_dataset(job, "train"), "train")).ids
    trainer = ReferenceTrainer(add_warm_start(job, tmp_path / "model"))
    assert set(trainer.get_chunks()[0].row_ids) == set(touched_ids)


def test_weights_are_rounded_to_a_coarser_quantization_step_or_refused(tmp_path):
    rng = np.random.default_rng(0)
    values = draw_model_values(create_job(tmp_path / "old", tables=[USER]), rng)
    values.weights[0][:] = [100.0, -1e-12, 3e-9, 0.3]
    publish_parts(tmp_path / "model", values, write_host_parts(tmp_path / "model", values, rng))
    job = create_job(tmp_path / "new", tables=[USER | {"initializer_scale": 1.0}])
    loaded = ReferenceTrainer(add_warm_start(job, tmp_path / "model")).get_chunks()[0].weights
    expected = np.float32([100.0, 0.0, 0.0, round(0.3 * 2**24) / 2**24])
    assert loaded.tobytes() == np.tile(expected, (3, 1)).tobytes()
    job = create_job(tmp_path / "new", tables=[USER | {"initializer_scale": 1e-4}])
    with pytest.raises(InvalidJobError, match="table 'user' has the magnitude 100"):
        ReferenceTrainer(add_warm_start(job, tmp_path / "model"))


def test_missing_or_corrupt_export_is_refused(tmp_path):
    job = add_warm_start(create_job(tmp_path, tables=[ITEM]), tmp_path / "model")
    with pytest.raises(InvalidJobError, match=r"warm_start\.path: .*not a complete export"):
        ReferenceTrainer(job)
    write_sharded_export(tmp_path / "model", job)
    path = min((tmp_path / "model").glob("*.state.safetensors"))
    path.write_bytes(path.read_bytes()[:-4] + b"\x01\x02\x03\x04")
    with pytest.raises(InvalidExportError, match=f"{path.name} is corrupt"):
        ReferenceTrainer(job)
    path.unlink()
    with pytest.raises(InvalidJobError, match=f"{path.name} does not exist"):
        ReferenceTrainer(job)
