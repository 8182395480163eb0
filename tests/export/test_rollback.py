import json

import pytest

from shardembed.export.index import ExportError, InvalidExportError
from shardembed.export.inspection import verify_export
from shardembed.export.publication import get_export_id
from shardembed.export.rollback import restore_previous_export
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job


def write_exports(tmp_path, seeds):
    job = create_job(tmp_path)
    return [write_sharded_export(tmp_path / "model", job, seed).get_digest() for seed in seeds]


def test_rollback_swaps_the_last_two_exports(tmp_path):
    _, second, third = write_exports(tmp_path, [1, 2, 3])
    assert len({get_export_id(path.name) for path in tmp_path.glob("model/export-*")}) == 2
    for expected in (second, third):
        summary = json.loads(run_command("rollback", tmp_path / "model").stdout)
        assert summary["model_digest"] == expected
        assert verify_export(tmp_path / "model")["model_digest"] == expected


def test_repeated_export_keeps_the_model_before_it(tmp_path):
    expected, *_ = write_exports(tmp_path, [1, 2, 2, 2])
    restore_previous_export(tmp_path / "model")
    assert verify_export(tmp_path / "model")["model_digest"] == expected


def test_export_after_a_rollback_keeps_the_restored_model(tmp_path):
    expected, _ = write_exports(tmp_path, [1, 2])
    restore_previous_export(tmp_path / "model")
    write_sharded_export(tmp_path / "model", create_job(tmp_path / "next"), seed=3)
    restore_previous_export(tmp_path / "model")
    assert verify_export(tmp_path / "model")["model_digest"] == expected


def test_rollback_without_a_previous_export_is_refused(tmp_path):
    with pytest.raises(InvalidExportError, match="not a complete export"):
        restore_previous_export(tmp_path / "model")
    write_exports(tmp_path, [1])
    result = run_command("rollback", tmp_path / "model", expected_status=2)
    assert "no previous export" in result.stderr


def test_corrupt_previous_export_is_not_published(tmp_path):
    write_exports(tmp_path, [1])
    path = min(tmp_path.glob("model/*.weights.safetensors"))
    current = write_sharded_export(tmp_path / "model", create_job(tmp_path / "next"), seed=2)
    path.write_bytes(path.read_bytes()[:-4] + b"\x01\x02\x03\x04")
    with pytest.raises(InvalidExportError, match="is corrupt"):
        restore_previous_export(tmp_path / "model")
    assert verify_export(tmp_path / "model")["model_digest"] == current.get_digest()


def test_unreadable_index_is_not_treated_as_absent(tmp_path):
    write_exports(tmp_path, [1, 2])
    weight_paths = list(tmp_path.glob("model/*.safetensors"))
    (previous_path,) = tmp_path.glob("model/*.previous")
    previous_path.unlink()
    previous_path.mkdir()
    with pytest.raises(ExportError):
        write_sharded_export(tmp_path / "model", create_job(tmp_path / "next"), seed=2)
    assert all(path.exists() for path in weight_paths)
