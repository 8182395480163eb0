"""Dynamic tables in exports, warm starts and serving exports."""

import json
import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from shardembed import load_model
from shardembed.data.decoding.decode import decode_table
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.initialization.warm_start import WarmStart
from shardembed.export.keys import transfer
from shardembed.export.serving import table_checksums, writer
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export_format.inspection import verify_export
from shardembed.export_format.rows import build_sparse_source, list_region_rows
from shardembed.numerics.key_directory.buckets import list_keys
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from tests.export.test_documented_reader import MANUAL_PATH
from tests.support.dynamic_tables import (
    ITEM_FEATURES,
    KEYS,
    SPECIAL_KEYS,
    create_keyed_job,
    create_table_models,
    draw_keyed_samples,
    iterate_steps,
    list_tables,
    resolve_samples,
)
from tests.support.exports import (
    ModelValues,
    draw_regions,
    publish_parts,
    run_command,
    write_host_parts,
)
from tests.support.jobs import create_job

ITEM_INDEX, STEP_COUNT = 2, 12
HELD_OUT = draw_keyed_samples(3, seed=9)
ADMISSION = {"admission_threshold": 2, "ttl_steps": 7}


def get_values(trainer):
    tables = [
        build_sparse_source(layout, chunk).read_range(0, layout.row_count)
        for layout, chunk in zip(trainer.layouts, trainer.get_chunks(), strict=True)
    ]
    return ModelValues(
        trainer.job, trainer.layouts, trainer.dense_layout, *zip(*tables, strict=True)
    )


def train_sharded_export(directory, seed=0, **settings):
    """Write `directory/model` with a random plan. Return the trainer and the tables' models."""
    samples = draw_keyed_samples(STEP_COUNT)
    job = create_keyed_job(directory, samples, list_tables(**settings))
    trainer, models = ReferenceTrainer(job), create_table_models(job)
    for step_samples in iterate_steps(samples):
        trainer.run_step(decode_table(job, step_samples))
        resolve_samples(models, step_samples)
    values, url = get_values(trainer), directory / "model"
    publish_parts(
        url, values, write_host_parts(url, values, np.random.default_rng(seed)), STEP_COUNT
    )
    return trainer, models


def create_next_job(directory, samples, tables, **sections):
    warm_start = {"path": str(directory / "model")}
    return create_keyed_job(directory / "next", samples, tables, warm_start=warm_start, **sections)


@pytest.mark.parametrize("seed", range(3))
def test_export_has_the_row_of_each_key(tmp_path, seed):
    trainer, models = train_sharded_export(tmp_path, seed, has_sequence=seed == 0)
    assert verify_export(tmp_path / "model")["model_digest"] == trainer.get_digest()
    model, rows = load_model(tmp_path / "model"), sorted(models["item"].keys)
    keys = [models["item"].keys[row] for row in rows]
    assert model.list_keys("item").tolist() == keys and set(SPECIAL_KEYS) < set(keys)
    expected = dict(zip(keys, trainer.tables[ITEM_INDEX].read_rows(np.array(rows)), strict=True))
    expected_rows = [expected.get(key, np.zeros(8)) for key in KEYS.tolist()]
    assert np.array_equal(model.read_rows("item", KEYS), expected_rows)
    assert np.array_equal(model.read_rows("item", KEYS.view(np.uint64)), expected_rows)
    assert np.array_equal(model.read_rows("item", rows, hash_ids=False), list(expected.values()))
    assert model.read_rows("item", []).shape == (0, 8)
    batch = decode_table(trainer.job, HELD_OUT)
    assert np.array_equal(model.predict_logits(batch), trainer.predict_logits(batch))
    assert model.unseen_id_count == trainer.evaluate([batch]).unseen_id_count
    with pytest.raises(InvalidInputError, match="'city' is not dynamic"):
        model.list_keys("city")


