"""An update applies only to its exact base, and only in a loader that can decode its requests."""

import json

import pytest
import torch

from shardembed.errors import InvalidInputError
from shardembed.export.serving import table_checksums
from shardembed.export.serving.index import CHECKSUM_KEY
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import run_reference
from tests.support.exports import write_sharded_export
from tests.support.jobs import DEFAULT_TABLES, create_job


def delete_table_checksums(directory):
    """Release 0.5.0 wrote none."""
    document = json.loads((path := directory / "serving.json").read_text())
    del document[CHECKSUM_KEY]
    for table in document["tables"]:
        del table["checksum"], table["base_checksum"]
    path.write_text(json.dumps(document))


@pytest.mark.parametrize(
    ("dtype", "has_checksums"),
    [("float32", True), ("int8", True), ("float32", False), ("int8", False)],
)
def test_update_is_refused_by_another_model_with_the_digest_of_its_base(
    tmp_path, monkeypatch, dtype, has_checksums
):
    monkeypatch.setattr(table_checksums, "FILE_VALUE_COUNT", 2**11)
    user, item, tag = DEFAULT_TABLES
    run_reference(
        create_job(tmp_path, tables=[user, item], model={"name": "deepfm"}), tmp_path / "old"
    )

    def train_model(name, source_name, scale, max_steps):
        job = create_job(
            tmp_path / f"{name}_job",
            tables=[user, item, tag | {"num_embeddings": 900, "initializer_scale": scale}],
            model={"name": "deepfm"},
            training={"max_steps": max_steps},
            warm_start={"path": str(tmp_path / source_name)},
            export={"max_log_loss_increase": "off"},
            data_seed=len(name),
        )
        run_reference(job, tmp_path / name)
        return write_serving_export(tmp_path / name, tmp_path / f"{name}_full", dtype).model_id

    assert train_model("first", "old", 0.5, 0) == train_model("corrected", "old", 0.01, 0)
    if not has_checksums:
        delete_table_checksums(tmp_path / "first_full")
        delete_table_checksums(tmp_path / "corrected_full")
    train_model("next", "corrected", 0.01, 2)
    train_model("latest", "next", 0.01, 2)
    write_serving_export(tmp_path / "latest", tmp_path / "chained", dtype, tmp_path / "next")
    for base_name in ("corrected", "corrected_full"):
        update = tmp_path / f"{base_name}_update"
        write_serving_export(tmp_path / "next", update, dtype, tmp_path / base_name)
        with pytest.raises(ValueError, match=r"table 'tag'.*other rows"):
            ServingModel(tmp_path / "first_full").apply_update(update)
        served = ServingModel(tmp_path / "corrected_full")
        served.apply_update(update)
        served.apply_update(tmp_path / "chained")
        expected = ServingModel(tmp_path / "latest_full").tables
        torch.testing.assert_close(served.tables, expected, rtol=0, atol=0)


def test_update_applies_to_a_base_without_table_checksums(tmp_path):
    job = create_job(tmp_path)
    for seed, name in enumerate(("first", "second")):
        write_sharded_export(tmp_path / name, job, seed)
        write_serving_export(tmp_path / name, tmp_path / f"{name}_full")
    delete_table_checksums(base := tmp_path / "first_full")
    write_serving_export(tmp_path / "second", tmp_path / "update", base_url=base)
    (served := ServingModel(base)).apply_update(tmp_path / "update")
    expected = ServingModel(tmp_path / "second_full").tables
    torch.testing.assert_close(served.tables, expected, rtol=0, atol=0)


def test_missing_file_of_the_base_is_invalid_input(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    write_serving_export(tmp_path / "model", base := tmp_path / "base")
    next(base.glob("table-*")).unlink()
    with pytest.raises(InvalidInputError, match="cannot read --base"):
        write_serving_export(tmp_path / "model", tmp_path / "update", base_url=base)


@pytest.mark.parametrize(
    ("table", "data"),
    [
        ({"feature_names": ["history.item"]}, {}),
        ({"features": {"item": {"weight_column": "history.weight"}}}, {}),
        ({}, {"dense_features": ["context.price"]}),
    ],
)
def test_field_of_a_struct_has_a_format_that_release_0_4_refuses(tmp_path, table, data):
    table |= {"name": "item", "num_embeddings": 9, "embedding_dim": 4}
    write_sharded_export(tmp_path / "model", create_job(tmp_path, tables=[table], data=data))
    index = write_serving_export(tmp_path / "model", tmp_path / "serving")
    assert index.format == "shardembed-serving-4"
