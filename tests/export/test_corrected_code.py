"""Jobs that train withdrawn weights again with other scoring code."""

import pytest

from shardembed.export.rollback import restore_previous_export
from tests.export.test_model_order import read_index
from tests.support.nights import MODEL_SOURCE, Nights


@pytest.fixture
def nights(tmp_path):
    model, export = {"factory": "nightly_model:Model"}, {"max_log_loss_increase": "off"}
    nights = Nights(tmp_path, model=model, export=export)
    nights.run_night(sample_count=256)
    return nights


def publish_with_offset(nights, job_path, expression):
    """Add `expression` to the logits in evaluation mode, and return whether the job publishes."""
    statement = f"logits = logits if self.training else logits + ({expression})"
    source = MODEL_SOURCE.replace("outputs = dict(", f"{statement}\n        outputs = dict(")
    (nights.directory / "nightly_model.py").write_text(source)
    export_id = read_index(nights.output_directory).export_id
    nights.run_job(job_path)
    return read_index(nights.output_directory).export_id != export_id


@pytest.mark.parametrize("warm_start", [None, {"path": "model"}])
def test_edit_that_changes_no_real_score_stays_withdrawn(nights, warm_start):
    job_path = nights.write_job(sample_count=256, warm_start=warm_start)
    assert publish_with_offset(nights, job_path, "0")
    restore_previous_export(nights.output_directory)
    for expression in ("0", "1 - 1", "logits.clamp(-30, 30) - logits"):
        assert not publish_with_offset(nights, job_path, expression)


def test_wrong_code_stays_withdrawn_after_a_job_with_corrected_code(nights):
    job_path = nights.write_job(sample_count=256, warm_start=None)
    assert publish_with_offset(nights, job_path, "2.5")
    restore_previous_export(nights.output_directory)
    publish_with_offset(nights, job_path, "-2.5")
    assert not publish_with_offset(nights, job_path, "2 + 0.5")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A rollback marks the digest")
@pytest.mark.parametrize("warm_start", [None, {"path": "model"}])
def test_corrected_scoring_code_is_published_after_a_rollback(nights, warm_start):
    job_path = nights.write_job(sample_count=256, warm_start=warm_start)
    assert publish_with_offset(nights, job_path, "2.5")
    digest = nights.read_published_digest()
    restore_previous_export(nights.output_directory)
    for expression in ("2.5", "2 + 0.5"):
        assert not publish_with_offset(nights, job_path, expression)
    assert publish_with_offset(nights, job_path, "-2.5")
    assert nights.read_published_digest() == digest
    restore_previous_export(nights.output_directory)
    for expression in ("2.5", "-2.5"):
        assert not publish_with_offset(nights, job_path, expression)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A rollback marks the digest")
def test_correction_for_a_rare_input_is_published_after_a_rollback(nights):
    job_path = nights.write_job(sample_count=256, warm_start=None)
    publish_with_offset(nights, job_path, "2.5 * (dense == 77)")
    restore_previous_export(nights.output_directory)
    assert publish_with_offset(nights, job_path, "-2.5 * (dense == 77)")
