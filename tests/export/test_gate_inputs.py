"""The gate scores the export with its own columns, separator and terms of the loss."""

import re
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.errors import QualityGateError, WorkerError
from shardembed.export.baseline_scoring import (
    ScoringShare,
    load_predictor,
    merge_shares,
    run_share,
)
from shardembed.export.inference.model import load_model
from shardembed.export_format.directory import ExportDirectory
from tests.export.test_gate_comparability import (
    KILL,
    check_published,
    compute_served_loss,
    inject_scorer_fault,
)
from tests.export.test_quality_gate import check_withheld, shuffle
from tests.support.nights import (
    AUC_GATE,
    CITY_TABLE,
    ITEM_TABLE,
    LOG_LOSS_GATE,
    JobSequence,
    declare_metrics,
)

HASHED_ITEMS = ITEM_TABLE | {"num_embeddings": 10007, "hash": True}
PENALTY_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec, penalty, scale):
        super().__init__()
        self.bias = torch.nn.Parameter(torch.zeros(1))
        self.penalty, self.scale = penalty, scale

    def forward(self, dense, embeddings):
        logits = self.scale * embeddings["item"].sum(1) + self.bias
        return {"label": logits, "penalty": self.penalty * (1 + 1e-3 * logits.square())}

def compute_loss(outputs, labels):
    loss = torch.nn.BCEWithLogitsLoss(reduction="none")(outputs["label"], labels["label"])
    return loss + outputs["penalty"]
