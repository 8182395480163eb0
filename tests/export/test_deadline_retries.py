"""With `training.stop_at_deadline`, a rollback holds for a retry, but not for a corrected job."""

import pytest
from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.export.directory import ExportDirectory
from shardembed.export.rollback import restore_previous_export
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from shardembed.telemetry.summary import Summary
from tests.export.test_model_order import build_candidate, is_publishable
from tests.support.nights import MODEL_SOURCE, Nights

SOURCE = MODEL_SOURCE.replace(
    "self.label_names = spec.label_names",
    """self.label_names = spec.label_names
        with open(__file__ + ".txt") as file:
            bias, self.scale = map(float, file.read().split())
        nn.init.constant_(self.layers[0].bias, bias)""",
).replace("dense], 1)", "self.scale * dense], 1)")
INITIALIZE = "warm_start.dense_tensors=initialize"


@pytest.fixture
def nights(tmp_path):
    nights = Nights(
        tmp_path,
        model={"factory": "nightly_model:Model"},
        training={
            "deadline": "2999-01-01T00:00:00",
            "stop_at_deadline": True,
            "deadline_reserve_seconds": 5,
        },
        export={"max_log_loss_increase": "off"},
    )
    (tmp_path / "nightly_model.py").write_text(SOURCE)
    (tmp_path / "nightly_model.py.txt").write_text("0 1")
    nights.run_night(sample_count=256)
    return nights


def train_elsewhere(nights, job_path, name, *overrides):
    run_reference(load_job(job_path, overrides), nights.directory / name)
    return ExportDirectory(nights.directory / name).read_index()


def publish_result(nights, index, stop_reason):
    """Publish other weights as the result of the job of `index`."""
    trainer = ReferenceTrainer(index.job)
    trainer.dense_layout = index.dense_layout
    trainer.dense_values[0, 0] += 0.5
    summary = Summary(model_digest=trainer.get_digest(), stop_reason=stop_reason)
    trainer.export_model(str(nights.output_directory), summary, index.provenance)


def withdraw_result(nights, index, stop_reason):
    publish_result(nights, index, stop_reason)
    restore_previous_export(nights.output_directory)


def convert_to_release(index):
    """Release 0.4.0 recorded two probes, and no initial values."""
    code = index.dense_layout.code
    constants = replace(code.constants, probe_logits=code.constants.probe_logits[:2])
    return replace(
        index,
        dense_layout=replace(index.dense_layout, code=replace(code, constants=constants)),
        provenance=replace(index.provenance, initial_values_hash=None),
    )


@pytest.mark.parametrize("is_release", [False, True])
@pytest.mark.parametrize("first_reason", ["deadline", "completed"])
def test_only_two_complete_runs_differ_by_their_digests(nights, is_release, first_reason):
    job_path = nights.write_job(sample_count=256)
    first = train_elsewhere(nights, job_path, "first")
    withdraw_result(nights, convert_to_release(first) if is_release else first, first_reason)
    retry = train_elsewhere(nights, job_path, "retry")
    assert not is_publishable(build_candidate(retry, stop_reason="deadline"), nights)
    assert is_publishable(build_candidate(retry), nights) == (first_reason == "completed")


@pytest.mark.parametrize(
    ("sections", "overrides", "values", "is_corrected"),
    [
        pytest.param({}, [INITIALIZE], "0 1", True, id="dense_tensors"),
        pytest.param({}, [], "0 2", True, id="constant"),
        pytest.param({"warm_start": None}, [], "0.5 1", True, id="initial values"),
        pytest.param({}, [], "0.5 1", False, id="replaced initial values"),
    ],
)
def test_corrected_job_is_another_model(nights, sections, overrides, values, is_corrected):
    job_path = nights.write_job(sample_count=256, **sections)
    withdraw_result(nights, train_elsewhere(nights, job_path, "first", *overrides), "deadline")
    (nights.directory / "nightly_model.py.txt").write_text(values)
    second = build_candidate(train_elsewhere(nights, job_path, "second"), stop_reason="deadline")
    assert is_publishable(second, nights) == is_corrected


@pytest.mark.parametrize("stop_reason", ["deadline", "completed"])
@pytest.mark.parametrize("has_same_files", [False, True])
@pytest.mark.parametrize("is_descendant", [False, True])
def test_retry_of_a_stopped_job_is_ordered_like_its_first_run(
    nights, stop_reason, has_same_files, is_descendant
):
    job_path = nights.write_job(sample_count=256, warm_start=None)
    publish_result(nights, train_elsewhere(nights, job_path, "first"), "deadline")
    later_path = job_path if has_same_files else nights.write_job(sample_count=256, warm_start=None)
    later = nights.run_job(later_path, "warm_start.path=model" if is_descendant else "seed=2")
    assert nights.read_published_digest() == later["model_digest"]
    retry = build_candidate(train_elsewhere(nights, job_path, "retry"), stop_reason=stop_reason)
    assert is_publishable(retry, nights) == (has_same_files and not is_descendant)
