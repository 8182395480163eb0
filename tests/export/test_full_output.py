import contextlib
import errno
import os

import numpy as np
import pytest

from shardembed.config.progress import TrainingProgress
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export.publishing.writer import create_attempt_id, register_attempt, write_export
from shardembed.export_format.index import ExportError, OutputFullError
from shardembed.export_format.inspection import verify_export
from shardembed.export_format.rows import build_array_source, get_table_region
from shardembed.outages import get_exit_status
from shardembed.telemetry.summary import Summary
from tests.support.exports import draw_model_values, write_host_parts, write_sharded_export
from tests.support.jobs import create_job

TABLES = [{"name": "item", "num_embeddings": 4000, "embedding_dim": 32}]


def count_bytes(directory):
    return sum(path.stat().st_size for path in directory.iterdir())


def delete_failed_attempts(directory):
    with register_attempt(str(directory), create_attempt_id()):
        pass


def export_values(directory, values):
    sources = [
        build_array_source(get_table_region(index, layout), values.weights[index], state)
        for index, (layout, state) in enumerate(zip(values.layouts, values.states, strict=True))
    ]
    summary = Summary(model_digest=values.get_digest(), stop_reason="completed")
    layouts = (values.layouts, values.dense_layout)
    write_export(str(directory), values.job, *layouts, sources, summary, TrainingProgress())


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT])
def test_retry_needs_space_for_only_one_more_export(
    tmp_path, small_blocks, fault_handlers, error_number
):
    job, directory = create_job(tmp_path, tables=TABLES), tmp_path / "model"
    rng = np.random.default_rng(1)
    export_values(directory, draw_model_values(job, rng))
    export_bytes, values = count_bytes(directory), draw_model_values(job, rng)

    def check_capacity(name, **context):
        if name == "export.write" and count_bytes(directory) > capacity:
            raise OSError(error_number, os.strerror(error_number))

    capacity = 1.5 * export_bytes
    fault_handlers.append(check_capacity)
    with pytest.raises(OutputFullError) as failure:
        export_values(directory, values)
    assert get_exit_status(failure.value) == 75
    assert count_bytes(directory) == export_bytes
    capacity = 2.3 * export_bytes
    write_host_parts(directory, values, rng)  # As of hosts that were killed before publishing.
    export_values(directory, values)
    assert verify_export(directory)["model_digest"] == values.get_digest()


def test_deleting_failed_attempts_keeps_every_stored_export(tmp_path):
    job, directory = create_job(tmp_path), tmp_path / "model"
    for seed in range(3):
        values = write_sharded_export(directory, job, seed)
    restore_previous_export(directory)
    history, names = describe_history(directory), set(os.listdir(directory))
    write_host_parts(directory, values, np.random.default_rng(0))
    delete_failed_attempts(directory)
    assert (describe_history(directory), set(os.listdir(directory))) == (history, names)


@pytest.mark.parametrize("content", [b"{", None])
def test_nothing_is_deleted_before_an_export_replaces_a_damaged_index(tmp_path, content):
    job, directory = create_job(tmp_path), tmp_path / "model"
    for seed in range(2):
        write_sharded_export(directory, job, seed)
    (directory / "model.json").unlink()
    if content:
        (directory / "model.json").write_bytes(content)
    names = set(os.listdir(directory))
    with pytest.raises(ExportError) if content else contextlib.nullcontext():
        delete_failed_attempts(directory)
    assert set(os.listdir(directory)) == names