"""
MEAN_PENALTY_SOURCE = PENALTY_SOURCE.replace(
    "(1 + 1e-3 * logits.square())", "embeddings.get_padded().abs().mean(1)"
).replace("torch.zeros", "3 * torch.ones")  # The initial bias makes step 0 worse than the export.


def join_items(separator):
    """Return a change of the columns that adds a random second ID to each item."""
    draw = np.random.default_rng(0).integers
    return {"item": lambda items: [f"{item}{separator}x{draw(500)}" for item in items]}


def get_baseline_loss(summary):
    return summary["warm_start_metrics"]["label"]["log_loss"]


def test_export_reads_a_partition_column_that_the_job_has_removed(tmp_path):
    nights = JobSequence(tmp_path, tables=[ITEM_TABLE, CITY_TABLE])
    nights.run_night()
    job_path = nights.write_job(tables=[ITEM_TABLE], data={"eval": "cities"})
    expected, table = compute_served_loss(nights), pq.read_table(tmp_path / "night-1-eval.parquet")
    pq.write_to_dataset(table, tmp_path / "cities", partition_cols=["city"])
    summary = nights.run_job(job_path, "export.max_log_loss_increase=1")
    assert get_baseline_loss(summary) == expected


def test_lost_list_separator_does_not_lower_the_baseline(tmp_path):
    nights = JobSequence(tmp_path, tables=[HASHED_ITEMS])
    nights.run_night(join_items("|"), data={"list_separator": "|"})
    summary = check_withheld(nights, "rose from", join_items("|"))
    assert get_baseline_loss(summary) == compute_served_loss(nights)


def test_list_separator_may_change_with_the_data(tmp_path):
    nights = JobSequence(tmp_path, tables=[HASHED_ITEMS])
    nights.run_night(join_items("|"), data={"list_separator": "|"})
    job_path = nights.write_job(join_items(";"), data={"list_separator": ";"})
    columns = pq.read_table(tmp_path / "night-1-eval.parquet").to_pydict()
    columns["item"] = [text.split(";") for text in columns["item"]]
    scores = load_model(nights.output_directory).predict(columns)
    expected = -np.log(np.where(columns["label"], scores, 1 - scores)).mean()
    summary = nights.run_job(job_path, "optimizer.sparse.lr=0.01")
    assert get_baseline_loss(summary) == pytest.approx(expected, rel=1e-5)


def test_export_reads_a_list_column_that_the_job_has_removed_with_its_separator(tmp_path):
    nights, cities = (
        JobSequence(tmp_path),
        {"city": lambda values: [f"{each}|0" for each in values]},
    )
    nights.run_night(cities, tables=[ITEM_TABLE, CITY_TABLE], data={"list_separator": "|"})
    job_path = nights.write_job(cities)
    expected = compute_served_loss(nights)
    summary = nights.run_job(job_path, "export.max_log_loss_increase=1")
    assert get_baseline_loss(summary) == expected


def write_text_job(nights, format_row=None, **data):
    """Write a night as CSV without a header. `format_row` maps an item and a city to two fields."""
    format_row = format_row or (lambda item, city: f'"id\\{item}",{city}')
    paths = {split: f"night-{nights.night_count}-{split}.csv" for split in ("train", "eval")}
    data = {"column_names": ["label", "price", "item", "city"]} | paths | data
    job_path = nights.write_job(data=data)
    for path in (nights.directory / name for name in paths.values()):
        lines = (
            f"{row['label']},{row['price']},{format_row(row['item'], row['city'])}\n"
            for row in pq.read_table(path.with_suffix(".parquet")).to_pylist()
        )
        path.write_text("".join(lines))
    return job_path


def compute_text_loss(nights, items):
    """Return the log loss of the published model on the last night. `items` formats its IDs."""
    path = nights.directory / f"night-{nights.night_count - 1}-eval.parquet"
    columns = pq.read_table(path).to_pydict()
    columns["item"] = [items.format(item) for item in columns["item"]]
    scores = load_model(nights.output_directory).predict(columns)
    return pytest.approx(-np.log(np.where(columns["label"], scores, 1 - scores)).mean(), rel=1e-5)


@pytest.mark.parametrize(
    "data",
    [
        {"quoting": False},
        {"backslash_escapes": True},
        {"column_names": ["label", "price", "city", "item"]},
        {"quoting": False, "column_names": ["label", "price", "city", "item"]},
    ],
    ids=lambda data: "+".join(data),
)
def test_wrong_text_format_does_not_lower_the_baseline(tmp_path, data):
    nights = JobSequence(tmp_path, tables=[HASHED_ITEMS])
    nights.run_job(write_text_job(nights))
    job_path = write_text_job(nights, **data)
    with pytest.raises(QualityGateError, match="rose from") as refusal:
        nights.run_job(job_path, "training.max_steps=1")
    assert get_baseline_loss(refusal.value.summary) == compute_text_loss(nights, "id\\{}")


@pytest.mark.parametrize("max_invalid_rows", [0, 10000])
@pytest.mark.parametrize(
    ("old_data", "new_data", "row"),
    [
        ({}, {"quoting": False}, 'id{},"{}'),
        ({"quoting": False}, {}, 'id{},"{}\n,"'),
        ({"quoting": False}, {}, 'id{},"{}\n0,1,id1,"'),
        ({}, {"backslash_escapes": True}, 'id{},"{}\\"\n"'),
        ({"backslash_escapes": True}, {}, "id{},{}\\"),
        ({}, {"column_names": ["label", "price", "city", "item"]}, "{1},id{0}"),
        ({}, {"column_names": ["label", "price", "item", "city", "new"]}, "id{},{},0"),
    ],
)
def test_text_format_may_change_with_the_data(tmp_path, old_data, new_data, row, max_invalid_rows):
    nights = JobSequence(
        tmp_path, tables=[HASHED_ITEMS], data={"max_invalid_rows": max_invalid_rows}
    )
    nights.run_job(write_text_job(nights, "id{},{}".format, **old_data))
    job_path = write_text_job(nights, row.format, check_quotes=False, **new_data)
    expected = compute_text_loss(nights, "id{}")
    assert get_baseline_loss(nights.run_job(job_path, "training.max_steps=0")) == expected


def test_export_is_not_scored_on_the_labels_of_another_column(tmp_path):
    nights = JobSequence(tmp_path, tables=[HASHED_ITEMS])
    names = ["city", "price", "item", "label"]
    nights.run_job(write_text_job(nights, lambda item, _: f"{item},{item % 2}", column_names=names))
    job_path = write_text_job(nights, lambda item, _: f"{item},{item % 2}")
    expected = compute_text_loss(nights, "{}")
    summary = nights.run_job(
        job_path, "export.max_data_shift=off", "export.max_label_rate_change=off"
    )
    assert get_baseline_loss(summary) == expected


def test_lower_penalty_of_the_model_does_not_hide_a_worse_model(tmp_path):
    (tmp_path / "penalized.py").write_text(PENALTY_SOURCE)
    model = {"factory": "penalized:Model", "loss": "penalized:compute_loss", "raw_outputs": []}
    nights = JobSequence(
        tmp_path, export=LOG_LOSS_GATE, model=model | {"kwargs": {"penalty": 0.5, "scale": 1.0}}
    )
    nights.run_night()
    message = "log loss of label 'label' rose"
    check_withheld(nights, message, model={"kwargs": {"penalty": 0.0, "scale": 0.0}})
    check_published(nights, model={"kwargs": {"penalty": 0.0, "scale": 1.0}})


def test_run_says_that_the_export_was_not_scored(tmp_path, caplog):
    nights = JobSequence(tmp_path)
    nights.run_night(tables=[ITEM_TABLE, CITY_TABLE])
    job_path, path = nights.write_job(), tmp_path / "night-1-eval.parquet"
    pq.write_table(pq.read_table(path).drop_columns("city"), path)
    nights.run_job(job_path, "export.max_log_loss_increase=1")
    assert "cannot be scored" in caplog.text and "has no column 'city'" in caplog.text


def test_export_in_a_directory_is_scored_without_a_temporary_directory(tmp_path, monkeypatch):
    nights = JobSequence(tmp_path)
    nights.run_night()
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    summary = check_withheld(nights, "rose from", data={"dense_features": []})
    assert get_baseline_loss(summary) == compute_served_loss(nights)


def test_export_is_mapped_without_readahead(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night()
    index = (directory := ExportDirectory(nights.output_directory)).read_index()
    model = load_predictor(directory, index, index.job)
    pattern = rf"{re.escape(directory.path)}/.*?VmFlags:([^\n]*)"
    flags = re.findall(pattern, Path("/proc/self/smaps").read_text(), re.DOTALL)
    assert model.label_names == ("label",) and flags
    assert all("rr" in each.split() for each in flags)  # MADV_RANDOM


def test_killed_scoring_process_leaves_no_download(tmp_path, monkeypatch):
    nights, temporary_directory = JobSequence(tmp_path), tmp_path / "temporary"
    nights.run_night()
    temporary_directory.mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary_directory))
    monkeypatch.setattr(tempfile, "tempdir", None)
    directories = f"pathlib.Path('{temporary_directory}').glob('shardembed-*')"
    statement = f"(next({directories}) / 'download').touch(); {KILL}"
    inject_scorer_fault(tmp_path, monkeypatch, 99, statement)
    warm_start = {"path": f"file://{nights.output_directory}"}
    with pytest.raises(WorkerError, match="failed 3 times, last with status -9"):
        nights.run_night(data={"dense_features": []}, warm_start=warm_start)
    assert not list(temporary_directory.rglob("download*"))


@pytest.mark.parametrize("max_invalid_rows", [0, 10])
def test_one_invalid_row_does_not_select_the_wrong_format(tmp_path, max_invalid_rows):
    nights = JobSequence(
        tmp_path, tables=[HASHED_ITEMS], data={"max_invalid_rows": max_invalid_rows}
    )
    nights.run_job(write_text_job(nights))
    job_path = write_text_job(nights, column_names=["label", "city", "item", "price"])
    with (tmp_path / "night-1-eval.csv").open("a") as file:
        file.write("0,inf,id1,1\n")
    expected = compute_text_loss(nights, "id\\{}").expected
    overrides = ("export.max_data_shift=off", "export.max_log_loss_increase=1")
    summary = nights.run_job(job_path, *overrides)
    assert get_baseline_loss(summary) == pytest.approx(expected, rel=0.01)


def insert_evaluation_rows(nights, row, row_count):
    """Distribute `row_count` copies of `row` evenly over the evaluation file of night 1."""
    path = nights.directory / "night-1-eval.csv"
    parts = np.array_split(path.read_text().splitlines(keepends=True), row_count)
    path.write_text("".join(f"{row}\n" + "".join(part) for part in parts))


@pytest.mark.parametrize(("max_invalid_rows", "row_count"), [(0, 30), (600, 600)])
def test_rows_that_only_a_wrong_format_accepts_do_not_select_it(
    tmp_path, max_invalid_rows, row_count
):
    nights = JobSequence(
        tmp_path, tables=[HASHED_ITEMS], data={"max_invalid_rows": max_invalid_rows}
    )
    nights.run_job(write_text_job(nights, "{},{}".format))
    job_path = write_text_job(
        nights, "{},{}".format, column_names=["label", "item", "price", "city"]
    )
    insert_evaluation_rows(nights, "0,inf,1,1", row_count)
    with pytest.raises(QualityGateError, match="rose from") as refusal:
        nights.run_job(job_path)
    assert get_baseline_loss(refusal.value.summary) == compute_text_loss(nights, "{}")


@pytest.mark.parametrize("row_count", [1, 600])
def test_rows_that_only_the_old_format_accepts_do_not_select_it(tmp_path, row_count):
    nights = JobSequence(tmp_path, tables=[HASHED_ITEMS], data={"max_invalid_rows": 600})
    nights.run_job(write_text_job(nights, "{},{}".format))
    job_path = write_text_job(
        nights, "{},{}".format, column_names=["label", "item", "price", "city"]
    )
    for path in tmp_path.glob("night-1-*.csv"):
        rows = (line.split(",") for line in path.read_text().splitlines())
        path.write_text("".join("{0},{2},{1},{3}\n".format(*row) for row in rows))
    insert_evaluation_rows(nights, "0,1,inf,1", row_count)
    expected = compute_text_loss(nights, "{}")
    assert get_baseline_loss(nights.run_job(job_path)) == expected


def test_format_is_not_selected_for_omitting_rows_with_a_high_loss(tmp_path):
    nights = JobSequence(
        tmp_path, tables=[HASHED_ITEMS, CITY_TABLE], data={"max_invalid_rows": 3000}
    )
    nights.run_job(write_text_job(nights, "{},0|0".format, list_separator="|"))
    job_path = write_text_job(nights, "{},0".format, list_separator=";")
    insert_evaluation_rows(nights, "1,30,1,0;0", 20)
    summary = nights.run_job(job_path, "training.max_steps=0", "export.max_data_shift=off")
    assert get_baseline_loss(summary) == pytest.approx(summary["eval_log_loss"], rel=1e-5)


def test_export_is_not_scored_on_rows_that_the_job_skips(tmp_path):
    nights = JobSequence(tmp_path, tables=[HASHED_ITEMS], data={"max_invalid_rows": 100})
    nights.run_job(write_text_job(nights))
    job_path = write_text_job(nights, dense_features=["price", "city"])
    insert_evaluation_rows(nights, "1,30,id1,inf", 100)
    expected = compute_text_loss(nights, "id\\{}")
    assert get_baseline_loss(nights.run_job(job_path, "export.max_data_shift=off")) == expected


@pytest.mark.parametrize(("row_count", "is_scored"), [(10, True), (12, False)])
def test_invalid_row_limit_applies_to_all_shares_together(tmp_path, row_count, is_scored):
    nights = JobSequence(tmp_path, tables=[HASHED_ITEMS], data={"max_invalid_rows": 10})
    nights.run_job(write_text_job(nights))
    job = load_job(write_text_job(nights, dense_features=[]))
    insert_evaluation_rows(nights, "0,inf,id1,1", row_count)
    index, listing = (
        ExportDirectory(nights.output_directory).read_index(),
        list_dataset(job, "eval"),
    )
    for host_count in (1, 2):
        shares = (
            ScoringShare(job, listing, index.export_id, host_index, host_count)
            for host_index in range(host_count)
        )
        result = merge_shares(job, index, list(map(run_share, shares)))
        assert result.sample_count == 3000 if is_scored else "'price'" in result


FEWER_POSITIVES = {"label": lambda values: values * (np.arange(len(values)) % 3 > 0)}


@pytest.mark.parametrize(
    ("corrupt", "is_frozen", "dense_tensors"),
    [
        ({"item": shuffle}, False, "initialize"),
        (FEWER_POSITIVES, True, "auto"),
        (FEWER_POSITIVES, True, "initialize"),
    ],
)
def test_new_table_that_lowers_a_mean_penalty_does_not_hide_a_worse_model(
    tmp_path, corrupt, is_frozen, dense_tensors
):
    (tmp_path / "penalized.py").write_text(MEAN_PENALTY_SOURCE)
    model = {"factory": "penalized:Model", "loss": "penalized:compute_loss", "raw_outputs": []}
    nights = JobSequence(
        tmp_path, export=LOG_LOSS_GATE, model=model | {"kwargs": {"penalty": 0.6, "scale": 1.0}}
    )
    table = ITEM_TABLE | {"initializer": "normal", "initializer_scale": 1.0}
    nights.run_night(tables=[table], sample_count=20000)
    nights.sections |= {
        "tables": [each | {"frozen": is_frozen} for each in (table, CITY_TABLE)],
        "warm_start": {"dense_tensors": dense_tensors},
        "optimizer": {"dense": {"name": "adam", "lr": 0.1}},
    }
    check_withheld(nights, "log loss of label 'label' rose", corrupt, False)
    check_published(nights)


def test_new_table_does_not_hide_a_worse_model_with_the_default_warm_start(tmp_path):
    source = MEAN_PENALTY_SOURCE.replace("3 * torch.ones", "torch.zeros")
    (tmp_path / "penalized.py").write_text(source)
    model = {"factory": "penalized:Model", "loss": "penalized:compute_loss", "raw_outputs": []}
    nights = JobSequence(
        tmp_path, export=LOG_LOSS_GATE, model=model | {"kwargs": {"penalty": 0.6, "scale": 1.0}}
    )
    tables = [ITEM_TABLE | {"initializer": "normal", "initializer_scale": 1.0}, CITY_TABLE]
    nights.run_night(tables=tables[:1], sample_count=30000)
    check_withheld(
        nights, "log loss of label 'label' rose", {"item": shuffle}, False, tables=tables
    )
    check_published(nights, tables=tables)


def test_export_is_scored_by_a_python_without_memfd_create(tmp_path, monkeypatch):
    nights = JobSequence(tmp_path)
    nights.run_night()
    monkeypatch.delattr("os.memfd_create", raising=False)
    check_withheld(nights, "rose from", data={"dense_features": []})


PAIRWISE_LOSS_SOURCE = """
def compute_pairwise_loss(outputs, labels):
    scores, clicks = outputs["label"], labels["label"]
    losses = torch.nn.functional.softplus(scores[None, :] - scores[:, None])
    return (clicks[:, None] * (1 - clicks[None, :]) * losses).mean(1) + outputs["penalty"]