def test_documented_reader_lists_the_keys(tmp_path):
    _, models = train_sharded_export(tmp_path, seed=1)
    blocks = re.findall(r"```python\n(.*?)```", MANUAL_PATH.read_text(), re.DOTALL)
    source = "".join(each for each in blocks if "table_index" in each or "key_rows" in each)
    source = source.replace('Path("model"), 0', f'Path("{tmp_path}/model"), 3')
    exec(source, variables := {"bucket_count": 1})
    assert dict(zip(variables["key_rows"], variables["keys"], strict=True)) == models["user"].keys


def test_strings_have_rows_of_their_own_in_every_command(tmp_path):
    names = [f"sku-{index}" for index in range(300)]
    table = {"name": "item", "num_embeddings": 1000, "embedding_dim": 8, "dynamic": True}
    samples = pa.table({"item": names, "label": np.arange(300) % 2})
    pq.write_table(
        samples.set_column(0, "item", [[*names[:290], *"abcdefghij"]]),
        path := tmp_path / "eval.parquet",
    )
    options = {"dense_feature_count": 0, "eval_sample_count": 0, "data": {"eval": path.name}}
    job = create_job(tmp_path, tables=[table], train_data=[samples], **options)
    summary = run_reference(job, output := tmp_path / "model")
    vectors = load_model(output).read_rows("item", [*names, "unknown"])
    assert len(np.unique(vectors, axis=0)) == 301 and not vectors[-1].any()
    result = json.loads(run_command("evaluate", output, path, "--json").stdout)
    assert result["unseen_id_count"] == summary["eval_unseen_id_count"] == 10
    assert result["labels"]["label"]["log_loss"] == pytest.approx(summary["eval_log_loss"])


@pytest.mark.parametrize("settings", [{}, ADMISSION, {"eviction_policy": "none", "ttl_steps": 4}])
def test_warm_starts_evict_the_keys_of_an_uninterrupted_job(tmp_path, settings):
    samples, tables = draw_keyed_samples(24), list_tables(**settings)
    run_reference(create_keyed_job(tmp_path / "whole", samples, tables), tmp_path / "expected")
    run_reference(create_keyed_job(tmp_path, samples[: 64 * 9], tables), tmp_path / "model")
    for part in samples[64 * 9 : 64 * 14], samples[64 * 14 :]:
        summary = run_reference(create_next_job(tmp_path, part, tables), tmp_path / "model")
    model, expected = load_model(tmp_path / "model"), load_model(tmp_path / "expected")
    for name in "user", "item":
        assert np.array_equal(model.list_keys(name), expected.list_keys(name))
        assert np.array_equal(model.read_rows(name, KEYS), expected.read_rows(name, KEYS))
        counts = (
            each["dynamic_tables"][name]["admission_count"] for each in (expected.summary, summary)
        )
        assert next(counts) > next(counts) > 0


