"""Single races and faults of a publication or a rollback. test_interleaving.py combines them."""

import contextlib
import errno
import os
import subprocess
import sys
import time

import numpy as np
import pytest

from shardembed.config.progress import TrainingProgress
from shardembed.errors import InvalidJobError
from shardembed.export.publishing import rollback
from shardembed.export.publishing.attempts import ATTEMPT_TIMEOUT_SECONDS, create_owner
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export.publishing.writer import check_output, publish_export, register_attempt
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportError, InvalidExportError
from shardembed.export_format.inspection import verify_export
from shardembed.outages import get_exit_status
from shardembed.telemetry.summary import Summary
from tests.support.exports import (
    draw_model_values,
    publish_parts,
    write_host_parts,
    write_sharded_export,
)
from tests.support.jobs import create_job


class Crash(BaseException):
    pass


@pytest.fixture
def job(tmp_path):
    return create_job(tmp_path)


@pytest.fixture
def output(tmp_path):
    return tmp_path / "model"


def write_exports(output, job, *seeds):
    return [write_sharded_export(output, job, seed).get_digest() for seed in seeds]


def list_states(output):
    return [(export["model_digest"], export["state"]) for export in describe_history(output)]


def publish_values(output, values, stop_reason="completed", **options):
    parts = write_host_parts(output, values, np.random.default_rng(0))
    summary = Summary(model_digest=values.get_digest(), stop_reason=stop_reason)
    model = (values.job, values.layouts, values.dense_layout, parts, summary, TrainingProgress())
    publish_export(str(output), *model, **options)


@pytest.mark.parametrize(
    ("case", "is_kept"),
    [
        ("other job", True),
        ("file with a future time", True),
        ("other machine", True),
        ("later generation", True),
        ("earlier generation", False),
        ("exited process", False),
        ("idle", False),
    ],
)
def test_only_abandoned_attempts_are_deleted(job, output, case, is_kept):
    with subprocess.Popen([sys.executable, "-c", ""]) as process:
        process.wait()
    owner = {
        "other machine": create_owner()._replace(process_namespace="0", process_id=process.pid),
        "later generation": create_owner("job", 3),
        "earlier generation": create_owner("job", 1),
        "exited process": create_owner()._replace(process_id=process.pid),
    }.get(case, create_owner())
    rng = np.random.default_rng(0)
    with register_attempt(str(output), "first", owner):
        write_host_parts(output, draw_model_values(job, rng), rng, attempt_id="first")
        paths = list(output.iterdir())
        for path in paths * (case == "idle"):
            os.utime(path, (time.time() - 2 * ATTEMPT_TIMEOUT_SECONDS,) * 2)
        if case == "file with a future time":
            (output / "notes.txt").touch()
            os.utime(output / "notes.txt", (time.time() + 2 * ATTEMPT_TIMEOUT_SECONDS,) * 2)
        with register_attempt(str(output), "second", create_owner("job", 2)):
            write_sharded_export(output, job)
        assert {path.exists() for path in paths} == {is_kept}


def test_attempt_whose_deletion_has_begun_cannot_publish(job, output, fault_handlers):
    (expected,) = write_exports(output, job, 1)
    values = draw_model_values(job, rng := np.random.default_rng(2))
    parts = write_host_parts(output, values, rng)

    def publish_before_the_first_deletion(name, **context):
        if name == "export.delete":
            fault_handlers.clear()
            with pytest.raises(ExportError, match="superseded"):
                publish_parts(output, values, parts)

    fault_handlers.append(publish_before_the_first_deletion)
    with register_attempt(str(output), "next"):
        assert not fault_handlers
    assert verify_export(output)["model_digest"] == expected


def test_rollback_does_not_replace_a_model_that_it_has_not_seen(job, output, monkeypatch):
    first, second = write_exports(output, job, 1, 2)
    digests = []
    monkeypatch.setattr(
        rollback, "verify_files", lambda *arguments: digests.extend(write_exports(output, job, 3))
    )
    with pytest.raises(InvalidExportError, match="Nothing was rolled back") as raised:
        restore_previous_export(output)
    assert get_exit_status(raised.value) == 2
    assert list_states(output) == [(*digests, "published"), (second, "kept"), (first, "kept")]


