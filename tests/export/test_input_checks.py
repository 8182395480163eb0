"""The gate withholds the model of a corrupt night, and publishes that of an ordinary one."""

import json
import types

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.export.gate.input_baselines import add_export_baselines
from shardembed.export.gate.input_checks import find_input_change
from shardembed.export_format.index import encode_document
from shardembed.reference.input_validation import decode_all_rows
from shardembed.reference.preflight import run_checks
from tests.support.jobs import create_job
from tests.support.nights import JobSequence

ROW_COUNT = 20_000
ID_NAMES = ("user", "item", "session", "request", "hour", "coupon")


def draw_night(day, row_count=ROW_COUNT, churn=0.0):
    """Sessions, requests and hours are new each day, as is the share `churn` of users and items."""
    rng, times = np.random.default_rng(day), day + np.arange(row_count) / row_count

    def draw_ids(count):
        ranks = (count * rng.random(row_count) ** 3).astype(np.int64)
        versions = (np.random.default_rng(0).random(count) + churn * day).astype(np.int64)
        return ranks + count * versions[ranks]

    return {
        "user": draw_ids(100_000),
        "item": np.char.add("item-", draw_ids(2000).astype(str)),
        "session": (2000 * times).astype(np.int64),
        "request": rng.integers(0, 2**62, row_count),
        "hour": rng.permutation(24 * times).astype(np.int64),
        "coupon": pa.array(draw_ids(50), mask=rng.random(row_count) > 2e-4),
        "dense_0": np.full(row_count, day % 2),
        "label": rng.random(row_count) < 0.05,
        "purchase": rng.random(row_count) < 2e-4,
    }


class InputHistory:
    """Judges each night against the previous one, without training."""

    def __init__(self, directory):
        self._directory, self._index = directory, None

    def judge_night(self, columns, table=None, data=None, **sections):
        names = [name for name in columns if name in ID_NAMES or name.startswith("id_")]
        table = {"num_embeddings": 16, "embedding_dim": 4, "hash": True} | (table or {})
        job = create_job(
            self._directory,
            tables=[table | {"name": names}],
            train_data=[columns],
            data={"label": ["label", "purchase"]} | (data or {}),
            dense_feature_count=1,
            eval_sample_count=0,
            row_group_size=8192,
            **sections | ({"warm_start": {"path": "model"}} if self._index else {}),
        )
        statistics = decode_all_rows(job, list_dataset(job, "train"), SkippedRows())[1]
        if self._index:
            statistics = add_export_baselines(job, statistics, self._index)
        provenance = types.SimpleNamespace(input_statistics=statistics)
        self._index = types.SimpleNamespace(job=job, provenance=provenance)
        return find_input_change(job.export, statistics)


def lose_half(labels):
    return labels * (np.arange(len(labels)) % 2)


def make_null(values):
    return pa.nulls(len(values), pa.int64())


@pytest.mark.parametrize("clean_night_count", [1, 2])
@pytest.mark.parametrize(
    ("column", "corrupt", "expected"),
    [
        ("label", lose_half, "rate of label 'label' changed from 0.0"),
        ("label", lambda labels: labels | labels[::-1], "(export.max_label_rate_change = 0.3)"),
        ("user", make_null, "of feature 'user' fell from 100% to 0% (export.max_coverage_drop"),
        ("dense_0", make_null, "of dense feature 'dense_0' fell from 100% to 0%"),
        ("item", pc.utf8_upper, "the share of trained IDs of feature 'item' fell from"),
        ("user", lambda ids: ids + 10**9, "the share of trained IDs of feature 'user' fell from"),
        ("user", np.zeros_like, "the distinct IDs of feature 'user' fell from about"),
    ],
)
def test_corrupt_column_is_named(tmp_path, clean_night_count, column, corrupt, expected):
    history, night = InputHistory(tmp_path), draw_night(clean_night_count)
    for day in range(clean_night_count):
        assert history.judge_night(draw_night(day)) is None
    reason = history.judge_night(night | {column: corrupt(night[column])})
    assert expected in reason
    assert f'`unchecked_columns = ["{column}"]` to [export]' in reason


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_renamed_ids_that_rarely_recur_are_withheld(tmp_path):
    history, rng = InputHistory(tmp_path), np.random.default_rng(5)
    for day, offset in enumerate([0, 0, 10**9]):  # 2% of a night's users are in the previous one.
        users = offset + rng.integers(0, 50 * ROW_COUNT, ROW_COUNT)
        reason = history.judge_night(draw_night(day) | {"user": users})
    assert reason is not None


def test_missing_rows_are_withheld_after_a_warm_started_night(tmp_path):
    history = InputHistory(tmp_path)
    assert history.judge_night(draw_night(0)) is history.judge_night(draw_night(1)) is None
    reason = history.judge_night(draw_night(2, 400))
    assert "sample count fell from 20,000 to 400 (export.min_sample_ratio = 0.1)" in reason


@pytest.mark.parametrize("short_row_counts", [[300], [2500], [300, 300]])
def test_short_jobs_do_not_hide_missing_rows(tmp_path, short_row_counts):
    history = InputHistory(tmp_path)
    row_counts = [ROW_COUNT] * (1 + len(short_row_counts)) + short_row_counts
    for day, row_count in enumerate(row_counts):
        night = draw_night(day, row_count)
        assert history.judge_night(night, export={"min_sample_ratio": "off"}) is None
    assert "sample count fell from 20,000 to 400" in history.judge_night(draw_night(9, 400))


