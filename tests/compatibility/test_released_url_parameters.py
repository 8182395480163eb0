"""Run keys with credentials in a URL of `model.kwargs`, which release 0.5.0 hashed.

0.5.0 has trained days 0 to 2 in turn into `model`, and withdrawn the last. `first` has day 0.
"""

import tarfile
from pathlib import Path

import pytest

from shardembed.config.identity import describe_arithmetic
from shardembed.config.loader import load_job
from shardembed.config.redaction import redact_committed_job
from shardembed.data.listing import list_dataset
from shardembed.errors import InvalidJobError
from shardembed.export.lineage.run import ResumedCommit, resume_run
from shardembed.export.lineage.run_key import RunInputs
from shardembed.reference.trainer import run_reference
from tests.support.candidates import read_index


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
