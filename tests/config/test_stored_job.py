import msgspec
import pytest

from shardembed.config import stored_job
from shardembed.config.job import CommitConfig, Job, PlanConfig


def decode_job(table=None, **sections):
    tables = [{"name": "item", "num_embeddings": 4, "embedding_dim": 2} | (table or {})]
    record = {"job": {"data": {"train": "train"}, "tables": tables} | sections}
    stored_job.migrate_job(record)
    return msgspec.convert(record["job"], Job)


def test_renamed_setting_keeps_its_value(monkeypatch):
    monkeypatch.setitem(stored_job.RENAMED_SETTINGS, "tables.*.features.*.limit", "max_length")
    assert decode_job({"features": {"item": {"limit": 3}}}).features[0].max_length == 3


def test_absent_setting_selects_the_earlier_behavior(monkeypatch):
    monkeypatch.setitem(stored_job.ADDED_SETTINGS, "tables.*.pooling", "mean")
    assert decode_job().tables[0].pooling == "mean"
    assert decode_job({"pooling": "sum"}).tables[0].pooling == "sum"


def test_removed_setting_is_accepted_only_with_a_supported_value(monkeypatch):
    monkeypatch.setitem(stored_job.REMOVED_SETTINGS, "training.rounding", ("even",))
    monkeypatch.setitem(stored_job.REMOVED_SETTINGS, "training.thread_count", None)
    assert decode_job(training={"rounding": "even", "thread_count": 3}) == decode_job(training={})
    with pytest.raises(msgspec.ValidationError, match=r"training\.rounding = 'up'"):
        decode_job(training={"rounding": "up"})


def test_unknown_setting_is_ignored_only_if_it_cannot_affect_the_model():
    job = decode_job(plan={"route": "ring"}, commit={"compression": True})
    assert (job.plan, job.commit) == (PlanConfig(), CommitConfig())
    with pytest.raises(msgspec.ValidationError, match="id_offset"):
        decode_job({"id_offset": 1})
