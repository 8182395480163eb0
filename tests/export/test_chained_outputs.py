"""Jobs with the same settings and files, each of which starts from the previous one's output."""

import pytest

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.nights import Nights


@pytest.fixture
def job_path(tmp_path):
    nights = Nights(tmp_path, export={"max_log_loss_increase": "off"})
    nights.run_night(sample_count=256)
    return nights.write_job(sample_count=256)


def run_stage(job_path, warm_start_name, output_name):
    job = load_job(job_path, [f"warm_start.path={warm_start_name}"])
    return run_reference(job, job_path.parent / output_name)["model_digest"]


def test_second_stage_may_repeat_the_settings_and_files(job_path):
    assert run_stage(job_path, "model", "first") != run_stage(job_path, "first", "second")


def test_retry_with_the_original_warm_start_has_the_same_result(job_path):
    assert run_stage(job_path, "model", "first") == run_stage(job_path, "model", "second")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="The retry has the inputs of a second stage"
)
def test_retry_from_its_own_result_into_a_new_output_is_refused(job_path):
    run_stage(job_path, "model", "first")
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_stage(job_path, "first", "second")
