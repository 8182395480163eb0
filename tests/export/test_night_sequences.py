"""Sliding windows, and nights without a warm start, in one output."""

import itertools
import json
import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.data import parquet
from shardembed.errors import InvalidJobError
from shardembed.export import provenance
from shardembed.export.rollback import describe_history
from shardembed.reference.trainer import run_reference
from tests.support.nights import Nights


@pytest.fixture
def nights(tmp_path):
    return Nights(tmp_path, export={"max_log_loss_increase": "off"})


def run_window(nights, night_index, *patterns):
    job_path = nights.directory / f"night-{night_index}.toml"
    names = [f"night-{pattern}-train.parquet" for pattern in patterns]
    digest = nights.run_job(job_path, f"data.train={json.dumps(names)}")["model_digest"]
    assert digest == nights.read_published_digest()


@pytest.mark.parametrize(
    "windows",
    [
        [(0, 1, 2), (1, 2, 3), (2, 3, 4)],
        [(0,), (1, 2, 3), (2, 3, 4)],
        [(0, 2), (2, 3), (2, 3, 4)],
        [("[0-2]",), ("[1-3]",), ("[2-4]",)],
    ],
)
def test_sliding_window_passes_a_day_without_samples(nights, windows):
    for _ in range(5):
        nights.write_job(sample_count=256)
    empty_path = nights.directory / "night-1-train.parquet"
    pq.write_table(pq.read_table(empty_path).slice(0, 0), empty_path)
    for night_index, window in enumerate(windows):
        run_window(nights, night_index, *window)


def test_retry_of_a_sliding_window_with_a_late_file_is_refused(nights):
    for _ in range(3):
        nights.write_job(sample_count=256)
    run_window(nights, 0, "[01]")
    run_window(nights, 1, "[1-3]")
    nights.write_job(sample_count=256)
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_window(nights, 1, "[1-3]")


def test_retry_without_state_does_not_replace_a_later_night(nights, caplog):
    nights.run_job(job_path := nights.write_job(sample_count=256))
    expected = nights.run_night(sample_count=256, warm_start=None)["model_digest"]
    nights.run_job(job_path)
    assert nights.read_published_digest() == expected and "was not published" in caplog.text


def test_job_on_the_same_files_may_return_to_earlier_settings(nights):
    job_path = nights.write_job(sample_count=256)
    for seed in (1, 2, 1):
        digest = nights.run_job(job_path, f"seed={seed}")["model_digest"]
        assert nights.read_published_digest() == digest


def test_slow_export_does_not_replace_a_night_that_started_later(nights, fault_handlers):
    older_job, digests = load_job(nights.write_job(sample_count=256)), []

    def run_later_night(name, file_name="", **context):
        if name == "export.write" and file_name.endswith("dense.safetensors"):
            fault_handlers.clear()
            digests.append(nights.run_night(sample_count=256, warm_start=None)["model_digest"])

    fault_handlers.append(run_later_night)
    run_reference(older_job, nights.output_directory)
    assert digests == [nights.read_published_digest()]


def test_sliding_window_with_an_unchanged_pattern_passes_a_missing_day(nights):
    for night_index in range(5):
        nights.write_job(sample_count=256)
        for deleted_index in (1, night_index - 3):
            (nights.directory / f"night-{deleted_index}-train.parquet").unlink(missing_ok=True)
        if night_index >= 2:
            run_window(nights, night_index if night_index > 2 else 0, "*")


def run_constant_pattern(nights, windows, overrides=None):
    """Each night trains on a directory that has the files of the days in its window.

    `overrides` maps the index of a night to its additional settings.
    """
    for _ in range(7):
        nights.write_job(sample_count=256)
    directory, digests = nights.directory / "window", set()
    for night_index, window in enumerate(windows):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        for day in window:
            shutil.copy(nights.directory / f"night-{day}-train.parquet", directory)
        settings = ("data.train=window", *(overrides or {}).get(night_index, ()))
        summary = nights.run_job(nights.directory / f"night-{night_index}.toml", *settings)
        assert summary["committed_samples"] == 256 * len(window)
        assert summary["model_digest"] == nights.read_published_digest() not in digests
        digests.add(summary["model_digest"])


@pytest.mark.parametrize(
    "windows",
    [
        pytest.param([(0,), (0, 1), (0, 1, 2), (0, 1, 2, 3)], id="growing"),
        pytest.param([(0,), (0, 1), (0, 1, 2), (1, 2, 3), (2, 3, 4)], id="filling"),
        pytest.param([(0, 2, 3), (2, 3), (2, 3, 5), (3, 5, 6)], id="two missing days"),
    ],
)
def test_chain_that_repeats_its_files_may_keep_its_pattern(nights, windows):
    run_constant_pattern(nights, windows)