@pytest.mark.parametrize(
    ("stored_settings", "settings", "seed"),
    [
        (ADMISSION, {"admission_threshold": 3, "ttl_steps": 3}, 1),
        ({"admission_threshold": 2}, {}, 1),
        ({}, {"admission_threshold": 2}, 1),
        ({"admission_threshold": 2}, {"admission_threshold": 2}, 5),
        ({"weight_dtype": "block16"}, {}, 1),
        ({"weight_dtype": "block16"}, {"weight_dtype": "block16", "num_embeddings": 900}, 1),
        ({}, {"num_embeddings": 1280}, 1),
        (ADMISSION, ADMISSION | {"num_embeddings": 887}, 1),
        ({}, {"num_embeddings": 256}, 5),
    ],
)
def test_warm_start_follows_the_specification_under_any_plan(
    tmp_path, monkeypatch, stored_settings, settings, seed
):
    monkeypatch.setattr(transfer, "BLOCK_BUCKET_COUNT", 2)
    stored, stored_models = train_sharded_export(tmp_path, **stored_settings)
    added = {"name": "new", "feature_names": ["user"], "num_embeddings": 300, "embedding_dim": 8}
    samples, tables = draw_keyed_samples(6, seed=1), list_tables(**settings)
    job = create_next_job(tmp_path, samples, [added | {"dynamic": True}, *tables], seed=seed)
    trainer, models = ReferenceTrainer(job), create_table_models(job)
    del models["new"]
    values, stored_values = get_values(trainer), get_values(stored)
    seeded = get_values(ReferenceTrainer(replace(job, warm_start=None)))
    for name, index in ("user", 1), ("item", 3):
        source_rows = models[name].load_warm_start(stored_models[name])
        for field in "weights", "states":
            expected = getattr(seeded, field)[index]
            stored_rows = getattr(stored_values, field)[index - 1]
            expected[list(source_rows)] = stored_rows[list(source_rows.values())]
            assert np.array_equal(getattr(values, field)[index], expected)
    warm_start = WarmStart(job, trainer.layouts, trainer.dense_layout)
    for region in draw_regions(trainer.layouts[:-1], np.random.default_rng(2)):
        index, row_ids = (
            region.table_index,
            list_region_rows(region, trainer.layouts[region.table_index]),
        )
        loaded = get_values(ReferenceTrainer(replace(job, warm_start=None))).weights[index]
        for chunk in warm_start.iterate_chunks(region):
            assert np.isin(chunk.row_ids, row_ids).all()
            loaded[chunk.row_ids] = chunk.weights
        assert loaded[row_ids].tobytes() == values.weights[index][row_ids].tobytes()
    for step_samples in iterate_steps(samples):
        trainer.run_step(decode_table(job, step_samples))
        resolve_samples(models, step_samples)
        for name, index in ("user", 1), ("item", 3):
            rows, keys, _ = list_keys(trainer.directories.buckets[index])
            assert dict(zip(rows.tolist(), keys.tolist(), strict=True)) == models[name].keys


def test_frozen_table_keeps_its_keys(tmp_path):
    train_sharded_export(tmp_path, ttl_steps=3)
    tables = list_tables(ttl_steps=3, frozen=True)
    job = create_next_job(
        tmp_path,
        draw_keyed_samples(8, seed=1),
        tables,
        data={"allow_repeated_files": True},
        training={"run_name": "frozen"},
    )
    run_reference(job, tmp_path / "frozen")
    models = load_model(tmp_path / "model"), load_model(tmp_path / "frozen")
    assert np.array_equal(*(model.read_rows("item", KEYS) for model in models))


@pytest.mark.parametrize("step_counts", [(21, 21), (3, 7)])
@pytest.mark.parametrize("settings", [{}, {"num_embeddings": 1280}, {"ttl_steps": 6}])
def test_frozen_steps_do_not_age_keys(tmp_path, settings, step_counts):
    """Two jobs freeze `item` and train `user`. Only 42 steps are a multiple of the sweep period."""
    first_job = create_keyed_job(tmp_path, draw_keyed_samples(12), list_tables(ttl_steps=7))
    run_reference(first_job, tmp_path / "model")
    samples, tables = draw_keyed_samples(8, seed=1), list_tables(ttl_steps=7, lr=0.0)
    tables[ITEM_INDEX] |= settings
    run_reference(create_next_job(tmp_path, samples, tables), tmp_path / "expected")
    for seed, step_count in enumerate(step_counts, 2):
        frozen_tables = list_tables(ttl_steps=7)
        frozen_tables[ITEM_INDEX]["frozen"] = True
        job = create_next_job(tmp_path, draw_keyed_samples(step_count, seed), frozen_tables)
        run_reference(job, tmp_path / "model")
    run_reference(create_next_job(tmp_path, samples, tables), tmp_path / "model")
    model, expected = load_model(tmp_path / "model"), load_model(tmp_path / "expected")
    assert set(model.list_keys("item")) == set(expected.list_keys("item"))
    assert np.array_equal(model.read_rows("item", KEYS), expected.read_rows("item", KEYS))


