"""Retries and rollbacks of jobs and outputs that an earlier release began."""

import contextlib
import json
import shutil
import tarfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from shardembed import load_model
from shardembed.config.identity import describe_arithmetic
from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.errors import InvalidJobError
from shardembed.export.lineage.publication_decision import Candidate, decide_publication
from shardembed.export.lineage.run import ResumedCommit, resume_run
from shardembed.export.lineage.run_key import RunInputs
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.reference.trainer import run_reference
from shardembed.telemetry.summary import Summary
from tests.export.test_run_keys import DEADLINE
from tests.support.candidates import read_index
from tests.support.clusters import JobHarness
from tests.support.jobs import allow_repeats


def extract_release(version, directory):
    with tarfile.open(Path(__file__).with_name(f"release-{version}.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory / "job.toml"


def read_training_hash(directory):
    return ExportDirectory(directory).read_index().provenance.training_hash


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_resumed_job_has_the_training_hash_of_its_retry(tmp_path, version):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = extract_release(version, tmp_path)
        harness.start_train(2).wait_for_exit()
    run_reference(load_job(harness.job_path), tmp_path / "retry")
    assert read_training_hash(tmp_path / "model") == read_training_hash(tmp_path / "retry")
    if version == "0.4.0":
        assert read_training_hash(tmp_path / "final-model") == read_training_hash(
            tmp_path / "retry"
        )


def test_publication_keeps_the_history_and_the_rollback_of_release_0_4(tmp_path):
    job_path, output = extract_release("0.4.0", tmp_path), tmp_path / "nights"
    published, kept, _ = (export["model_digest"] for export in describe_history(output))
    (marker_path,) = output.glob("*.rolled-back")
    digest = run_reference(load_job(job_path, ["seed=5"]), output)["model_digest"]
    assert [each["model_digest"] for each in describe_history(output)] == [digest, published, kept]
    assert marker_path.name in ExportDirectory(output).read_index().publication.marker_names
    for expected in (published, kept):
        assert restore_previous_export(output)["model_digest"] == expected


@pytest.mark.parametrize("command", ["reference", "train"])
def test_warm_start_keeps_the_rows_of_hashed_ids(tmp_path, command):
    job_path, output = extract_release("0.4.0", tmp_path), tmp_path / "model"
    shutil.copytree(output, tmp_path / "base")
    # Release 0.4.0 hashed the text `-0.0`, and a new job reads it as the ID 0.
    for path in (tmp_path / "train").glob("*.parquet"):
        table = pq.read_table(path)
        users = pa.array(["-0.0"] * len(table))
        pq.write_table(table.set_column(table.column_names.index("user"), "user", users), path)
    overrides = ["warm_start.path=base", "training.max_steps=2", *allow_repeats()]
    if command == "train":
        with contextlib.closing(JobHarness(tmp_path)) as harness:
            harness.job_path = job_path
            shutil.rmtree(harness.state_directory)
            harness.start_train(2, *(f"--set={each}" for each in overrides)).wait_for_exit()
    else:
        run_reference(load_job(job_path, overrides), output)
    models = (load_model(tmp_path / "base"), load_model(output))
    old_rows, new_rows = (model.read_rows("user", ["-0.0", "0"]) for model in models)
    assert ExportDirectory(output).read_index().job.data.id_notations == "unrecorded"
    assert (old_rows != new_rows).any(axis=1).tolist() == [True, False]


def test_job_that_loads_no_hashed_table_has_the_current_id_rules(tmp_path):
    job_path, output = extract_release("0.4.0", tmp_path), tmp_path / "model"
    renamed = 'name = "visitor"\nfeature_names = ["user"]'
    job_path.write_text(job_path.read_text().replace('name = "user"', renamed))
    (export,) = describe_history(output)
    run_reference(load_job(job_path, ["warm_start.path=model", "training.max_steps=0"]), output)
    assert ExportDirectory(output).read_index().job.data.id_notations == "0.4.1"
    assert restore_previous_export(output) == export


def test_repeated_export_of_a_custom_model_of_release_0_4_adds_its_graph_once(tmp_path):
    extract_release("0.4.0", tmp_path)
    output = tmp_path / "custom-model"
    (export,) = describe_history(output)
    overrides = ["warm_start.path=custom-model", "training.max_steps=0"]
    for _ in range(2):
        run_reference(load_job(tmp_path / "custom.toml", overrides), output)
        assert [each["model_digest"] for each in describe_history(output)] == 2 * [
            export["model_digest"]
        ]
    assert ExportDirectory(output).read_index().graph_file


def test_short_job_needs_an_evaluation_to_replace_a_custom_model_without_a_graph(tmp_path):
    """Nothing else shows that the job has begun with the constants of that model."""
    extract_release("0.4.0", tmp_path)
    job = load_job(tmp_path / "custom.toml", ["warm_start.path=custom-model", *allow_repeats()])
    run_reference(job, tmp_path / "short")
    index = ExportDirectory(tmp_path / "short").read_index()
    summary = Summary(model_digest=index.model_digest, stop_reason="deadline", committed_step=1)
    candidate = Candidate(
        job, index.dense_layout, replace(index.provenance, output=None), summary, None, None, 1000
    )
    assert decide_publication(candidate, str(tmp_path / "custom-model")).exit_status == 3


def test_warm_start_of_a_commit_without_provenance_is_found_in_the_history(tmp_path):
    job = load_job(extract_release("0.3.0", tmp_path), ["warm_start.path=model", *allow_repeats()])
    index = ExportDirectory(tmp_path / "model").read_index()
    run_reference(job, tmp_path / "model")
    listing = list_dataset(job, "train")
    inputs = RunInputs(job, describe_arithmetic(job), index.dense_layout, listing, listing, 1, None)
    for export_id, expected in ((index.export_id, [index.model_digest]), ("0" * 16, [])):
        provenance = resume_run(inputs, ResumedCommit(None, export_id, 0, None, is_copy=False))
        assert [ancestor.model_digest for ancestor in provenance.ancestors] == expected


def test_retry_keeps_the_export_with_the_earlier_id_notations(tmp_path):
    job_path, output = extract_release("0.4.0", tmp_path), tmp_path / "model"
    (earlier,) = describe_history(output)
    samples = pq.read_table(tmp_path / "train")
    expected_scores = load_model(output).predict(samples)
    for _ in range(2):
        run_reference(load_job(job_path, ["training.max_steps=3"]), output)
    published, *kept = describe_history(output)
    assert published["model_digest"] == "6aafa090867e65d1"
    assert load_model(output).predict(samples) == pytest.approx(expected_scores)
    assert [each["export_id"] for each in kept] == [earlier["export_id"]]
    assert restore_previous_export(output)["export_id"] == earlier["export_id"]


@pytest.mark.parametrize(
    ("version", "key", "published_value"),
    [("0.4.0", "seed", 3), ("0.4.1", "training.max_steps", 2)],
)
def test_runs_of_an_earlier_release_are_recognized_before_training(
    tmp_path, version, key, published_value
):
    """The warm starts in `nights` differ in the setting `key`. It is 4 in the withdrawn one."""
    job_path, output = extract_release(version, tmp_path), tmp_path / "nights"

    def run_night(value, *overrides):
        settings = ["warm_start.path=nights", f"{key}={value}", *overrides]
        return run_reference(load_job(job_path, settings), output)["model_digest"]

    index = read_index(output)
    assert run_night(published_value) == index.model_digest and read_index(output) == index
    with pytest.raises(InvalidJobError, match=r"trained on twice.*allow_repeated_files = true"):
        run_night(5)
    rows = pq.read_table(tmp_path / "train")
    for day in range(2):
        half = rows.slice(day * len(rows) // 2, len(rows) // 2)
        pq.write_table(half, tmp_path / f"{day}.parquet")
    declarations = allow_repeats() if version == "0.4.0" else ()
    run_night(5, "data.train=0.parquet", *declarations)
    assert run_night(5, "data.train=1.parquet") == read_index(output).model_digest
    with pytest.raises(InvalidJobError, match="was rolled back"):
        run_night(4)
    if version == "0.4.1":
        with pytest.raises(InvalidJobError, match=r"has trained on .*part-00000"):
            run_night(6)


def test_earlier_rollback_requires_a_name_for_a_run_with_a_deadline(tmp_path):
    job_path, output = extract_release("0.4.1", tmp_path), tmp_path / "nights"
    overrides = [f"training.{key}={json.dumps(value)}" for key, value in DEADLINE.items()]
    with pytest.raises(InvalidJobError, match=r'rollback of an earlier release.*run_name = "'):
        run_reference(load_job(job_path, overrides), output)
    run_reference(load_job(job_path, [*overrides, "training.run_name=first"]), output)
    summary = run_reference(load_job(job_path, [*overrides, "seed=9"]), output)
    assert summary["model_digest"] == read_index(output).model_digest


def test_rollback_closes_an_output_to_earlier_releases(tmp_path):
    extract_release("0.4.1", tmp_path)
    assert read_index(tmp_path / "nights").version == 1
    restore_previous_export(tmp_path / "nights")
    assert read_index(tmp_path / "nights").version == 2


def test_names_of_release_0_5_identify_their_runs_on_other_files(tmp_path):
    job_path, output = extract_release("0.5.0", tmp_path), tmp_path / "nights"
    rows = pq.read_table(tmp_path / "train")
    for day in range(3):
        pq.write_table(rows.slice(16 * day, 16), tmp_path / f"{day}.parquet")

    def run_night(name, day, *overrides):
        overrides = [*allow_repeats(name), f"data.train={day}.parquet", *overrides]
        return run_reference(load_job(job_path, overrides), output)["model_digest"]

    for day in 0, 1:  # The first publication evicts the withdrawn export.
        with pytest.raises(InvalidJobError, match='"night-4" was rolled back'):
            run_night("night-4", 2, "warm_start.path=nights")
        assert run_night(f"cold-{day}", day) == read_index(output).model_digest
        with pytest.raises(InvalidJobError, match="a later one has replaced it"):
            run_night("night-2", 2)


@pytest.mark.parametrize("changes_code", [False, True])
def test_nights_of_release_0_4_with_a_sequence_are_recognized(tmp_path, changes_code):
    """0.4.1 has trained days 1 to 4 in turn, each from the one before, and withdrawn the last."""
    with tarfile.open(Path(__file__).with_name("sequence-nights-0.4.1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")

    def run_night(day):
        overrides = [f"data.train=day_{day}.parquet", "warm_start.path=model"]
        return run_reference(load_job(tmp_path / "job.toml", overrides), tmp_path / "model")

    if changes_code:
        path = tmp_path / "ranker.py"
        path.write_text(path.read_text().replace(".sum(1)", ".sum(dim=1)"))
    for _ in range(2):  # Before and after the first night of this release.
        index = read_index(tmp_path / "model")
        assert run_night(2)["model_digest"] == index.model_digest
        with pytest.raises(InvalidJobError, match="was rolled back"):
            run_night(4)
        assert read_index(tmp_path / "model") == index
        assert run_night(5)["model_digest"] == read_index(tmp_path / "model").model_digest