"""


@pytest.mark.parametrize("has_corrupt_night", [False, True])
def test_pairwise_ranker_is_published_after_a_removed_table_shifts_its_scores(
    tmp_path, has_corrupt_night
):
    source = PENALTY_SOURCE.replace("+ self.bias", "+ (16 - embeddings.get_padded().shape[1]) / 4")
    (tmp_path / "ranker.py").write_text(source + PAIRWISE_LOSS_SOURCE)
    model = {"factory": "ranker:Model", "loss": "ranker:compute_pairwise_loss", "raw_outputs": []}
    nights = JobSequence(
        tmp_path, export=AUC_GATE, model=model | {"kwargs": {"penalty": 1e-5, "scale": 1.0}}
    )
    nights.run_night(tables=[ITEM_TABLE, CITY_TABLE])
    if has_corrupt_night:
        check_withheld(nights, "fell from", {"item": shuffle}, False, 20000, tables=[ITEM_TABLE])
    check_published(nights, tables=[ITEM_TABLE])


@pytest.mark.parametrize("penalty", [1.0, 0.0])
def test_worse_model_is_withheld_if_its_loss_ignores_the_labels(tmp_path, penalty):
    source = PENALTY_SOURCE.replace('labels["label"]', 'torch.ones_like(outputs["label"])')
    source += "def compute_metric(outputs, _): return compute_loss(outputs | {'penalty': 0}, {})"
    (tmp_path / "penalized.py").write_text(source)
    model = {"factory": "penalized:Model", "loss": "penalized:compute_loss", "raw_outputs": []}
    nights = JobSequence(
        tmp_path,
        export=declare_metrics("penalized:compute_metric"),
        model=model | {"kwargs": {"penalty": 1.0, "scale": 1.0}},
    )
    nights.run_night(changes := {"label": np.ones_like})
    kwargs = {"penalty": penalty, "scale": 0.0}
    check_withheld(nights, "rose from", changes, model={"kwargs": kwargs})


SESSION_RANKER_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.weights = torch.nn.Parameter(torch.ones(spec.padded_width))

    def forward(self, dense, embeddings):
        sessions = (1000 * dense[:, 0]).long() % 2
        offsets = sessions * (16 - len(self.weights))
        return {"label": embeddings["item"] @ self.weights[:8] + offsets, "session": sessions}

def compute_loss(outputs, labels):
    scores, clicks, sessions = outputs["label"], labels["label"], outputs["session"]
    pairs = clicks[:, None] * (1 - clicks) * (sessions[:, None] == sessions)
    return (pairs * torch.nn.functional.softplus(scores - scores[:, None])).mean(1)
"""


