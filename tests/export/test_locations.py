"""An absent output or warm start delays a publication, and never counts as having no rollback."""

import re
import shutil

import pytest

from shardembed.export.lineage.publication_decision import decide_publication
from shardembed.export.publishing.rollback import restore_previous_export
from shardembed.export_format.location import LOCATION_FILE_NAME, LocationUnavailableError
from shardembed.outages import get_exit_status
from tests.support.candidates import build_candidate, offer_result, read_index, train_unpublished
from tests.support.nights import JobSequence


def train_night(tmp_path, export_count=2, **warm_start):
    """The warm start is in `mount/model`, which has `export_count` exports."""
    nights = JobSequence(tmp_path, export={"max_log_loss_increase": "off"})
    nights.output_directory = tmp_path / "mount/model"
    for _ in range(export_count):
        nights.run_night(sample_count=256, warm_start=None)
    job_path = nights.write_job(sample_count=256, warm_start={"path": "mount/model"} | warm_start)
    return nights, train_unpublished(nights, job_path, "output")


def prepare_decision(tmp_path, *arguments, **warm_start):
    """Return the decision for an output other than the warm start, as a function."""
    train_night(tmp_path, *arguments, **warm_start)
    candidate = build_candidate(read_index(output := tmp_path / "output"))
    (output / "model.json").unlink()
    return lambda: decide_publication(candidate, str(output))


@pytest.mark.parametrize("name", ["mount", "mount/model"])
@pytest.mark.parametrize("has_mount_point", [False, True])
def test_absent_warm_start_delays_the_publication(tmp_path, name, has_mount_point):
    decide = prepare_decision(tmp_path)
    volume = (tmp_path / name).rename(tmp_path / "volume")
    if has_mount_point:
        (tmp_path / name).mkdir()
    with pytest.raises(LocationUnavailableError, match="check_rollback = false") as raised:
        decide()
    assert get_exit_status(raised.value) == 75
    volume.rename(tmp_path / name)
    assert decide().is_publishable
    restore_previous_export(tmp_path / "mount/model")
    assert decide().exit_status == 3


@pytest.mark.parametrize(("export_count", "check_rollback"), [(1, True), (2, False)])
def test_warm_start_may_be_deleted_if_no_rollback_counts(tmp_path, export_count, check_rollback):
    decide = prepare_decision(tmp_path, export_count, check_rollback=check_rollback)
    shutil.rmtree(tmp_path / "mount")
    assert decide().is_publishable


@pytest.mark.parametrize("export_count", [1, 2])
def test_nothing_is_exported_below_an_empty_mount_point(tmp_path, export_count):
    nights, index = train_night(tmp_path, export_count)
    (tmp_path / "mount").rename(tmp_path / "volume")
    (tmp_path / "mount").mkdir()
    with pytest.raises(LocationUnavailableError, match=f"has no {LOCATION_FILE_NAME}") as raised:
        offer_result(nights, index)
    assert not list((tmp_path / "mount").iterdir())
    nights.output_directory.mkdir()
    content = re.search(r"\{.*\}", str(raised.value))[0]
    (nights.output_directory / LOCATION_FILE_NAME).write_text(content)
    if export_count == 1:
        assert offer_result(nights, index).is_publishable
    else:
        with pytest.raises(LocationUnavailableError, match="check_rollback = false"):
            offer_result(nights, index)


def test_interrupted_write_of_the_location_file_is_repeated(tmp_path):
    nights = JobSequence(tmp_path)
    nights.output_directory.mkdir()
    (nights.output_directory / LOCATION_FILE_NAME).touch()
    assert nights.run_night(sample_count=256)["model_digest"] == nights.read_published_digest()
