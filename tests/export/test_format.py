"""What an export contains, and how a corrupt one is refused."""

import io
import json
import os
import resource
import subprocess
import sys
import textwrap

import numpy as np
import pyarrow as pa
import pytest
import safetensors
import safetensors.numpy
import torch

from shardembed.data.decoding.decode import decode_table
from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.export.inference.model import load_model
from shardembed.export.publishing.writer import check_output
from shardembed.export_format.index import ExportError, InvalidExportError
from shardembed.export_format.inspection import describe_export, has_model, is_export, verify_export
from shardembed.reference.trainer import ReferenceTrainer
from shardembed.telemetry.summary import Summary
from tests.support.exports import (
    draw_model_values,
    publish_parts,
    write_host_parts,
    write_sharded_export,
)
from tests.support.jobs import create_job

pytestmark = pytest.mark.usefixtures("small_blocks")

MIXED_TABLES = [
    {"name": "scalar", "num_embeddings": 300, "embedding_dim": 1},
    {"name": "narrow", "num_embeddings": 2, "embedding_dim": 3},
    {"name": "uneven", "num_embeddings": 101, "embedding_dim": 70},
    {"name": "wide", "num_embeddings": 9, "embedding_dim": 1280},
]


def read_table_with_safetensors(directory, table_index):
    """The reader in docs/export-format.md."""
    index = json.loads((directory / "model.json").read_text())
    row_count, width = (index["tables"][table_index][key] for key in ("row_count", "width"))
    table = np.full((row_count, width), np.nan, np.float32)
    for part in index["parts"]:
        with safetensors.safe_open(directory / part["weight_file"]["name"], "numpy") as file:
            for entry in part["pieces"]:
                if entry["table_index"] == table_index:
                    positions = np.arange(entry["position_start"], entry["position_stop"])
                    rows = positions * pow(entry["row_multiplier"], -1, row_count) % row_count
                    columns = slice(entry["column_start"], entry["column_stop"])
                    table[rows, columns] = file.get_tensor(entry["weights"]["name"])
    return table


@pytest.mark.parametrize("seed", range(8))
def test_any_sharding_reads_back(tmp_path, seed):
    optimizer = ("sgd", "adagrad", "rowwise_adagrad", "adam")[seed % 4]
    job = create_job(tmp_path, tables=MIXED_TABLES, optimizer={"sparse": {"name": optimizer}})
    values = write_sharded_export(tmp_path / "model", job, seed)
    model = load_model(tmp_path / "model")
    for index, table in enumerate(job.tables):
        ids = np.random.default_rng(seed).permutation(table.num_embeddings)
        np.testing.assert_array_equal(model.read_rows(table.name, ids), values.weights[index][ids])
        plain = read_table_with_safetensors(tmp_path / "model", index)
        np.testing.assert_array_equal(plain, values.weights[index])
    assert verify_export(tmp_path / "model")["model_digest"] == values.get_digest()
    for path in (tmp_path / "model").glob("*.safetensors"):
        assert safetensors.numpy.load_file(path)


def test_dense_file_is_the_state_dict_of_the_module(tmp_path):
    values = write_sharded_export(tmp_path / "model", create_job(tmp_path))
    (path,) = (tmp_path / "model").glob("*-dense.safetensors")
    stored = safetensors.numpy.load_file(path)
    module = load_model(tmp_path / "model").dense_module
    assert isinstance(module, torch.nn.Module) and not module.training
    assert stored.keys() == module.state_dict().keys()
    for tensor in values.dense_layout.tensors:
        np.testing.assert_array_equal(stored[tensor.name], tensor.read(values.weights[-1]))
        np.testing.assert_array_equal(stored[tensor.name], module.state_dict()[tensor.name])


def test_description_has_no_credentials(tmp_path):
    job = create_job(tmp_path, data={"eval": "hdfs://key:secret@namenode/eval"})
    values = write_sharded_export(tmp_path / "model", job)
    assert "secret" not in (tmp_path / "model" / "model.json").read_text()
    description = describe_export(tmp_path / "model")
    assert (description["step"], description["model_digest"]) == (5, values.get_digest())
    assert [table["name"] for table in description["tables"]] == ["user", "item", "tag"]
    assert is_export(tmp_path / "model") and has_model(tmp_path / "model", values.get_digest())
    assert not has_model(tmp_path / "model", "0" * 16) and not has_model(tmp_path, "0" * 16)
    assert not is_export(tmp_path / "train") and not is_export(tmp_path / "job.toml")


