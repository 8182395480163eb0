"""Windows, late files, and nights without a warm start, in one output."""

import random
import shutil

import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.data.formats import parquet
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.export.lineage import repeated_files
from shardembed.export.publishing import trained_files
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.reference.trainer import run_reference
from tests.support.jobs import allow_repeats
from tests.support.nights import JobSequence

NEW_FEATURE = 'data.dense_features=["price", "seconds"]'


@pytest.fixture
def nights(tmp_path, monkeypatch):
    """Content checksums cover only the used columns, as they do in large files."""
    monkeypatch.setattr(parquet, "MAX_HASHED_GAP_BYTES", 0)
    nights = JobSequence(
        tmp_path, export={"max_log_loss_increase": "off"}, data={"train": "window"}
    )
    for _ in range(7):
        nights.write_job(sample_count=256)
    return nights


@pytest.fixture(params=["parquet", "equal footers", "csv"])
def any_nights(request, nights):
    """Uncompressed files with permutations of the same columns have equal sizes and footers."""
    paths = sorted(nights.directory.glob("night-*-train.parquet"))
    first = pq.read_table(paths[0])
    for day, path in enumerate(paths):
        if request.param == "csv":
            pyarrow.csv.write_csv(pq.read_table(path), path.with_suffix(".csv"))
            path.unlink()
        elif request.param == "equal footers":
            rng = np.random.default_rng(day)
            rows = pyarrow.table(
                [each.take(rng.permutation(256)) for each in first], first.column_names
            )
            pq.write_table(rows, path, compression="none", use_dictionary=False)
    if request.param == "equal footers":
        assert len({parquet.ParquetSource(str(path)).footer for path in paths}) == 1
    return nights


def run_window(nights, days, *overrides):
    """Train on a directory with the files of `days`, and return whether a model was published."""
    shutil.rmtree(directory := nights.directory / "window", ignore_errors=True)
    directory.mkdir()
    for day in days:
        shutil.copy(next(nights.directory.glob(f"night-{day}-train.*")), directory)
    has_model = (nights.output_directory / "model.json").exists()
    history = has_model and describe_history(nights.output_directory)
    summary = nights.run_job(nights.directory / f"night-{has_model:d}.toml", *overrides)
    assert summary["model_digest"] == nights.read_published_digest()
    if is_published := describe_history(nights.output_directory) != history:
        assert summary["committed_samples"] == 256 * len(days) * (summary["committed_step"] > 0)
    return is_published


def check_refused(nights, days, *overrides, match="trained on twice"):
    history = describe_history(nights.output_directory)
    with pytest.raises(InvalidJobError, match=match):
        run_window(nights, days, *overrides)
    assert describe_history(nights.output_directory) == history


@pytest.mark.parametrize(
    "windows",
    [
        pytest.param([(0,), (0, 1), (0, 1, 2), (1, 2, 3), (2, 3, 4)], id="growing, then sliding"),
        pytest.param([(0,), (1,), (1, 2), (1, 2, 3)], id="growing from other files"),
        pytest.param([(0, 2, 3), (2, 3), (2, 3), (2, 3, 5)], id="missing days"),
    ],
)
def test_declared_window_is_trained_once_for_each_name(nights, windows):
    for night_index, days in enumerate(windows):
        overrides = allow_repeats(f"night {night_index}")
        assert run_window(nights, days, *overrides)
        if night_index:
            assert not run_window(nights, days, *overrides)
            check_refused(nights, (*days, 6), *overrides)


@pytest.mark.parametrize("overrides", [(), (NEW_FEATURE,), ("optimizer.sparse.lr=0.2",)])
def test_file_of_any_ancestor_is_refused_whatever_the_settings(any_nights, overrides):
    assert run_window(any_nights, [0]) and run_window(any_nights, [1, 2])
    for day in (0, 2):
        check_refused(any_nights, [day, 3], *overrides, match=f"night-{day}-train.*on twice")
    assert run_window(any_nights, [3, 4], *overrides)
    for day in (0, 4):
        check_refused(any_nights, [day, 5], *overrides)
    assert run_window(any_nights, [5], *overrides)


@pytest.mark.parametrize("any_nights", ["equal footers"], indirect=True)
def test_files_are_read_again_only_for_a_known_footer_and_other_columns(any_nights, monkeypatch):
    monkeypatch.setattr(repeated_files, "MAX_COMPARED_BYTES", 0)
    assert run_window(any_nights, [0]) and run_window(any_nights, [1, 2])
    check_refused(any_nights, [3, 4], NEW_FEATURE, match="night-4-train")


