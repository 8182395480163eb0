"""The rollback of a code change without steps that release 0.4.0 published."""

import pytest
from msgspec.structs import replace

from shardembed.export import lineage
from shardembed.export.index import encode_index
from shardembed.export.provenance import Ancestor, Provenance
from shardembed.export.rollback import restore_previous_export
from shardembed.export.verdict import judge_candidate
from tests.export.test_deadline_retries import SOURCE, convert_to_release, train_elsewhere
from tests.export.test_model_order import ZERO_STEPS, build_candidate, read_index
from tests.support.nights import Nights


def convert_provenance(provenance):
    """Return the fields that release 0.4.0 recorded."""
    ancestors = tuple(Ancestor(a.model_digest, a.training_hash) for a in provenance.ancestors)
    return Provenance(provenance.training_hash, None, provenance.start_time, ancestors)


def publish_scale(nights, scale):
    """Return whether a job without steps publishes the model with this constant."""
    (nights.directory / "nightly_model.py.txt").write_text(f"0 {scale}")
    export_id = read_index(nights.output_directory).export_id
    nights.run_job(nights.directory / "night-0.toml", "warm_start.path=model", *ZERO_STEPS)
    return read_index(nights.output_directory).export_id != export_id


def publish_as_release(nights, scale):
    assert publish_scale(nights, scale)
    index = convert_to_release(read_index(nights.output_directory))
    index = replace(index, provenance=convert_provenance(index.provenance), publication=None)
    (nights.output_directory / "model.json").write_bytes(encode_index(index))
    return index.export_id


@pytest.fixture
def nights(tmp_path):
    model, export = {"factory": "nightly_model:Model"}, {"max_log_loss_increase": "off"}
    nights = Nights(tmp_path, model=model, export=export | {"keep_count": 4})
    (tmp_path / "nightly_model.py").write_text(SOURCE)
    (tmp_path / "nightly_model.py.txt").write_text("0 1")
    nights.run_night(sample_count=256)
    return nights


def test_rollback_holds_for_a_retry_but_not_for_a_corrected_constant(nights):
    publish_as_release(nights, 2)
    restore_previous_export(nights.output_directory)
    assert [publish_scale(nights, scale) for scale in (2, 3, 2)] == [False, True, False]


def test_restored_code_change_is_no_longer_withdrawn(nights):
    export_id = publish_as_release(nights, 2)
    restore_previous_export(nights.output_directory)
    restore_previous_export(nights.output_directory, export_id)
    assert publish_scale(nights, 3) and publish_scale(nights, 2)


def judge_resumed_job(nights, index, warm_start_id):
    """Return the exit status of the job of `index`, if release 0.4.0 began it."""
    provenance = convert_provenance(index.provenance)
    if warm_start := lineage.find_warm_start(index.job, warm_start_id):
        provenance = lineage.recover_definition(provenance, warm_start)
    candidate = build_candidate(replace(index, provenance=provenance))
    return judge_candidate(candidate, str(nights.output_directory)).exit_status


@pytest.mark.parametrize("scales", [(2,), (2, 3)])
def test_descendant_is_withheld_after_the_rollback(nights, scales):
    export_ids = [publish_as_release(nights, scale) for scale in scales]
    index = train_elsewhere(nights, nights.write_job(sample_count=256), "descendant")
    assert judge_resumed_job(nights, index, export_ids[-1]) == 0
    restore_previous_export(nights.output_directory)
    assert judge_resumed_job(nights, index, export_ids[-1]) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.4.0 recorded no definition_hash")
def test_indirect_descendant_is_withheld_after_the_rollback(nights):
    publish_as_release(nights, 2)
    first = train_elsewhere(nights, nights.write_job(sample_count=256), "first")
    job_path = nights.write_job(sample_count=256, warm_start={"path": "first"})
    second = train_elsewhere(nights, job_path, "second")
    restore_previous_export(nights.output_directory)
    assert judge_resumed_job(nights, second, first.export_id) == 3