def test_rollback_that_may_have_published_is_never_resumable(job, tmp_path, fault_handlers):
    def fail(name, **context):
        reached_names.append(name)
        if len(reached_names) > fault_index:
            raise OSError(errno.EIO, "Input/output error")

    outcomes = set()
    for fault_index in range(14):
        output, reached_names = tmp_path / f"model-{fault_index}", []
        _, expected, bad = write_exports(output, job, 1, 2, 3)
        expected_id, status = describe_history(output)[1]["export_id"], 0
        fault_handlers.append(fail)
        try:
            restore_previous_export(output)
        except ExportError as error:
            status = get_exit_status(error)
            assert status == 75 or f"--to {expected_id}" in str(error)
        fault_handlers.clear()
        outcomes.add((status, verify_export(output)["model_digest"]))
    assert outcomes == {(75, bad), (1, bad), (1, expected), (0, expected)}


def test_damaged_index_is_refused_until_it_is_deleted(job, output):
    first, second, _ = write_exports(output, job, 1, 2, 3)
    os.truncate(output / "model.json", 100)
    paths = list(output.iterdir())
    with pytest.raises(InvalidJobError, match="Restore that file from a backup"):
        check_output(str(output))
    with pytest.raises(InvalidExportError, match="Restore that file from a backup"):
        restore_previous_export(output)
    with pytest.raises(ExportError, match="not a valid export index"):
        write_exports(output, job, 4)
    assert all(path.exists() for path in paths)
    (output / "model.json").unlink()
    assert list_states(output) == [(second, "kept"), (first, "kept")]
    (latest,) = write_exports(output, job, 4)
    assert list_states(output) == [(latest, "published"), (second, "kept"), (first, "kept")]
    (output / "model.json").unlink()
    assert restore_previous_export(output)["model_digest"] == second
    assert verify_export(output)["model_digest"] == second


def test_index_that_is_truncated_by_its_replacement_is_read_again(job, output, monkeypatch):
    first, second = write_exports(output, job, 1, 2)
    read_file, is_truncated = ExportDirectory.read_file, iter([True, False, True])

    def read_with_old_size(directory, name):
        content = read_file(directory, name)
        return content[:-50] if next(is_truncated, False) else content

    monkeypatch.setattr(ExportDirectory, "read_file", read_with_old_size)
    assert ExportDirectory(output).read_index().model_digest == second
    (third,) = write_exports(output, job, 3)
    assert list_states(output) == [(third, "published"), (second, "kept"), (first, "kept")]


def test_reader_follows_a_publication_that_evicts_its_export(tmp_path, output, monkeypatch):
    job = create_job(tmp_path, export={"keep_count": 1})
    write_exports(output, job, 1)
    directory, digests = ExportDirectory(output), []

    def publish_before_listing():
        digests.extend([] if digests else write_exports(output, job, 2))
        return ExportDirectory(output).list_files()

    monkeypatch.setattr(directory, "list_files", publish_before_listing)
    assert [directory.read_complete_index().model_digest] == digests


def test_exported_commit_does_not_lower_the_keep_count(job, tmp_path, output):
    write_exports(output, create_job(tmp_path / "raised", export={"keep_count": 5}), *range(1, 6))
    for seed in (6, 7):
        publish_values(
            output, draw_model_values(job, np.random.default_rng(seed)), "exported_commit"
        )
        assert len(list_states(output)) == 5
    write_exports(output, job, 8)
    assert len(list_states(output)) == 3