@pytest.mark.parametrize("frozen_step_count", [7, 1])
def test_unused_keys_expire_within_one_sweep_period(tmp_path, frozen_step_count):
    settings = {"ttl_steps": 7, "num_embeddings": 20480}
    nights = [draw_keyed_samples(1), draw_keyed_samples(11, seed=1)]
    first_job = create_keyed_job(tmp_path, pa.concat_tables(nights), list_tables(**settings))
    run_reference(first_job, tmp_path / "model")
    tables = list_tables(**settings)
    tables[ITEM_INDEX]["frozen"] = True
    job = create_next_job(tmp_path, draw_keyed_samples(frozen_step_count, seed=2), tables)
    run_reference(job, tmp_path / "model")
    nights.append(draw_keyed_samples(2, seed=3))
    run_reference(create_next_job(tmp_path, nights[2], list_tables(**settings)), tmp_path / "model")
    later = pa.concat_tables(nights[1:])  # The 13 steps in which the other keys were unused.
    used_keys = {key for name in ITEM_FEATURES for bag in later[name].to_pylist() for key in bag}
    assert set(load_model(tmp_path / "model").list_keys("item")) <= used_keys


@pytest.mark.parametrize(
    ("settings", "detail"),
    [
        ({"weight_dtype": "block16"}, "weight_dtype is block16 but float32 in the export"),
        ({"initializer_scale": 4.0}, "the quantization step is"),
    ],
)
def test_report_shows_that_weights_are_rounded(tmp_path, settings, detail):
    def format_report(tables):
        trainer = ReferenceTrainer(create_next_job(tmp_path, HELD_OUT, tables))
        return WarmStart(trainer.job, trainer.layouts, trainer.dense_layout).report.format_lines()

    train_sharded_export(tmp_path)
    (totals,) = format_report(list_tables())
    lines = format_report(list_tables(**settings))
    assert lines[0] == totals and len(lines) == 3
    assert lines[1].startswith(f"  weights 'user' rounded: {detail}")


def test_static_table_cannot_continue_a_dynamic_one(tmp_path):
    train_sharded_export(tmp_path)
    job = create_next_job(tmp_path, HELD_OUT, list_tables(dynamic=False, hash=True))
    with pytest.raises(InvalidJobError, match="'user': dynamic is false but true in the export"):
        ReferenceTrainer(job)


@pytest.mark.parametrize("dtype", ["float32", "int8"])
def test_serving_updates_follow_admissions_and_evictions(tmp_path, monkeypatch, dtype):
    monkeypatch.setattr(
        table_checksums, "FILE_VALUE_COUNT", 8 * 100
    )  # Files end inside of buckets.
    model_path, tables = tmp_path / "model", list_tables(has_sequence=dtype == "float32")
    run_reference(create_keyed_job(tmp_path, draw_keyed_samples(STEP_COUNT), tables), model_path)
    writer.write_serving_export(model_path, tmp_path / "full-0", dtype)
    served = ServingModel(tmp_path / "full-0")
    for night in 1, 2:
        tables[ITEM_INDEX]["num_embeddings"] = 601 * night
        previous_keys = set(load_model(model_path).list_keys("user"))
        run_reference(create_next_job(tmp_path, draw_keyed_samples(1, night), tables), model_path)
        model, base = load_model(model_path), tmp_path / f"full-{night - 1}"
        assert previous_keys - set(model.list_keys("user"))
        update = writer.write_serving_export(model_path, tmp_path / f"update-{night}", dtype, base)
        row_count = sum(file.row_count for file in update.tables[ITEM_INDEX].files)
        assert row_count < 400 if night == 1 else row_count == 1280
        served.apply_update(tmp_path / f"update-{night}")
        writer.write_serving_export(model_path, tmp_path / f"full-{night}", dtype)
        scores = served.predict(HELD_OUT).numpy()
        assert np.array_equal(scores, ServingModel(tmp_path / f"full-{night}").predict(HELD_OUT))
        tolerance = 1e-6 if dtype == "float32" else 2e-3
        np.testing.assert_allclose(scores, model.predict(HELD_OUT), atol=tolerance)
    assert served.predict(HELD_OUT[:0]).shape == (0,)