@pytest.fixture
def upgraded_nights(nights, monkeypatch):
    """The first two exports list no training files, like those of release 0.4.0."""
    hash_files, call_indexes = provenance.hash_files, itertools.count()
    monkeypatch.setattr(
        provenance, "hash_files", lambda listing: hash_files(listing) * (next(call_indexes) > 1)
    )
    return nights


def test_late_file_is_refused_after_an_export_without_file_hashes(upgraded_nights):
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_constant_pattern(upgraded_nights, [(0,), (1,), (2,), (2, 3)])


def test_growing_directory_continues_an_export_without_file_hashes(upgraded_nights):
    run_constant_pattern(upgraded_nights, [range(count) for count in range(1, 6)])


def test_growing_directory_with_a_holdout_continues_such_an_export(upgraded_nights):
    upgraded_nights.sections |= {"data": {"eval": None, "eval_fraction": 0.1}}
    for night_index in range(5):
        upgraded_nights.write_job(sample_count=256, training={"epochs": 2})
        run_window(upgraded_nights, night_index, "*")


def test_growing_directory_continues_after_one_night_with_other_settings(nights):
    windows = [(0,), *(range(1, count) for count in range(2, 8))]
    run_constant_pattern(nights, windows, {2: ["training.max_steps=1000000000"]})


def test_late_file_under_a_constant_pattern_is_refused_if_no_night_repeats_files(nights):
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_constant_pattern(nights, [(0,), (1,), (2,), (2, 3)])


@pytest.mark.xfail(
    strict=True, raises=InvalidJobError, reason="The third job equals a retry with a late file"
)
def test_growing_directory_may_begin_from_a_model_of_other_files(nights):
    run_constant_pattern(nights, [(0,), (1,), (1, 2)])


def test_growing_directory_continues_an_upgrade_if_new_files_sort_between_others(upgraded_nights):
    (directory := upgraded_nights.directory / "window").mkdir()
    for night_index, name in enumerate("aebdc"):
        job_path = upgraded_nights.write_job(sample_count=256, data={"train": "window"})
        source = upgraded_nights.directory / f"night-{night_index}-train.parquet"
        shutil.copy(source, directory / f"{name}.parquet")
        assert upgraded_nights.run_job(job_path)["committed_samples"] == 256 * (night_index + 1)


def test_growing_directory_continues_an_upgrade_if_new_files_sort_first(upgraded_nights):
    run_constant_pattern(upgraded_nights, [range(start, 5) for start in (4, 3, 2, 1)])


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="The retry equals the window's next job"
)
def test_retry_of_a_growing_directory_with_a_late_file_is_refused(nights):
    run_constant_pattern(nights, [(0,), (0, 1)])
    shutil.copy(nights.directory / "night-2-train.parquet", nights.directory / "window")
    with pytest.raises(InvalidJobError, match="trained on twice"):
        nights.run_job(nights.directory / "night-1.toml", "data.train=window")


@pytest.fixture
def new_feature_settings(monkeypatch):
    """Content checksums cover only the used columns, as they do in large files."""
    monkeypatch.setattr(parquet, "MAX_HASHED_GAP_BYTES", 0)
    return ('data.dense_features=["price", "seconds"]',)


@pytest.mark.parametrize("first_index", [1, 3])
def test_growing_directory_continues_after_a_new_feature(nights, new_feature_settings, first_index):
    overrides = dict.fromkeys(range(first_index, 5), new_feature_settings)
    run_constant_pattern(nights, [range(count) for count in range(1, 6)], overrides)


def test_late_file_is_refused_after_a_new_feature(nights, new_feature_settings):
    overrides = dict.fromkeys((2, 3), new_feature_settings)
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_constant_pattern(nights, [(0,), (0, 1), (2,), (2, 3)], overrides)


def run_equal_footers(nights, windows, overrides):
    """Like `run_constant_pattern`, with permutations of one table, whose footers are all equal."""
    job_paths = [nights.write_job(sample_count=256) for _ in windows]
    table = pq.read_table(nights.directory / "night-0-train.parquet")
    directory, footers = nights.directory / "window", set()
    for night_index, window in enumerate(windows):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        for day in window:
            rows = table.take(np.random.default_rng(day).permutation(len(table)))
            path = directory / f"{day}.parquet"
            pq.write_table(rows, path, compression="none", use_dictionary=False)
            footers.add(parquet.ParquetSource(str(path)).footer)
        assert len(footers) == 1
        nights.run_job(job_paths[night_index], "data.train=window", *overrides.get(night_index, ()))


