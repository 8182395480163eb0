"""The night after a rerun of a job that release 0.4.0 finished.

For `growing` and `disjoint`, the archive has the results of that release for
`reference job.toml --output model` on day 0, and then for
`train job.toml --hosts 1 --state-dir state --output model --set warm_start.path=model`.
The second job has days 0 and 1 in `growing`, and only day 1 in `disjoint`. Never regenerate it.
"""

import contextlib
import shutil
import tarfile
from pathlib import Path

import pytest

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.export_format.directory import ExportDirectory
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness
from tests.support.jobs import allow_repeats

WARM_START_SETTING = "warm_start.path=model"


def extract_job(directory, name):
    with tarfile.open(Path(__file__).with_name("windows-0.4.0.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory / name


def rerun_job(directory):
    with contextlib.closing(JobHarness(directory)) as harness:
        harness.job_path = directory / "job.toml"
        harness.start_train(1, "--set", WARM_START_SETTING).wait_for_exit()
    assert ExportDirectory(directory / "model").read_index().lineage_file


def run_with_added_file(directory, day, *settings):
    shutil.copy(directory.parent / f"days/{day}.parquet", directory / "train")
    overrides = [WARM_START_SETTING, f"data.train=train/[0-{day}].parquet", *settings]
    return run_reference(load_job(directory / "job.toml", overrides), directory / "model")


@pytest.mark.parametrize("has_warm_start", [True, False])
def test_growing_directory_continues_after_a_rerun_of_an_earlier_release(tmp_path, has_warm_start):
    directory = extract_job(tmp_path, "growing")
    if not has_warm_start:
        (index_path,) = directory.glob("model/*-index.previous")
        index_path.unlink()
    rerun_job(directory)
    for day in range(2, 5):
        assert run_with_added_file(directory, day, *allow_repeats(day))[
            "committed_samples"
        ] == 64 * (day + 1)


def test_late_file_is_refused_after_a_rerun_of_an_earlier_release(tmp_path):
    rerun_job(directory := extract_job(tmp_path, "disjoint"))
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_with_added_file(directory, 2)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_late_file_is_refused_without_the_window_of_an_earlier_release(tmp_path, is_resumed):
    """The warm start is the export of 0.4.0, or that of a resume without its own warm start."""
    directory = extract_job(tmp_path, "disjoint")
    if is_resumed:
        (index_path,) = directory.glob("model/*-index.previous")
        index_path.unlink()
        rerun_job(directory)
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_with_added_file(directory, 2)
