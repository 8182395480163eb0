"""Run keys with credentials in a URL of `model.kwargs`, which release 0.5.0 hashed.

0.5.0 has trained days 0 to 2 in turn into `model`, and withdrawn the last. `first` has day 0.
In `url-state`, 2eb9aaf6 has trained day 0 with `train` and the name `day-0`, and then day 1.
"""

import contextlib
import tarfile
from pathlib import Path

import pytest

from shardembed.checkpoint.reader import open_commit
from shardembed.config.identity import describe_arithmetic
from shardembed.config.loader import load_job
from shardembed.config.redaction import redact_committed_job
from shardembed.data.listing import list_dataset
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.export.lineage.run import ResumedCommit, resume_run
from shardembed.export.lineage.run_key import RunInputs
from shardembed.export_format.provenance import decode_provenance
from shardembed.reference.trainer import run_reference
from tests.support.candidates import read_index
from tests.support.clusters import JobHarness


@pytest.fixture
def directory(tmp_path):
    with tarfile.open(Path(__file__).with_name("url-nights-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


def load_night(directory, day, *overrides):
    warm_start = ["warm_start.path=model"] if day else []
    overrides = [f"data.train=day_{day}.parquet", *warm_start, *overrides]
    return load_job(directory / "job.toml", overrides)


def run_retry(directory, day, *overrides):
    job = load_night(directory, day, *overrides)
    return run_reference(job, directory / "model", lambda _: pytest.fail("a step was trained"))


def format_url_override(token, key="items"):
    return f'model.kwargs.url="https://example.invalid/vocabulary?token={token}&key={key}"'


def test_nights_of_release_0_5_are_recognized(directory):
    index = read_index(directory / "model")
    for day in (0, 1):
        assert run_retry(directory, day)["model_digest"] == index.model_digest
    for overrides in ([], ["training.run_name=first"]):
        with pytest.raises(InvalidJobError, match="was rolled back"):
            run_retry(directory, 2, *overrides)
    assert read_index(directory / "model") == index


def test_retry_may_rotate_a_credential_but_not_another_parameter(directory):
    summary = run_reference(load_night(directory, 3), directory / "model")
    retry = run_retry(directory, 3, format_url_override("rotated"))
    assert retry["model_digest"] == summary["model_digest"]
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_retry(directory, 3, format_url_override("abc", key="users"))


@pytest.mark.parametrize(("output_name", "token"), [("first", "abc"), ("new", "rotated")])
def test_resumed_agent_keeps_the_run_key(directory, output_name, token):
    run_reference(load_night(directory, 0), directory / "new")
    index = read_index(directory / output_name)
    job = load_night(directory, 0, format_url_override(token))
    listing = list_dataset(job, "train", hashes_content=True)
    arithmetic = describe_arithmetic(redact_committed_job(job))  # As in `build_identity`.
    inputs = RunInputs(job, arithmetic, index.dense_layout, listing, listing, 2, None)
    commit = ResumedCommit(index.provenance, None, 0, "completed", is_copy=False)
    assert resume_run(inputs, commit).run_key == index.provenance.run_key


@pytest.mark.parametrize("is_continued", [True, False])
def test_retry_with_a_rotated_credential_replaces_no_later_night(directory, is_continued):
    output = directory / ("model" if is_continued else "first")
    if not is_continued:
        run_reference(load_job(directory / "job.toml", ["data.train=day_3.parquet"]), output)
    index, job = read_index(output), load_night(directory, 0, format_url_override("rotated"))
    with contextlib.nullcontext() if is_continued else pytest.raises(QualityGateError):
        run_reference(job, output)
    assert read_index(output) == index


def test_retry_with_a_rotated_credential_publishes_no_withdrawn_night(directory):
    index, output = read_index(directory / "model"), directory / "model"
    with pytest.raises(QualityGateError, match="rolled back"):
        run_reference(load_night(directory, 2, format_url_override("rotated")), output)
    assert read_index(output) == index


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_retry_with_a_rotated_credential_stays_withdrawn_after_a_later_night(directory):
    output = directory / "model"
    expected = run_reference(load_night(directory, 3), output)["model_digest"]
    with contextlib.suppress(InvalidJobError, QualityGateError):
        run_reference(load_night(directory, 2, format_url_override("rotated")), output)
    assert read_index(output).model_digest == expected


def test_resume_with_rotated_credentials_replaces_no_later_night(tmp_path):
    with tarfile.open(Path(__file__).with_name("url-state-0.5.0.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    index = read_index(tmp_path / "model")
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        for token in ("second", "third"):
            options = ("--set=training.run_name=day-0", "--set", format_url_override(token))
            # The changed setting requires a commit, whose job has no credentials.
            harness.start_train(1, *options, "--set=export.keep_count=5").wait_for_exit()
            assert read_index(harness.output_directory) == index
            with open_commit([str(harness.state_directory / "host-0")]) as commit:
                assert "token=REDACTED" in commit.manifest.job.model.kwargs["url"]
                provenance = decode_provenance(commit.manifest.cluster_state)
            assert provenance.run_key == index.provenance.ancestors[0].run_key