def test_paused_publisher_does_not_undo_a_rollback(job, output, fault_handlers):
    (good,) = write_exports(output, job, 1)

    def roll_back_after_the_rename(name, **context):
        if ExportDirectory(output).read_index().model_digest != good:
            fault_handlers.clear()
            restore_previous_export(output)

    fault_handlers.append(roll_back_after_the_rename)
    (bad,) = write_exports(output, job, 2)
    assert list_states(output) == [(good, "published"), (bad, "withdrawn")]
    assert list(output.glob("*.rolled-back"))


def test_export_whose_eviction_was_interrupted_is_not_listed(tmp_path, output, fault_handlers):
    job = create_job(tmp_path, export={"keep_count": 2})
    evicted, kept = write_exports(output, job, 1, 2)

    def crash_after_the_tombstone(name, **context):
        if list(output.glob("*.tombstone")):
            raise Crash

    fault_handlers.append(crash_after_the_tombstone)
    with pytest.raises(Crash):
        write_exports(output, job, 3)
    fault_handlers.clear()
    states = list_states(output)
    assert states[1:] == [(kept, "kept")]
    with pytest.raises(InvalidExportError, match="has no export"):
        restore_previous_export(output, evicted)
    assert list_states(output) == states


@pytest.mark.parametrize("pattern", ["*-dense.safetensors", "*.state.safetensors"])
@pytest.mark.parametrize("is_missing", [False, True])
def test_rollback_verifies_every_file(job, output, pattern, is_missing):
    write_exports(output, job, 1)
    path = min(output.glob(pattern))
    write_exports(output, job, 2)
    states = list_states(output)
    path.write_bytes(path.read_bytes()[:-4] + b"\x01\x02\x03\x04")
    if is_missing:
        path.unlink()
    with pytest.raises(InvalidExportError, match=path.name):
        restore_previous_export(output)
    assert list_states(output) == states


@pytest.mark.parametrize(
    "sections",
    [
        {"data": {"dense_transform": "signed_log1p"}},
        {"table_defaults": {"pooling": "mean"}},
        {"table_defaults": {"padding_idx": 0}},
        {"model": {"raw_outputs": []}},
    ],
)
def test_same_weights_with_other_settings_are_another_model(job, tmp_path, output, sections):
    (digest,) = write_exports(output, job, 1)
    export_id = describe_history(output)[0]["export_id"]
    assert write_exports(output, create_job(tmp_path / "next", **sections), 1) == [digest]
    assert restore_previous_export(output)["export_id"] == export_id


def test_restoring_one_of_two_models_with_equal_weights_leaves_the_other_withdrawn(
    job, tmp_path, output
):
    good, digest = write_exports(output, job, 1, 2)
    write_exports(output, create_job(tmp_path / "next", model={"raw_outputs": []}), 2)
    last, middle, _ = (export["export_id"] for export in describe_history(output))
    restore_previous_export(output, good)
    restore_previous_export(output, last)
    assert list_states(output) == [(digest, "published"), (digest, "withdrawn"), (good, "kept")]
    assert describe_history(output)[1]["export_id"] == middle


def test_each_deleted_file_counts_as_progress(tmp_path, output):
    job = create_job(tmp_path, export={"keep_count": 1})
    write_exports(output, job, 1)
    paths, remaining_counts = list(output.glob("*.safetensors")), []

    def count_remaining_files():
        remaining_counts.append(sum(path.exists() for path in paths))

    values = draw_model_values(job, np.random.default_rng(2))
    publish_values(output, values, on_progress=count_remaining_files)
    assert set(remaining_counts) >= set(range(len(paths)))


def test_outage_is_reported_without_further_requests(job, output, fault_handlers, monkeypatch):
    def fail(name, **context):
        if name == "export.write":
            monkeypatch.setattr(ExportDirectory, "list_files", lambda self: pytest.fail("listed"))
            raise OSError(errno.ETIMEDOUT, "Connection timed out")

    with contextlib.ExitStack() as stack:
        stack.enter_context(pytest.raises(ExportError, match="timed out"))
        stack.enter_context(register_attempt(str(output), "attempt"))
        fault_handlers.append(fail)
        write_exports(output, job, 1)