def test_session_ranker_is_published_after_its_offsets_per_session_change(tmp_path):
    (tmp_path / "ranker.py").write_text(SESSION_RANKER_SOURCE)
    nights = JobSequence(
        tmp_path,
        model={"factory": "ranker:Model", "loss": "ranker:compute_loss", "raw_outputs": []},
        evaluation={"group_column": "session"},
        export=declare_metrics("grouped_auc of label"),
    )

    def run_night(*arguments, **options):
        job_path = nights.write_job(*arguments, **options)
        table = pq.read_table(path := tmp_path / f"{job_path.stem}-eval.parquet")
        sessions = (1000 * np.float32(table["price"])).astype(int) % 2
        pq.write_table(table.append_column("session", [sessions]), path)
        return nights.run_job(job_path)

    run_night(tables=[ITEM_TABLE, CITY_TABLE])
    with pytest.raises(QualityGateError, match="grouped AUC of label 'label' fell"):
        run_night({"item": shuffle}, False, 20000, tables=[ITEM_TABLE])
    summary = run_night(tables=[ITEM_TABLE])
    assert summary["model_digest"] == nights.read_published_digest()
    assert summary["eval_auc"] < summary["warm_start_metrics"]["label"]["auc"] - 0.1


def test_lower_penalty_does_not_hide_a_worse_pairwise_ranker(tmp_path):
    (tmp_path / "ranker.py").write_text(PENALTY_SOURCE + PAIRWISE_LOSS_SOURCE)
    model = {"factory": "ranker:Model", "loss": "ranker:compute_pairwise_loss", "raw_outputs": []}
    nights = JobSequence(
        tmp_path, export=AUC_GATE, model=model | {"kwargs": {"penalty": 0.5, "scale": 1.0}}
    )
    nights.run_night()
    kwargs = {"penalty": 0.0, "scale": 0.0}
    check_withheld(nights, "AUC of label 'label' fell", model={"kwargs": kwargs})


