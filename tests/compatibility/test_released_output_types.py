"""Adding `model.raw_outputs`, as an upgrade requires, does not make a retry a new run.

The archive has three jobs whose output types release 0.4.1 inferred from `model.loss`. Its
`reference` command published two cold starts and one warm start in `model`, and its `rollback`
command withdrew the last. Never regenerate the archive.
"""

import tarfile
from pathlib import Path

import pytest

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.candidates import read_index


@pytest.mark.parametrize(
    ("job_name", "message"),
    [("night-0.toml", "a later one has replaced it"), ("night-2.toml", "was rolled back")],
)
def test_retry_that_declares_the_inferred_output_types_is_refused(tmp_path, job_name, message):
    with tarfile.open(Path(__file__).with_name("inferred-outputs-0.4.1.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    expected_index = read_index(tmp_path / "model")
    with pytest.raises(InvalidJobError, match=message):
        run_reference(load_job(tmp_path / job_name, ["model.raw_outputs=[]"]), tmp_path / "model")
    assert read_index(tmp_path / "model") == expected_index