def test_equal_footers_are_no_overlap_with_unchanged_columns(nights):
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_equal_footers(nights, [(0,), (1,), (1, 2)], {})


def test_repeated_footers_are_no_overlap_after_a_new_feature(nights, new_feature_settings):
    overrides = dict.fromkeys((1, 2), new_feature_settings)
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_equal_footers(nights, [(0,), (1, 2), (1, 2, 3)], overrides)


def test_window_with_repeated_footers_grows_after_a_new_feature(nights, new_feature_settings):
    overrides = dict.fromkeys((2, 3), new_feature_settings)
    run_equal_footers(nights, [range(count) for count in range(1, 5)], overrides)


def test_late_file_is_refused_after_a_job_without_steps(nights):
    nights.run_night(sample_count=256)
    job_path = nights.write_job(sample_count=256, data={"train": "night-[12]-train.parquet"})
    nights.run_job(job_path, "training.max_steps=0")
    nights.run_job(job_path)
    nights.write_job(sample_count=256)
    with pytest.raises(InvalidJobError, match="trained on twice"):
        nights.run_job(job_path)


@pytest.mark.parametrize("job_count", [1, 2])
def test_late_file_is_refused_if_jobs_without_steps_follow_its_night(nights, job_count):
    nights.run_night(sample_count=256)
    job_path = nights.write_job(sample_count=256, data={"train": "night-[12]-train.parquet"})
    nights.run_job(job_path)
    for seed in range(job_count):
        summary = nights.run_job(job_path, "training.max_steps=0", f"seed={seed}")
        assert summary["committed_samples"] == 0
    nights.write_job(sample_count=256)
    with pytest.raises(InvalidJobError, match="trained on twice"):
        nights.run_job(job_path)


@pytest.mark.parametrize("fixture_name", ["nights", "upgraded_nights"])
@pytest.mark.parametrize("has_new_file", [False, True])
def test_growing_directory_continues_after_a_job_without_steps(request, fixture_name, has_new_file):
    nights = request.getfixturevalue(fixture_name)
    for night_index in range(4):
        job_path = nights.write_job(sample_count=256, data={"train": "night-*-train.parquet"})
        if night_index == 2:
            pattern = f"night-[0-{1 + has_new_file}]-train.parquet"
            nights.run_job(job_path, "training.max_steps=0", f"data.train={pattern}")
        assert nights.run_job(job_path)["committed_samples"] == 256 * (night_index + 1)


@pytest.mark.parametrize("fixture_name", ["nights", "upgraded_nights"])
@pytest.mark.parametrize("has_new_feature", [False, True])
@pytest.mark.parametrize("has_same_files", [False, True])
def test_replaced_model_is_republished_only_on_the_published_files(
    request, new_feature_settings, fixture_name, has_new_feature, has_same_files
):
    nights = request.getfixturevalue(fixture_name)
    first = nights.run_job(job_path := nights.write_job(sample_count=256))
    later_path = job_path if has_same_files else nights.write_job(sample_count=256, warm_start=None)
    second = nights.run_job(later_path, *(new_feature_settings if has_new_feature else ["seed=2"]))
    assert nights.read_published_digest() == second["model_digest"] != first["model_digest"]
    nights.run_job(job_path)
    if fixture_name == "upgraded_nights" and has_new_feature and has_same_files:
        reason = "An export of 0.4.0 has no file hash that is independent of the columns"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert nights.read_published_digest() == (first if has_same_files else second)["model_digest"]


@pytest.mark.parametrize("fixture_name", ["nights", "upgraded_nights"])
def test_retry_on_a_restored_file_does_not_replace_a_later_night(request, fixture_name):
    nights = request.getfixturevalue(fixture_name)
    nights.sections |= {"warm_start": None}
    run_equal_footers(nights, [(0,), (1,), (0,)], {})
    assert len(describe_history(nights.output_directory)) == 2


@pytest.mark.parametrize("fixture_name", ["nights", "upgraded_nights"])
def test_retry_under_a_constant_pattern_does_not_replace_a_night_with_a_new_feature(
    request, new_feature_settings, fixture_name
):
    nights, digests = request.getfixturevalue(fixture_name), []
    job_path = nights.write_job(sample_count=256, data={"train": "current.parquet"})
    nights.write_job(sample_count=256)
    for night_index, overrides in ((0, ()), (1, new_feature_settings), (0, ())):
        source = nights.directory / f"night-{night_index}-train.parquet"
        shutil.copy(source, nights.directory / "current.parquet")
        digests.append(nights.run_job(job_path, *overrides)["model_digest"])
    assert digests[0] == digests[2] != digests[1] == nights.read_published_digest()
