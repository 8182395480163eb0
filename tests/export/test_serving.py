import json
import subprocess
import sys
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch

from shardembed import load_model
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.serving import serving_model, table_checksums
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import run_reference
from tests.support.clusters import wait_until
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import DEFAULT_TABLES, create_job, draw_samples

MODEL_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.normalization, self.output = torch.nn.BatchNorm1d(8), torch.nn.Linear(8, 1)

    def forward(self, dense, embeddings):
        history, mask = embeddings.get_sequence("history")
        vectors, samples, features = embeddings.get_bags()
        sums = torch.zeros(SAMPLE_COUNT, 8).index_add(0, samples, vectors * features[:, None])
        vectors, samples, positions = embeddings.get_unpadded_sequence("history")
        sums = sums.index_add(0, samples, vectors / (1 + positions[:, None]))
        attention = (history @ embeddings["item"][:, :, None]).sigmoid() * mask[:, :, None]
        hidden = self.normalization(sums + attention.sum(1))
        return {"click": self.output(hidden), "price": dense[:, 0] + embeddings.get_lengths("tag")}

def compute_loss(outputs, labels):
    loss = torch.nn.BCEWithLogitsLoss(reduction="none")(outputs["click"], labels["click"])
    return loss + (outputs["price"] - labels["price"]) ** 2