@pytest.mark.parametrize("corruption", ["flip", "truncate", "delete"])
def test_corruption_to_any_file_is_named(tmp_path, corruption):
    directory, rng = tmp_path / "model", np.random.default_rng(0)
    write_sharded_export(directory, create_job(tmp_path))
    for path in sorted(directory.glob("*.safetensors")):
        content = path.read_bytes()
        for offset in (9, len(content) - 1, *rng.integers(len(content), size=3)):
            corrupt = bytearray(content)
            corrupt[offset] ^= 1
            path.write_bytes(corrupt if corruption == "flip" else content[:offset])
            if corruption == "delete":
                path.unlink()
            with pytest.raises(InvalidExportError, match=path.name):
                verify_export(directory)
            if ".weights." in path.name:
                with pytest.raises(InvalidExportError, match=path.name):
                    load_model(directory)
        path.write_bytes(content)


def test_model_loads_without_optimizer_state(tmp_path):
    values = write_sharded_export(tmp_path / "model", create_job(tmp_path))
    for path in (tmp_path / "model").glob("*.state.safetensors"):
        path.unlink()
    rows = load_model(tmp_path / "model").read_rows("tag", range(7))
    np.testing.assert_array_equal(rows, values.weights[2])


def test_changed_digit_in_the_index_never_gives_other_rows(tmp_path):
    values = write_sharded_export(tmp_path / "model", create_job(tmp_path), seed=1)
    path, rng = tmp_path / "model" / "model.json", np.random.default_rng(0)
    content = path.read_bytes()
    offsets = [offset for offset, byte in enumerate(content) if chr(byte).isdigit()]
    for offset in rng.choice(offsets, 300):
        digit = str((int(chr(content[offset])) + rng.integers(1, 10)) % 10).encode()
        path.write_bytes(content[:offset] + digit + content[offset + 1 :])
        try:
            model = load_model(tmp_path / "model")
        except ShardembedError:
            continue
        for table, weights in zip(values.job.tables, values.weights, strict=False):
            np.testing.assert_array_equal(model.read_rows(table.name, range(len(weights))), weights)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"version":2', '"version":3', "version 3"),
        ('"parts"', '"other"', "not a valid export index"),
        ('"name":"export-', '"name":"../export-', "not a valid export index"),
    ],
)
def test_invalid_index_is_refused(tmp_path, old, new, message):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    path = tmp_path / "model" / "model.json"
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InvalidExportError, match=message):
        load_model(tmp_path / "model")


def test_reformatted_index_is_accepted(tmp_path):
    values = write_sharded_export(tmp_path / "model", create_job(tmp_path))
    path = tmp_path / "model" / "model.json"
    path.write_text(json.dumps(json.loads(path.read_text()), indent=2, sort_keys=True))
    assert verify_export(tmp_path / "model")["model_digest"] == values.get_digest()


def test_incomplete_parts_are_not_published(tmp_path):
    rng, directory = np.random.default_rng(0), tmp_path / "model"
    values = draw_model_values(create_job(tmp_path), rng)
    parts = write_host_parts(directory, values, rng)
    for invalid_parts in (parts[1:], [*parts, parts[0]]):
        with pytest.raises(ExportError, match="exactly once"):
            publish_parts(directory, values, invalid_parts)
    (directory / parts[0].weight_file.name).unlink()
    with pytest.raises(ExportError, match="all hosts share"):
        publish_parts(directory, values, parts)
    with pytest.raises(InvalidExportError, match="not a complete export"):
        load_model(directory)


def test_unusable_output_is_refused(tmp_path):
    (tmp_path / "model.json").write_text('{"layers": []}')
    with pytest.raises(InvalidJobError, match="not writable"):
        check_output(str(tmp_path / "model.json" / "model"))
    with pytest.raises(InvalidJobError, match="not the index of an export"):
        check_output(str(tmp_path))
    assert [path.name for path in tmp_path.iterdir()] == ["model.json"]


