"""Samples that an ancestor has trained on are recognized in any files."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.export.lineage import changed_columns
from shardembed.export.lineage.repeated_samples import find_repeated_samples
from shardembed.export.publishing.trained_files import add_sample_sketches
from shardembed.export_format.provenance import TrainedFiles
from shardembed.reference.input_validation import decode_all_rows
from shardembed.reference.preflight import run_checks
from tests.support.jobs import create_job
from tests.support.nights import JobSequence, draw_columns

REPEAT_OVERRIDES = ("data.allow_repeated_files=true", "training.run_name=second")


def rewrite_night(nights, night, rewrite):
    """Return a job on other files, with the rows that `rewrite` makes from those of `night`."""
    table = rewrite(pq.read_table(nights.directory / f"night-{night}-train.parquet"))
    path = nights.write_job()
    pq.write_table(table, path.with_name(f"{path.stem}-train.parquet"), 1000, compression="zstd")
    return path


def add_late_rows(table):
    return pa.concat_tables([table, pa.table(draw_columns(np.random.default_rng(7), 900))])


@pytest.mark.parametrize(
    ("rewrite", "data"),
    [
        (lambda table: table, {}),
        (lambda table: table.sort_by("price"), {}),
        (add_late_rows, {}),
        (lambda table: table.slice(1000, 2000), {}),
        (lambda table: table[::-1], {"eval": None, "eval_fraction": 0.1}),
    ],
    ids=["compacted", "sorted", "late rows", "subset", "other holdout"],
)
def test_retry_on_rewritten_files_is_withheld(tmp_path, rewrite, data):
    nights = JobSequence(tmp_path, data=data)
    for _ in range(3):
        nights.run_night()
    digest = nights.read_published_digest()
    for night, ancestor in (2, "the previous run"), (0, "its ancestor 3 runs back"):
        path = rewrite_night(nights, night, rewrite)
        with pytest.raises(QualityGateError, match=f"twice on the same samples.*{ancestor}"):
            nights.run_job(path)
        assert nights.read_published_digest() == digest
    summary = nights.run_job(path, *REPEAT_OVERRIDES)
    assert summary["model_digest"] == nights.read_published_digest() != digest


def test_validate_and_a_cluster_recognize_parquet_rows_in_a_csv_file(tmp_path):
    nights = JobSequence(tmp_path, data={"eval": None})
    digest = nights.run_night()["model_digest"]
    pa.csv.write_csv(pq.read_table(tmp_path / "night-0-train.parquet"), tmp_path / "rows.csv")
    path = nights.write_job(data={"train": "rows.csv"}, commit={"interval_steps": 10})
    checks = {each.name: each for each in run_checks(load_job(path), None, is_full=True)}
    assert "twice on the same samples: about 100%" in checks["quality gate"].result
    options = {"hosts": 2, "state_dir": tmp_path / "state", "output": nights.output_directory}
    with pytest.raises(QualityGateError, match="twice on the same samples: about 100%"):
        shardembed.train(load_job(path), **options)
    assert nights.read_published_digest() == digest
    summary = shardembed.train(load_job(path, REPEAT_OVERRIDES), **options)
    assert summary["model_digest"] == nights.read_published_digest() != digest


def test_full_validation_decides_the_start_as_a_run_does(tmp_path):
    def validate_job(path, output, *overrides):
        checks = run_checks(load_job(path, overrides), str(output), is_full=True)
        return [check.result for check in checks if check.name == "run"]

    nights = JobSequence(tmp_path)
    output = nights.output_directory
    nights.run_night()
    path = nights.write_job()
    assert validate_job(path, output) == validate_job(path, tmp_path / "new") == []
    nights.run_job(path)
    assert "would train and publish nothing" in validate_job(path, output)[0]
    path = nights.write_job(data={"train": "night-0-train.parquet"})
    with pytest.raises(InvalidJobError, match=r"has trained on .*night-0-train.parquet"):
        validate_job(path, output)
    assert validate_job(path, output, *REPEAT_OVERRIDES) == []


@pytest.mark.parametrize("max_cell_count", [2**30, 5000])
@pytest.mark.parametrize("removes_column", [False, True])
def test_retry_on_rewritten_files_with_other_columns_is_refused(
    tmp_path, monkeypatch, removes_column, max_cell_count
):
    monkeypatch.setattr(changed_columns, "MAX_CELL_COUNT", max_cell_count)
    nights = JobSequence(tmp_path, export={"max_log_loss_increase": "off"})
    overrides = [[], ['data.dense_features=["price", "seconds"]']]
    first_overrides, later_overrides = overrides[::-1] if removes_column else overrides
    nights.run_job(nights.write_job(), *first_overrides)
    digest = nights.run_job(nights.write_job(), *first_overrides)["model_digest"]
    for night, ancestor in (1, "the previous run"), (0, "its ancestor 2 runs back"):
        path = rewrite_night(nights, night, lambda table: add_late_rows(table).sort_by("price"))
        with pytest.raises(InvalidJobError, match=f"twice on the same samples.*{ancestor}"):
            nights.run_job(path, *later_overrides)
    assert nights.run_job(nights.write_job(), *later_overrides)["model_digest"] != digest


def test_retry_on_rewritten_files_without_dense_features_is_refused(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night()
    path = rewrite_night(nights, 0, lambda table: table)
    with pytest.raises(InvalidJobError, match="twice on the same samples"):
        nights.run_job(path, "data.dense_features=[]", "export.max_log_loss_increase=off")


def test_new_files_may_lack_a_column_of_the_warm_start(tmp_path):
    nights = JobSequence(tmp_path, export={"max_log_loss_increase": "off"})
    digest = nights.run_night()["model_digest"]
    path = rewrite_night(nights, 0, lambda table: add_late_rows(table[:0]).drop_columns("price"))
    assert nights.run_job(path, "data.dense_features=[]")["model_digest"] != digest


def compare_inputs(directory, first, second):
    tables = [{"name": list(first), "num_embeddings": 16, "embedding_dim": 4, "hash": True}]
    statistics = []
    for columns in first, second:
        labels = np.zeros(len(columns["id_0"]))
        job = create_job(
            directory,
            tables=tables,
            train_data=[columns | {"label": labels}],
            dense_feature_count=0,
            eval_sample_count=0,
            row_group_size=8192,
        )
        statistics.append(decode_all_rows(job, list_dataset(job, "train"), SkippedRows())[1])
    run = add_sample_sketches(TrainedFiles(), statistics[0])
    return find_repeated_samples(job, statistics[1], [run])


@pytest.mark.parametrize("value_count", [3, 40, 1000, 20_000, 100_000])
def test_independent_inputs_with_recurring_samples_are_distinct(tmp_path, value_count):
    rng = np.random.default_rng(value_count)
    for row_count in 2000, 20_000, 20_000, 60_000:
        first, second = (rng.integers(0, value_count, count) for count in (20_000, row_count))
        assert compare_inputs(tmp_path, {"id_0": first}, {"id_0": second}) is None
    assert compare_inputs(tmp_path, {"id_0": first}, {"id_0": first[::-1]})


def test_repeated_part_of_a_200_times_larger_input_is_found(tmp_path):
    ids = np.arange(200_000)
    assert compare_inputs(tmp_path, {"id_0": ids}, {"id_0": ids[:1000]})
    assert compare_inputs(tmp_path, {"id_0": ids[-1000:]}, {"id_0": ids})


@pytest.mark.parametrize("value_count", [3, 2000, 100_000, 200_000, 10**9])
def test_independent_inputs_of_very_different_sizes_are_distinct(tmp_path, value_count):
    rng = np.random.default_rng(value_count)
    large, small = ({"id_0": rng.integers(0, value_count, count)} for count in (200_000, 2000))
    assert compare_inputs(tmp_path, large, small) is compare_inputs(tmp_path, small, large) is None


def test_rewritten_part_of_a_much_larger_ancestor_is_withheld(tmp_path):
    options = {"training": {"batch_size": 1024}, "export": {"max_log_loss_increase": "off"}}
    nights = JobSequence(tmp_path, data={"eval": None}, **options)
    job = load_job(nights.write_job(sample_count=100_000, commit={"interval_steps": 40}))
    shardembed.train(job, hosts=2, state_dir=tmp_path / "state", output=nights.output_directory)
    digest = nights.run_night(sample_count=1200)["model_digest"]
    path = rewrite_night(nights, 0, lambda table: table.slice(50_000, 1200))
    with pytest.raises(QualityGateError, match=r"about 100% .* its ancestor 2 runs back"):
        nights.run_job(path)
    assert nights.read_published_digest() == digest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_repeated_part_of_a_2000_times_larger_input_is_found(tmp_path):
    ids = np.arange(200_000)
    assert compare_inputs(tmp_path, {"id_0": ids}, {"id_0": ids[:100]})


def test_each_column_distinguishes_samples(tmp_path):
    first = {f"id_{index}": np.arange(300) for index in range(24)}
    for name in first:
        assert compare_inputs(tmp_path, first, first | {name: np.arange(300) + 1}) is None