@pytest.mark.parametrize("label_names", [["label"], ["label", "seconds"]])
def test_class_weight_does_not_hide_a_lower_auc_after_a_new_table(tmp_path, label_names):
    source = MEAN_PENALTY_SOURCE.replace("reduction=", "pos_weight=torch.tensor(8.0), reduction=")
    source = source.replace('"label": logits', f"**dict.fromkeys({label_names}, logits)")
    (tmp_path / "penalized.py").write_text(source)
    model = {"factory": "penalized:Model", "loss": "penalized:compute_loss", "raw_outputs": []}
    model |= {"kwargs": {"penalty": 4.0, "scale": 1.0}, "raw_outputs": label_names[1:]}
    nights = JobSequence(tmp_path, model=model, data={"label": label_names}, export=AUC_GATE)
    # This table dominates the mean penalty, and the new one lowers that mean.
    table = CITY_TABLE | {"initializer": "normal", "initializer_scale": 3.0, "frozen": True}
    nights.run_night(tables=[ITEM_TABLE, table], sample_count=20000)
    new_table = table | {"name": "region", "feature_names": ["purchase"], "frozen": False}
    nights.sections["tables"] = [ITEM_TABLE, table, new_table | {"initializer_scale": 0.5}]
    check_withheld(nights, "AUC of label 'label' fell", {"item": shuffle}, False, 20000)
    check_published(nights, sample_count=20000)