def test_more_parts_than_file_descriptors(tmp_path):
    table = {"name": "item", "num_embeddings": 30_000, "embedding_dim": 32}
    job = create_job(tmp_path, tables=[table], optimizer={"sparse": {"name": "sgd"}})
    values = write_sharded_export(tmp_path / "model", job)
    assert describe_export(tmp_path / "model")["file_count"] > 400
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (400, limits[1]))
    try:
        rows = load_model(tmp_path / "model").read_rows("item", np.arange(30_000))
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    np.testing.assert_array_equal(rows, values.weights[0])


def test_table_larger_than_the_memory_limit(tmp_path):
    """RLIMIT_DATA limits anonymous memory, but not read-only mappings of files."""
    table = {"name": "item", "num_embeddings": 2**21 + 5, "embedding_dim": 128}  # 1 GiB
    create_job(tmp_path, tables=[table])
    script = """
        import resource
        import numpy as np, psutil, pyarrow.parquet
        from shardembed.config.loader import load_job
        from shardembed.export.inference.model import load_model
        from shardembed.reference.trainer import ReferenceTrainer
        from shardembed.data.decoding.decode import decode_table
        from shardembed.telemetry.summary import Summary

        job = load_job("job.toml")
        samples = pyarrow.parquet.read_table("eval", use_threads=False)
        trainer = ReferenceTrainer(job)
        trainer.run_step(decode_table(job, samples))
        expected = trainer.predict_logits(decode_table(job, samples))
        limit = psutil.Process().memory_info().data + 2**29
        resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))
        trainer.export_model("model", Summary(stop_reason="completed"))
        actual = load_model("model").predict_logits(decode_table(job, samples))
        np.testing.assert_array_equal(actual, expected)
    """
    subprocess.run([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path, check=True)
    last_row = load_model(tmp_path / "model", verify_checksums=False).read_rows("item", [2**21 + 4])
    index = json.loads((tmp_path / "model" / "model.json").read_text())
    part = index["parts"][-1]
    with safetensors.safe_open(tmp_path / "model" / part["weight_file"]["name"], "numpy") as file:
        stored = file.get_tensor(part["pieces"][0]["weights"]["name"])
    np.testing.assert_array_equal(stored[-1:], last_row)
    for path in (tmp_path / "model").iterdir():
        path.unlink()


class SparseFile(io.BufferedWriter):
    """Writes zeros as holes, so that a large export takes no disk space."""

    def write(self, content):
        if np.frombuffer(content, np.uint8).max(initial=0):
            return super().write(content)
        self.truncate(self.seek(len(content), os.SEEK_CUR))
        return len(content)


def test_last_row_of_a_table_with_more_than_2_to_the_31_values(tmp_path, monkeypatch):
    monkeypatch.undo()  # Restore the sizes of blocks and parts.
    monkeypatch.setattr(
        "shardembed.filesystems.file_operations.open",
        lambda path, mode: SparseFile(io.FileIO(path, mode)),
        raising=False,
    )
    monkeypatch.setattr("shardembed.export.publishing.writer.verify_part", lambda *arguments: ())
    row_count = 2**31 // 1280 + 2
    table = {"name": "item", "num_embeddings": row_count, "embedding_dim": 1280}
    job = create_job(
        tmp_path, tables=[table | {"initializer": "constant", "initializer_scale": 0.0}]
    )
    trainer = ReferenceTrainer(job)
    trainer.run_step(
        decode_table(
            job, pa.table({"item": [row_count - 1], "dense_0": [1], "dense_1": [1], "label": [1]})
        )
    )
    trainer.export_model(str(tmp_path / "model"), Summary(stop_reason="completed"))
    model = load_model(tmp_path / "model", verify_checksums=False)
    rows = model.read_rows("item", [row_count - 2, row_count - 1])
    assert not rows[0].any() and rows[1].any()
    np.testing.assert_array_equal(rows[1:], trainer.get_chunks()[0].weights)