def test_file_without_samples_may_be_repeated(nights):
    empty_path = nights.directory / "night-6-train.parquet"
    pq.write_table(pq.read_table(empty_path).slice(0, 0), empty_path)
    for day in range(2):
        pattern = f"data.train=night-[{day}6]-train.parquet"
        summary = nights.run_job(nights.directory / f"night-{day}.toml", pattern)
        assert summary["model_digest"] == nights.read_published_digest()


def test_job_without_steps_trains_on_no_file(nights):
    assert run_window(nights, [0]) and run_window(nights, [0, 1], "training.max_steps=0")
    assert run_window(nights, [1])
    for seed in range(2):
        assert run_window(nights, [1], "training.max_steps=0", f"seed={seed}")
    check_refused(nights, [1, 2])


@pytest.mark.parametrize("is_large", [False, True])
def test_inherited_files_reach_another_output(nights, monkeypatch, is_large):
    """A small lineage is in the provenance, and a large one is read again from the warm start."""
    assert run_window(nights, [0]) and run_window(nights, [1])
    if is_large:
        monkeypatch.setattr(trained_files, "MAX_COMMITTED_BYTES", 0)

    def delete_warm_start(trainer):
        if not is_large:
            shutil.rmtree(nights.output_directory, ignore_errors=True)

    overrides = ["data.train=night-2-train.parquet", "warm_start.check_rollback=false"]
    job, output = load_job(nights.directory / "night-1.toml", overrides), nights.directory / "other"
    run_reference(job, output, delete_warm_start)
    nights.output_directory = output
    check_refused(nights, [0, 3], "warm_start.path=other")


def test_cold_start_returns_to_a_replaced_model_only_under_a_new_name(any_nights):
    (any_nights.directory / "night-1.toml").write_text(
        (any_nights.directory / "night-0.toml").read_text()
    )
    assert run_window(any_nights, [0]) and not run_window(any_nights, [0])
    expected = any_nights.read_published_digest()
    for days, overrides in (([0], ["seed=2"]), ([0], [NEW_FEATURE]), ([1], [])):
        assert run_window(any_nights, days, *overrides)
        check_refused(any_nights, [0], match='replaced it.*run_name = "')
    assert run_window(any_nights, [0], "training.run_name=again")
    assert any_nights.read_published_digest() == expected


def test_slow_export_does_not_replace_a_night_that_started_later(tmp_path, fault_handlers):
    nights = JobSequence(tmp_path)
    older_job, digests = load_job(nights.write_job(sample_count=256)), []

    def run_later_night(name, file_name="", **context):
        if name == "export.write" and file_name.endswith("dense.safetensors"):
            fault_handlers.clear()
            digests.append(nights.run_night(sample_count=256, warm_start=None)["model_digest"])

    fault_handlers.append(run_later_night)
    with pytest.raises(QualityGateError, match="published after this job had finished"):
        run_reference(older_job, nights.output_directory)
    assert digests == [nights.read_published_digest()]


def test_cold_start_replaces_a_night_that_was_published_while_it_trained(tmp_path):
    nights = JobSequence(tmp_path)
    job = load_job(nights.write_job(sample_count=128))
    summary = run_reference(
        job, nights.output_directory, lambda _: nights.run_night(sample_count=256, warm_start=None)
    )
    assert summary["model_digest"] == nights.read_published_digest()


@pytest.mark.parametrize("seed", range(2))
def test_random_runs_and_rollbacks_train_no_file_twice(nights, seed):
    rng, chain, withdrawn = random.Random(seed), [{0}], []  # The days of each run.
    run_window(nights, [0], keep_count := "export.keep_count=9")
    for _ in range(40):
        days = set(rng.sample(range(7), rng.choice([1, 1, 2])))
        if len(chain) > 1 and rng.random() < 0.25:
            restore_previous_export(nights.output_directory)
            withdrawn.append(chain.pop())
        elif days in chain[1:]:
            assert not run_window(nights, days, keep_count)
        elif days in withdrawn or days & set().union(*chain):
            check_refused(nights, days, match="rolled back" if days in withdrawn else "twice")
        else:
            assert run_window(nights, days, keep_count)
            chain.append(days)
    assert withdrawn