def test_smaller_input_becomes_the_baseline_after_4_nights(tmp_path):
    history, row_counts = InputHistory(tmp_path), [5000] * 9 + [200] * 5
    reasons = [history.judge_night(draw_night(*each)) for each in enumerate(row_counts)]
    assert [day for day, reason in enumerate(reasons) if reason] == [9, 10, 11, 12]


def test_renamed_sort_key_is_withheld_after_a_warm_started_night(tmp_path):
    history = InputHistory(tmp_path)
    nights = [night | {"user": np.sort(night["user"])} for night in map(draw_night, range(3))]
    assert history.judge_night(nights[0]) is history.judge_night(nights[1]) is None
    assert "feature 'user'" in history.judge_night(nights[2] | {"user": -1 - nights[2]["user"]})


@pytest.mark.parametrize(
    ("row_counts", "churn"),
    [
        ([20_000, 20_000, 10_000, 7000, 20_000], 0),
        ([300_000, 5000, 5000, 40_000, 5000], 0),
        ([5000, 5000, 5000, 200_000, 5000], 0),
        ([20_000] * 4, 0.4),
        ([60, 200, 30, 500, 60, 100, 2000, 300], 0.1),
    ],
    ids=["weekend", "long first run", "backfill", "churn", "small jobs"],
)
def test_ordinary_variation_is_published(tmp_path, row_counts, churn):
    history = InputHistory(tmp_path)
    for day, row_count in enumerate(row_counts):
        assert history.judge_night(draw_night(day, row_count, churn)) is None


def test_ids_of_an_earlier_night_are_trained(tmp_path):
    history, nights = InputHistory(tmp_path), list(map(draw_night, range(3)))
    for night, weekdays in zip(nights, (np.arange(ROW_COUNT) % 2, 0, 1), strict=True):
        assert history.judge_night(night | {"item": night["user"] % 200 * 7 + weekdays}) is None


def test_repeated_files_raise_no_expected_overlap(tmp_path):
    history = InputHistory(tmp_path)
    repeats = {"data": {"allow_repeated_files": True}, "training": {"run_name": "stage 2"}}
    for day, sections in (0, {}), (0, repeats), (1, {}):
        assert history.judge_night(draw_night(day), **sections) is None


def test_features_are_matched_across_edits_of_the_job(tmp_path):
    history, nights = InputHistory(tmp_path), [draw_night(day, 3000) for day in range(4)]
    added = {f"id_{index}": make_null(nights[1]["user"]) for index in range(300)}
    assert history.judge_night(nights[0] | {"id_padded": [0] * 3000}) is None
    edited = nights[1] | added | {"id_padded": [0] * 3000, "w": 1 + 9 * nights[1]["label"]}
    assert history.judge_night(edited, {"padding_idx": 0}, {"sample_weight": "w"}) is None
    del nights[2]["user"]
    nights[2]["item"] = pc.utf8_upper(nights[2]["item"])
    reason = history.judge_night(nights[2], {"padding_idx": 0})
    assert reason.count("(export.") == 1 and "feature 'item'" in reason


@pytest.mark.parametrize(
    "export",
    [
        {"max_label_rate_change": 0.6, "max_coverage_drop": "off"},
        {"max_label_rate_change": "off", "unchecked_columns": ["user"]},
        {"max_log_loss_increase": "off"},
    ],
)
def test_settings_accept_an_intended_change(tmp_path, export):
    history, night = InputHistory(tmp_path), draw_night(1)
    history.judge_night(draw_night(0))
    night |= {"label": lose_half(night["label"]), "user": make_null(night["user"])}
    assert history.judge_night(night, export=export) is None


def test_unknown_unchecked_column_is_refused(tmp_path):
    with pytest.raises(InvalidJobError, match="unchecked_columns has 'usr'"):
        create_job(tmp_path, export={"unchecked_columns": ["usr"]})


def test_reference_and_validate_judge_a_job_without_evaluation_data(tmp_path):
    nights = JobSequence(tmp_path, data={"eval": None})
    nights.run_night()
    nights.run_night(training={"max_steps": 0})
    digest, path = nights.read_published_digest(), nights.write_job({"item": make_null})
    checks = {each.name: each for each in run_checks(load_job(path), None, is_full=True)}
    assert "feature 'item': null rate 1 (warm start: 0)" in checks["input statistics"].result
    assert checks["null columns"].is_warning and checks["quality gate"].is_warning
    with pytest.raises(QualityGateError, match="feature 'item' fell from 100% to 0%") as error:
        nights.run_job(path)
    feature = error.value.summary["input_statistics"]["features"][0]
    assert (feature["name"], feature["null_rate"], feature["id_count"]) == ("item", 1, 0)
    assert nights.read_published_digest() == digest


def test_export_without_statistics_is_no_baseline(tmp_path):
    nights = JobSequence(tmp_path, data={"eval": None})
    nights.run_night()
    path = nights.output_directory / "model.json"
    document = json.loads(path.read_text())
    del document["checksum"], document["provenance"]["input_statistics"]
    path.write_bytes(encode_document(document))
    assert nights.run_night({"item": make_null})["model_digest"] == nights.read_published_digest()
    with pytest.raises(QualityGateError, match="rate of label 'label'"):
        nights.run_night({"label": lose_half})


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_shuffled_session_ids_pass_after_a_first_run(tmp_path):
    history = InputHistory(tmp_path)
    for day in range(2):
        night = draw_night(day)
        sessions = np.random.default_rng(day).permutation(night["session"])
        assert history.judge_night(night | {"session": sessions}) is None
