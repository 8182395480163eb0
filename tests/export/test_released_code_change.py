"""The rollback of a code change without steps that release 0.4.0 published."""

import pytest
from msgspec.structs import replace

from shardembed.compatibility.migration import migrate_ancestors
from shardembed.export.publishing.rollback import restore_previous_export
from shardembed.export_format.index import encode_index
from shardembed.export_format.provenance import Ancestor, Provenance
from tests.export.test_run_keys import FACTORY, check_refused, create_nights
from tests.support.candidates import offer_result, read_index, train_unpublished
from tests.support.jobs import allow_repeats

ZERO_STEPS = ("warm_start.path=model", "training.max_steps=0")


@pytest.fixture
def nights(tmp_path):
    return create_nights(tmp_path, model=FACTORY)


def convert_provenance(provenance):
    """Return the fields that release 0.4.0 recorded."""
    ancestors = tuple(Ancestor(a.model_digest, a.training_hash) for a in provenance.ancestors)
    return Provenance(provenance.training_hash, None, provenance.start_time, ancestors)


def publish_scale(nights, scale, *overrides):
    """Return whether a job without steps publishes the model with this constant."""
    (nights.directory / "nightly_model.py.txt").write_text(f"0 {scale}")
    export_id = read_index(nights.output_directory).export_id
    nights.run_job(nights.directory / "night-0.toml", *ZERO_STEPS, *overrides)
    return read_index(nights.output_directory).export_id != export_id


def publish_as_release(nights, scale):
    assert publish_scale(nights, scale)
    index = read_index(nights.output_directory)
    provenance = convert_provenance(index.provenance)
    index = replace(index, version=1, provenance=provenance, publication=None, lineage_file=None)
    (nights.output_directory / "model.json").write_bytes(encode_index(index))
    return index.export_id


def test_rollback_holds_for_a_retry_but_not_for_a_named_correction(nights):
    publish_as_release(nights, 2)
    restore_previous_export(nights.output_directory)
    check_refused(nights, nights.directory / "night-0.toml", *ZERO_STEPS)
    assert publish_scale(nights, 3, "training.run_name=corrected")
    (nights.directory / "nightly_model.py.txt").write_text("0 2")
    check_refused(nights, nights.directory / "night-0.toml", *ZERO_STEPS)


def test_restored_code_change_is_no_longer_withdrawn(nights):
    export_id = publish_as_release(nights, 2)
    restore_previous_export(nights.output_directory)
    restore_previous_export(nights.output_directory, export_id)
    assert publish_scale(nights, 3) and publish_scale(nights, 2)


@pytest.mark.parametrize("scales", [(2,), (2, 3)])
@pytest.mark.parametrize("generation_count", [1, 2])
def test_descendant_is_withheld_after_the_rollback(nights, scales, generation_count):
    for scale in scales:
        publish_as_release(nights, scale)
    for warm_start, name in (("model", "child"), ("child", "grandchild"))[:generation_count]:
        job_path = nights.write_job(sample_count=256, warm_start={"path": warm_start})
        index = train_unpublished(nights, job_path, name, *allow_repeats(name))
    ancestors = migrate_ancestors(convert_provenance(index.provenance).ancestors)
    index = replace(index, provenance=replace(index.provenance, ancestors=ancestors))
    assert offer_result(nights, index).is_publishable
    restore_previous_export(nights.output_directory)
    decision = offer_result(nights, index)
    assert decision.exit_status == 3 and "rolled back" in decision.message