"""
SERVER_SOURCE = """
import json, sys
sys.modules.update(dict.fromkeys(["shardembed", "ranker", "boto3", "httpx", "psutil", "typer"]))
from serving_model import ServingModel
print(ServingModel(".").predict(json.load(sys.stdin)).tolist())
"""


def check_scores(directory, samples, dtype="float32", tolerance=1e-5):
    index = write_serving_export(directory / "model", directory / dtype, dtype)
    served, model = ServingModel(directory / dtype), load_model(directory / "model")
    for rows in (samples, samples[:1], samples[:0]):
        scores = served.predict(rows.to_pydict()).numpy()
        np.testing.assert_allclose(scores, model.predict(rows), atol=tolerance, strict=True)
    return index


def test_exchange_bits_round_as_in_predict(tmp_path):
    user, item, tag = (table | {"embedding_dim": 40} for table in DEFAULT_TABLES)
    user |= {"features": {"user": {"weight_column": "w"}}}
    job = create_job(tmp_path, tables=[user, item, tag], training={"exchange_bits": 4})
    run_reference(job, tmp_path / "model")
    check_scores(tmp_path, draw_samples(job, 41, np.random.default_rng(0)))


@pytest.mark.parametrize("name", ["deepfm", "mlp", "dlrm", "dcn_v2"])
def test_builtin_model_has_the_scores_of_predict(tmp_path, name):
    user, item, tag = DEFAULT_TABLES
    tag = tag | {"max_length": 2, "padding_idx": 0, "features": {"tag": {"weight_column": "w"}}}
    job = create_job(
        tmp_path,
        tables=[user | {"hash": True}, item, tag],
        model={"name": name},
        dense_feature_count=0 if name == "mlp" else 2,
        data={"dense_transform": "signed_log1p"},
    )
    write_sharded_export(tmp_path / "model", job)
    samples = draw_samples(job, 41, np.random.default_rng(0))
    assert not check_scores(tmp_path, samples).is_batch_size_fixed


def test_ftrl_and_other_optimizers_per_table_have_the_scores_of_predict(tmp_path):
    user, item, tag = DEFAULT_TABLES
    ftrl = {"name": "ftrl", "lr": 0.5, "l1": 5e-4}
    zeros = {"initializer": "constant", "initializer_scale": 0}
    tables = [
        user | {"optimizer": "adam"},
        item | {"optimizer": ftrl, "dynamic": True},
        tag | {"optimizer": "sgd"},
        {"name": "wide", "num_embeddings": 300, "embedding_dim": 1, "optimizer": ftrl, **zeros},
        {"name": "city", "num_embeddings": 30, "embedding_dim": 8},
    ]
    optimizers = {"sparse": {"lr": 0.1}, "dense": {"name": "ftrl", "lr": 0.1, "l1": 1e-4}}
    job = create_job(tmp_path, tables=tables, model={"name": "mlp"}, optimizer=optimizers)
    summary = run_reference(job, tmp_path / "model")
    samples = pq.read_table(tmp_path / "eval")
    check_scores(tmp_path, samples)
    check_scores(tmp_path, samples, "int8", 1e-2)
    served = ServingModel(tmp_path / "float32")
    ids = pq.read_table(tmp_path / "train")["wide"].combine_chunks().values.to_pylist()
    assert 0 < served.tables["wide"]["weights"].count_nonzero() < len(set(ids))  # Because of `l1`.
    labels = torch.tensor(samples["label"].to_numpy(), dtype=torch.float32)
    loss = torch.nn.functional.binary_cross_entropy(served.predict(samples), labels)
    assert loss.item() == pytest.approx(summary["eval_log_loss"], rel=1e-5)


def train_user_model(directory, sample_count):
    user, item, tag = DEFAULT_TABLES
    (directory / "ranker.py").write_text(MODEL_SOURCE.replace("SAMPLE_COUNT", sample_count))
    job = create_job(
        directory,
        tables=[user, item | {"features": {"history": {"pooling": "none"}}}, tag],
        model={"factory": "ranker:Model", "loss": "ranker:compute_loss", "raw_outputs": []},
        data={"label": ["click", "price"]},
    )
    run_reference(job, directory / "model")
    return draw_samples(job, 41, np.random.default_rng(0))


@pytest.mark.parametrize(
    "sample_count", ["int(len(dense))", "len(dense)", "embeddings.sample_count"]
)
def test_user_model_has_the_scores_of_predict(tmp_path, sample_count):
    index = check_scores(tmp_path, train_user_model(tmp_path, sample_count))
    assert index.is_batch_size_fixed == (sample_count == "int(len(dense))")


@pytest.mark.parametrize("sample_count", ["int(len(dense))", "embeddings.sample_count"])
def test_user_model_runs_without_the_trainer_and_its_source(tmp_path, sample_count):
    samples = train_user_model(tmp_path, sample_count)
    run_command("export-serving", tmp_path / "model", "--output", tmp_path / "serving")
    output = subprocess.check_output(
        [sys.executable, "-c", SERVER_SOURCE],
        input=json.dumps(samples.to_pydict()).encode(),
        cwd=tmp_path / "serving",
    )
    expected = load_model(tmp_path / "model").predict(samples)
    np.testing.assert_allclose(json.loads(output), expected, atol=1e-5)


def test_ids_select_the_rows_of_training(tmp_path):
    texts = ["a", " é ", "7", "007", "-7", "-0", "7.0", "7.00", "TRUE", "NA", "", None, "a|b|", "0"]
    texts += [str(2**64 - 1), str(2**64), "1e3", "pad"]
    integers = [-1, 2**63 - 1, None, *range(len(texts) - 3)]
    columns = {"text": texts, "verbatim": texts, "integer": integers, "plain": integers}
    columns["digits"] = [(value and f"{value:03}") or None for value in integers]
    columns["x"] = [[0.5, value] for value in [None, float("nan"), *range(len(texts) - 2)]]
    settings = {
        "text": {"hash": True, "padding_idx": "pad"},
        "verbatim": {"hash": True, "verbatim_ids": True},
        "integer": {"hash": True, "padding_idx": -1},
        "plain": {"feature_names": ["plain", "digits"]},
    }
    tables = [
        {"name": name, "num_embeddings": 997, "embedding_dim": 4, **table}
        for name, table in settings.items()
    ]
    data = {"list_separator": "|", "dense_features": ["x[0]", "x[1]"]}
    write_sharded_export(tmp_path / "model", create_job(tmp_path, tables=tables, data=data))
    check_scores(tmp_path, pa.table(columns))
    check_scores(tmp_path, pa.table(columns), "float16", 1e-3)
    check_scores(tmp_path, pa.table(columns), "int8", 1e-2)
    with pytest.raises(ValueError, match=r"feature 'text': '1\.5e3' is a float that may be"):
        ServingModel(tmp_path / "int8").predict(columns | {"text": ["1.5e3"] * len(texts)})


@pytest.mark.parametrize(("dtype", "base_name"), [("float32", "first"), ("int8", "base")])
def test_base_and_changed_rows_equal_the_full_export(tmp_path, monkeypatch, dtype, base_name):
    monkeypatch.setattr(table_checksums, "FILE_VALUE_COUNT", 8 * 64)
    run_reference(create_job(tmp_path / "old"), tmp_path / "first")
    user, item, _ = DEFAULT_TABLES
    job = create_job(
        tmp_path / "new",
        tables=[
            user | {"name": "city", "embedding_dim": 4},
            user | {"frozen": True},
            item | {"num_embeddings": 300},
        ],
        sample_counts=(8,),
        eval_sample_count=0,
        warm_start={"path": str(tmp_path / "first")},
    )
    second = tmp_path / "second"
    run_reference(job, second)
    write_serving_export(tmp_path / "first", tmp_path / "base", dtype)
    write_serving_export(second, tmp_path / "full", dtype)
    index = write_serving_export(second, tmp_path / "update", dtype, tmp_path / base_name)
    row_counts = [sum(file.row_count for file in table.files) for table in index.tables]
    assert row_counts[:2] == [50, 0] and 100 < row_counts[2] < 150
    served, expected = ServingModel(tmp_path / "base"), ServingModel(tmp_path / "full")
    served.apply_update(tmp_path / "update")
    torch.testing.assert_close(served.tables, expected.tables, rtol=0, atol=0)
    samples = draw_samples(job, 20, np.random.default_rng(0)).to_pydict()
    assert served.predict(samples).equal(expected.predict(samples))

    with pytest.raises(ValueError, match="has only the changes since model"):
        served.apply_update(tmp_path / "update")
    with pytest.raises(InvalidInputError, match="is not a full serving export"):
        write_serving_export(second, tmp_path / "other", dtype, tmp_path / "update")
    with pytest.raises(InvalidJobError, match="must be new or empty"):
        write_serving_export(second, tmp_path / "full", dtype)
    next((tmp_path / "full").glob("table-*")).write_bytes(b"")
    with pytest.raises(ValueError, match="is corrupt"):
        ServingModel(tmp_path / "full")
    (tmp_path / "full" / "serving.json").unlink()  # As after a crash.
    write_serving_export(second, tmp_path / "full", dtype)
    assert ServingModel(tmp_path / "full").predict(samples).equal(expected.predict(samples))


def test_update_waits_for_a_running_request(tmp_path, monkeypatch):
    job = create_job(tmp_path)
    for seed, name in enumerate(("first", "second")):
        write_sharded_export(tmp_path / name, job, seed)
    write_serving_export(tmp_path / "first", tmp_path / "base")
    write_serving_export(tmp_path / "second", tmp_path / "update", base_url=tmp_path / "base")
    served = ServingModel(tmp_path / "base")
    samples = draw_samples(job, 2 * served.index["batch_size"], np.random.default_rng(0))
    update = threading.Thread(target=served.apply_update, args=[tmp_path / "update"])
    is_loaded, load_version = threading.Event(), serving_model.load_version
    run_program = serving_model.run_program

    def load_and_notify(*arguments):
        version = load_version(*arguments)
        is_loaded.set()
        return version

    def update_after_micro_batch(*arguments):
        if not is_loaded.is_set():
            update.start()
            assert is_loaded.wait(60)
            entry_lock = served._locks.request_lock._entry_lock
            wait_until(lambda: entry_lock.locked() or not update.is_alive(), "the update's lock")
            update.join(0.5)
        return run_program(*arguments)

    monkeypatch.setattr(serving_model, "load_version", load_and_notify)
    monkeypatch.setattr(serving_model, "run_program", update_after_micro_batch)
    for name in ("first", "second"):
        expected = load_model(tmp_path / name).predict(samples)
        np.testing.assert_allclose(served.predict(samples), expected, atol=1e-5)
        update.join()


def test_corrupt_update_changes_nothing(tmp_path):
    job = create_job(tmp_path)
    for seed, name in enumerate(("first", "second")):
        write_sharded_export(tmp_path / name, job, seed)
    write_serving_export(tmp_path / "first", tmp_path / "base")
    write_serving_export(tmp_path / "second", tmp_path / "update", base_url=tmp_path / "base")
    max((tmp_path / "update").glob("table-*")).write_bytes(b"")
    samples = draw_samples(job, 40, np.random.default_rng(0))
    served = ServingModel(tmp_path / "base")
    expected = served.predict(samples)
    with pytest.raises(ValueError, match="is corrupt"):
        served.apply_update(tmp_path / "update")
    assert served.predict(samples).equal(expected)


def test_first_format_keeps_its_id_rules_until_an_update(tmp_path):
    table = {"name": "country", "num_embeddings": 97, "embedding_dim": 4, "hash": True}
    write_sharded_export(
        tmp_path / "model", create_job(tmp_path, tables=[table], dense_feature_count=0)
    )
    write_serving_export(tmp_path / "model", tmp_path / "old")
    index = json.loads((tmp_path / "old/serving.json").read_text())
    del index["na_is_null"], index["data_format"], index["index_checksum"]
    index |= {"format": "shardembed-serving-1", "null_texts": ["NA"]}
    (tmp_path / "old/serving.json").write_text(json.dumps(index))
    write_serving_export(tmp_path / "model", tmp_path / "update", base_url=tmp_path / "old")
    served, request = ServingModel(tmp_path / "old"), {"country": ["NA", None]}
    assert len(served.predict(request).unique()) == 1
    served.apply_update(tmp_path / "update")
    assert len(served.predict(request).unique()) == 2