ADDITIONAL_OUTPUT_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.bias = torch.nn.Parameter(torch.zeros(1))

    def forward(self, dense, embeddings):
        ones = torch.ones_like(embeddings.get_padded())
        return dict(label=embeddings["item"].sum(1) + self.bias, {outputs})

def compute_loss(outputs, labels):
    loss = torch.nn.BCEWithLogitsLoss(reduction="none")(outputs["label"], labels["label"])
    return {loss}
"""


@pytest.mark.parametrize(
    ("outputs", "loss"),
    [
        ("norms=ones", "loss + 0.1 * (outputs['norms'] - 1).square().sum(1)"),
        (
            "weight=ones.sum(1), log_variance=-ones.sum(1).log()",
            "0.1 * outputs['weight'] * loss + outputs['log_variance']",
        ),
    ],
    ids=["unit-norm penalty", "task weight"],
)
def test_model_is_published_if_a_new_table_changes_the_scale_of_its_loss(tmp_path, outputs, loss):
    source = ADDITIONAL_OUTPUT_SOURCE.format(outputs=outputs, loss=loss)
    (tmp_path / "penalized.py").write_text(source)
    model = {"factory": "penalized:Model", "loss": "penalized:compute_loss", "raw_outputs": []}
    nights = JobSequence(tmp_path, export=LOG_LOSS_GATE, model=model)
    nights.run_night()
    check_published(nights, tables=[ITEM_TABLE, CITY_TABLE])
