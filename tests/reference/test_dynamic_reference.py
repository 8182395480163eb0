"""A dynamic table trains like a static one whose rows the Python model assigns."""

import re

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.data.decoding.decode import decode_table
from shardembed.reference.preflight import run_checks
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from tests.support.dynamic_tables import (
    create_keyed_job,
    create_table_models,
    draw_keyed_samples,
    iterate_steps,
    list_tables,
    resolve_samples,
)
from tests.support.jobs import write_job


def read_table(trainer, index):
    table = trainer.tables[index]
    slots = table.find_slots(np.arange(table.layout.row_count))
    return np.hstack([table.weights[slots], table.state[slots]])


@pytest.mark.parametrize(
    ("settings", "optimizer"),
    [
        ({"has_sequence": True}, "rowwise_adagrad"),
        ({"admission_threshold": 2, "ttl_steps": 5}, "adam"),
        ({"eviction_policy": "none"}, "sgd"),
        ({"eviction_policy": "none", "ttl_steps": 1}, "adagrad"),
    ],
)
def test_each_step_follows_the_specification(tmp_path, settings, optimizer):
    samples, sections = draw_keyed_samples(20), {"optimizer": {"sparse": {"name": optimizer}}}
    job = create_keyed_job(tmp_path, samples, list_tables(**settings), **sections)
    tables = (replace(each, dynamic=False, num_embeddings=each.row_count) for each in job.tables)
    static_job, models = replace(job, tables=tuple(tables)), create_table_models(job)
    trainer, static = ReferenceTrainer(job), ReferenceTrainer(static_job)
    seeded = {index: read_table(static, index) for index in job.dynamic_table_indices}
    reset_counts = dict.fromkeys(models, 0)
    for step_samples in iterate_steps(samples):
        trainer.run_step(decode_table(job, step_samples))
        resolved, reset_rows = resolve_samples(models, step_samples)
        static.run_step(decode_table(static_job, resolved))
        for index, (name, rows) in zip(seeded, reset_rows.items(), strict=True):
            table, reset_counts[name] = static.tables[index], reset_counts[name] + len(rows)
            slots = table.find_slots(np.array(rows, np.int64))
            table.weights[slots], table.state[slots] = seeded[index][rows, :8], 0
        for index in range(len(job.tables)):
            assert read_table(trainer, index).tobytes() == read_table(static, index).tobytes()
        assert trainer.dense_values.tobytes() == static.dense_values.tobytes()
    for name, status in trainer.summarize_tables().items():
        assert status.key_count == len(models[name].keys) > 0
        assert status.eviction_count + status.expiration_count == reset_counts[name]
        assert status.admission_count == status.key_count + reset_counts[name]
        assert (reset_counts[name] > 0) == (settings != {"eviction_policy": "none"})
    digest, held_out = trainer.get_digest(), draw_keyed_samples(2, seed=1)
    resolved = decode_table(static_job, resolve_samples(models, held_out, is_training=False)[0])
    batch = decode_table(job, held_out)
    assert np.array_equal(trainer.predict_logits(batch), static.predict_logits(resolved))
    assert trainer.evaluate([batch]).unseen_id_count == len(batch.ids) - len(resolved.ids) > 0
    assert trainer.get_digest() == digest


@pytest.mark.parametrize(
    ("settings", "is_too_small"),
    [
        ({}, True),
        ({"eviction_policy": "none"}, True),
        ({"num_embeddings": 4000}, False),
        ({"num_embeddings": 768, "ttl_steps": 1}, False),
    ],
)
def test_table_that_loses_live_keys_says_so(tmp_path, caplog, settings, is_too_small):
    job = create_keyed_job(tmp_path, draw_keyed_samples(20), list_tables(**settings))
    status = run_reference(job)["dynamic_tables"]["item"]
    assert status.get("is_too_small", False) == is_too_small
    assert ("Table 'item' is too small" in caplog.text) == is_too_small
    assert ("`num_embeddings = 1280`" in caplog.text) == is_too_small


def test_validate_estimates_the_collisions_of_a_hashed_table(tmp_path, monkeypatch):
    monkeypatch.setattr("shardembed.data.statistics.counter.MAX_SENT_REGISTER_COUNT", 0)
    ids, common = np.arange(20_000), {"embedding_dim": 4, "feature_names": ["a", "b"]}
    tables = [
        common | {"name": "hashed", "num_embeddings": 30_000, "hash": True},
        common | {"name": "keyed", "num_embeddings": 40_960, "dynamic": True},
    ]
    columns = {"a": ids, "b": ids + 10_000, "label": ids % 2}
    options = {"dense_feature_count": 0, "eval_sample_count": 0, "row_group_size": 5000}
    job = load_job(write_job(tmp_path, tables=tables, train_data=[columns], **options))
    check = next(each for each in run_checks(job, None, True) if each.name == "table loads")
    batch = decode_table(job, pa.table(columns))
    rows = np.concatenate([batch.ids[:20_000], batch.ids[30_000:40_000]])
    collision_rate = np.mean(np.bincount(rows)[rows] > 1)
    hashed, keyed = check.result.splitlines()
    assert float(re.search(r"([\d.]+)% share", hashed)[1]) == pytest.approx(
        100 * collision_rate, abs=3
    )
    assert check.is_warning and "`dynamic = true` instead of hash" in hashed
    assert keyed.endswith("IDs for 40,960 rows")
