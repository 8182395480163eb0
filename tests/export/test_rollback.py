import json
import os
import random

import pytest

from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_export_id
from shardembed.export_format.index import ExportError, InvalidExportError, replace_publication
from shardembed.export_format.inspection import verify_export
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job


def write_exports(tmp_path, seeds, **settings):
    job = create_job(tmp_path, export=settings)
    return [write_sharded_export(tmp_path / "model", job, seed).get_digest() for seed in seeds]


def get_states(directory):
    return {export["model_digest"]: export["state"] for export in describe_history(directory)}


def count_stored_exports(directory):
    return len({get_export_id(path.name) for path in directory.glob("*.safetensors")})


def test_rollbacks_undo_two_bad_nights_and_return_only_on_request(tmp_path):
    _, good, first_bad, second_bad = write_exports(tmp_path, [1, 2, 3, 4])
    directory = tmp_path / "model"
    assert count_stored_exports(directory) == 3
    for expected in (first_bad, good):
        summary = json.loads(run_command("rollback", directory).stdout)
        assert summary["model_digest"] == expected
        assert verify_export(directory)["model_digest"] == expected
    assert "no previous export" in run_command("rollback", directory, expected_status=2).stderr
    exports = json.loads(run_command("rollback", directory, "--list").stdout)["exports"]
    states = {export["model_digest"]: export["state"] for export in exports}
    assert states == {good: "published", first_bad: "withdrawn", second_bad: "withdrawn"}
    run_command("rollback", directory, "--to", second_bad)
    assert verify_export(directory)["model_digest"] == second_bad
    run_command("rollback", directory)
    assert verify_export(directory)["model_digest"] == good


@pytest.mark.parametrize("seed", range(4))
def test_random_operations_agree_with_a_list_of_exports(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    rng, directory, keep_count = random.Random(seed), tmp_path / "model", seed + 1
    job = create_job(tmp_path, export={"keep_count": keep_count})
    history, withdrawn = [], set()  # `history` is in the order of publication.
    for night in range(30):
        kept = [digest for digest in history if digest not in withdrawn]
        if len(history) < 2 or rng.random() < 0.5:
            history = [*kept, write_sharded_export(directory, job, night).get_digest()]
            history, withdrawn = history[-keep_count:], set()
        elif len(kept) > 1 and rng.random() < 0.6:
            restore_previous_export(directory)
            withdrawn.add(kept[-1])
        else:
            restore_previous_export(directory, target := rng.choice(history))
            withdrawn = withdrawn - {target} | set(history[history.index(target) + 1 :])
        published = [digest for digest in history if digest not in withdrawn][-1]
        expected = {digest: "withdrawn" if digest in withdrawn else "kept" for digest in history}
        assert get_states(directory) == expected | {published: "published"}
        assert count_stored_exports(directory) == len(history)
        assert verify_export(directory)["model_digest"] == published


def test_rollback_of_new_code_keeps_the_same_weights_available(tmp_path):
    _, digest = write_exports(tmp_path, [1, 2])
    job = create_job(tmp_path / "next", model={"raw_outputs": []})
    assert write_sharded_export(tmp_path / "model", job, 2).get_digest() == digest
    restore_previous_export(tmp_path / "model")
    write_exports(tmp_path, [3])
    restore_previous_export(tmp_path / "model")
    index = ExportDirectory(tmp_path / "model").read_index()
    assert (index.model_digest, index.job.model.raw_outputs) == (digest, None)


def test_export_that_release_0_3_withdrew_is_skipped(tmp_path):
    """That release made the withdrawn export the previous one of the restored export."""
    good, bad = write_exports(tmp_path, [1, 2])
    directory = tmp_path / "model"
    bad_index = (directory / "model.json").read_bytes()
    restore_previous_export(directory)
    next(directory.glob("*.withdrawn")).unlink()
    index_path = directory / "model.json"
    index_path.write_bytes(replace_publication(index_path.read_bytes(), None))
    good_id = ExportDirectory(directory).read_index().export_id
    (directory / f"export-{good_id}-index.previous").write_bytes(bad_index)
    assert get_states(directory) == {good: "published", bad: "withdrawn"}
    (latest,) = write_exports(tmp_path, [3])
    assert get_states(directory) == {latest: "published", good: "kept"}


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
