"""Readers of input, exports and earlier jobs take no transient error for a fact about a file.

Each `prepare_*` function returns a `Reader`. Another error of the same call is the control.
"""

import errno
import os
from collections.abc import Callable
from types import SimpleNamespace
from typing import NamedTuple

import pyarrow as pa
import pytest
from msgspec.structs import replace

from shardembed import load_job
from shardembed.checkpoint.directory import CommitDirectory
from shardembed.config.identity import describe_arithmetic
from shardembed.data import table_overlap
from shardembed.data.dense_vectors import load_expanded_job
from shardembed.data.formats.parquet import ParquetSource
from shardembed.data.listing import get_patterns, list_dataset
from shardembed.data.warehouse import iceberg
from shardembed.data.warehouse.tables import pin_snapshots
from shardembed.errors import InvalidInputError, ShardembedError
from shardembed.export.lineage.publication_decision import describe_withdrawn_warm_start
from shardembed.export.publishing.history import add_run_keys, read_output_state
from shardembed.export.publishing.trained_files import load_inherited_files
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.inspection import has_model
from shardembed.launcher import job_ids
from shardembed.outages import iterate_causes
from tests.data.test_page_decoder import write_input
from tests.support.checkpoints import JOB_ID, CheckpointCluster
from tests.support.jobs import write_job_file
from tests.support.nights import JobSequence
from tests.support.samples import read_split
from tests.support.warehouse import create_rows, create_table


class Reader(NamedTuple):
    # Returns whether the reader has taken a file for absent, invalid or different.
    rejects_file: Callable[[], bool]
    failing_call: tuple[object, str]  # The arguments of `monkeypatch.setattr`.


def prepare_parquet_input(request, directory):
    job = write_input(directory, pa.table({"label": [0] * 10, "id": range(10)}))

    def rejects_file():
        try:
            read_split(job)
        except InvalidInputError:
            return True
        return False

    return Reader(rejects_file, (ParquetSource, "create_arrow_reader"))


def write_table_job(request, directory):
    rows, monkeypatch = create_rows(1, 0), request.getfixturevalue("monkeypatch")
    writer = create_table("iceberg", directory / "table", rows.schema, (), directory, monkeypatch)
    writer.append_rows(rows)
    table = {"name": "item", "num_embeddings": 97, "embedding_dim": 4}
    document = {"data": {"train": writer.source}, "tables": [table]}
    return writer, write_job_file(directory / "job.toml", document)


def prepare_earlier_snapshot(request, directory):
    writer, path = write_table_job(request, directory)
    job = load_expanded_job(path)
    (selection,) = table_overlap.list_selections(job, list_dataset(job, "train"))
    writer.append_rows(create_rows(2, 40))
    (source,) = get_patterns(load_expanded_job(path), "train")
    source = replace(source, filter="dt = '2027-01-02'")
    return Reader(
        lambda: not table_overlap.are_rows_newer(source, selection, bool),
        (iceberg, "FilePlanner"),
    )


def prepare_snapshot_of_commit(request, directory):
    job = load_job(write_table_job(request, directory)[1])
    pinned_job = pin_snapshots(job)
    commit = SimpleNamespace(manifest=SimpleNamespace(job=pinned_job))
    request.getfixturevalue("monkeypatch").setattr(job_ids, "has_run_ended", lambda *_: False)
    return Reader(
        lambda: job_ids.select_input_job(job, pinned_job, commit, None) is None,
        (iceberg, "load_metadata"),
    )


def prepare_manifest(request, directory):
    with CheckpointCluster(directory) as cluster:
        cluster.begin_generation([0])
        cluster.train()
    stores = [CommitDirectory(directory / "host-0" / "commits")]
    return Reader(
        lambda: JOB_ID not in job_ids.read_intact_commits(stores, [cluster.head]),
        (CommitDirectory, "read_ranges"),
    )


@pytest.fixture(scope="module")
def output(tmp_path_factory):
    """An output with two nights, of which the second began with the first."""
    nights = JobSequence(tmp_path_factory.mktemp("nights"))
    nights.run_night(sample_count=256)
    job_path = nights.write_job(sample_count=256)
    nights.run_job(job_path)
    directory = ExportDirectory(nights.output_directory)
    return SimpleNamespace(
        job=load_job(job_path), directory=directory, index=directory.read_index()
    )


def prepare_moved_warm_start(request, directory):
    output = request.getfixturevalue("output")
    job = output.job
    identity = SimpleNamespace(
        arithmetic=describe_arithmetic(job), listing=list_dataset(job, "train")
    )
    state = SimpleNamespace(identity=identity, warm_start_id=output.index.export_id)
    request.getfixturevalue("monkeypatch").setattr(job_ids, "decode_cluster_state", lambda _: state)
    manifest = SimpleNamespace(job=replace(job, warm_start=replace(job.warm_start, path="/moved")))
    return Reader(
        lambda: job_ids.find_difference(job, manifest) is not None, (ExportDirectory, "read_file")
    )


def prepare_published_model(request, directory):
    output = request.getfixturevalue("output")
    arguments = output.directory.url, output.index.summary["model_digest"]
    return Reader(lambda: not has_model(*arguments), (ExportDirectory, "read_file"))


def prepare_earlier_export(request, directory):
    output = request.getfixturevalue("output")
    state = read_output_state(output.directory)
    exports = tuple(replace(each, run_marker_names=()) for each in state.publication.exports)
    state = state._replace(publication=replace(state.publication, exports=exports))

    def rejects_file():
        publication = add_run_keys(output.directory, state, False)
        return not all(export.run_marker_names for export in publication.exports)

    return Reader(rejects_file, (ExportDirectory, "read_file"))


def prepare_lineage(request, directory):
    output = request.getfixturevalue("output")
    provenance = replace(output.index.provenance, has_all_inherited_files=False)
    return Reader(
        lambda: not load_inherited_files(output.job, provenance, True).has_all_inherited_files,
        (ExportDirectory, "read_file"),
    )


def prepare_rollback_check(request, directory):
    output = request.getfixturevalue("output")
    provenance = replace(output.index.provenance, has_oldest_warm_start=False)
    return Reader(
        lambda: describe_withdrawn_warm_start(output.directory.url, provenance) is not None,
        (ExportDirectory, "read_file"),
    )


@pytest.mark.parametrize(
    "prepare_reader",
    [
        prepare_parquet_input,
        prepare_earlier_snapshot,
        prepare_snapshot_of_commit,
        prepare_manifest,
        prepare_moved_warm_start,
        prepare_published_model,
        prepare_earlier_export,
        prepare_lineage,
        prepare_rollback_check,
    ],
)
def test_error_of_the_process_is_raised(request, tmp_path, prepare_reader):
    reader = prepare_reader(request, tmp_path)

    def read_with_error(error_number):
        def raise_error(*arguments, **options):
            raise OSError(error_number, os.strerror(error_number))

        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(*reader.failing_call, raise_error)
            return reader.rejects_file()

    for error_number in (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EINTR, errno.EAGAIN):
        with pytest.raises((OSError, ShardembedError)) as error:
            read_with_error(error_number)
        assert error_number in [getattr(e, "errno", None) for e in iterate_causes(error.value)]
    assert read_with_error(errno.EBADMSG)
    assert not reader.rejects_file()
