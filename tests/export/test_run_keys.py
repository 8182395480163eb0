"""Which runs are the same work: retries under a deadline, corrections, stages and names."""

import pytest
from msgspec.structs import replace

from shardembed import load_model
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.export.lineage.run import end_run
from shardembed.export.publishing.attempts import create_owner
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export_format.index import InvalidExportError
from shardembed.reference.trainer import run_reference
from tests.support.candidates import (
    offer_result,
    publish_other_weights,
    read_index,
    train_unpublished,
)
from tests.support.jobs import allow_repeats
from tests.support.nights import MODEL_SOURCE, JobSequence
from tests.support.resumable_job import ResumableJob

SOURCE = MODEL_SOURCE.replace(
    "self.label_names = spec.label_names",
    """self.label_names = spec.label_names
        with open(__file__ + ".txt") as file:
            bias, self.scale = map(float, file.read().split())
        nn.init.constant_(self.layers[0].bias, bias)""",
).replace("dense], 1)", "self.scale * dense], 1)")
DEADLINE = {
    "deadline": "2999-01-01T00:00:00",
    "stop_at_deadline": True,
    "deadline_reserve_seconds": 5,
}
FACTORY = {"factory": "nightly_model:Model"}
WARM_STARTS = [None, {"path": "model"}]


def create_nights(directory, **sections):
    nights = JobSequence(directory, export={"max_log_loss_increase": "off"}, **sections)
    (directory / "nightly_model.py").write_text(SOURCE)
    (directory / "nightly_model.py.txt").write_text("0 1")
    nights.run_night(sample_count=256)
    return nights


@pytest.fixture
def nights(tmp_path):
    return create_nights(tmp_path)


def check_refused(nights, job_path, *overrides, match="was rolled back"):
    history = describe_history(nights.output_directory)
    job = load_job(job_path, overrides)
    with pytest.raises(InvalidJobError, match=f'{match}.*run_name = "'):
        run_reference(job, nights.output_directory, lambda _: pytest.fail("a step was trained"))
    assert describe_history(nights.output_directory) == history


@pytest.mark.parametrize("first_reason", ["deadline", "completed"])
@pytest.mark.parametrize("is_index_deleted", [False, True])
def test_rollback_holds_for_an_attempt_that_ends_at_another_step(
    nights, first_reason, is_index_deleted
):
    job_path = nights.write_job(sample_count=256, training=DEADLINE)
    running = train_unpublished(nights, job_path, "running")
    publish_other_weights(nights, train_unpublished(nights, job_path, "first"), first_reason)
    restored_id = restore_previous_export(nights.output_directory)["export_id"]
    if is_index_deleted:
        (nights.output_directory / "model.json").unlink()
        restore_previous_export(nights.output_directory, restored_id)
    check_refused(nights, job_path)
    check_refused(nights, job_path, "training.deadline=2999-01-02T00:00:00")
    for stop_reason in ("deadline", "completed"):
        decision = offer_result(nights, running, stop_reason=stop_reason)
        assert decision.exit_status == 3 and "rolled back" in decision.message


@pytest.mark.parametrize("has_same_files", [False, True])
@pytest.mark.parametrize("is_descendant", [False, True])
def test_retry_of_a_stopped_run_replaces_no_later_model(nights, has_same_files, is_descendant):
    job_path = nights.write_job(sample_count=256, warm_start=None, training=DEADLINE)
    publish_other_weights(nights, train_unpublished(nights, job_path, "first"), "deadline")
    later_path = job_path if has_same_files else nights.write_job(sample_count=256, warm_start=None)
    overrides = ("warm_start.path=model", *allow_repeats()) if is_descendant else ("seed=2",)
    expected = nights.run_job(later_path, *overrides)["model_digest"]
    if is_descendant:
        assert nights.run_job(job_path)["model_digest"] == expected
    else:
        check_refused(nights, job_path, match="a later one has replaced it")
    assert nights.read_published_digest() == expected
    assert not offer_result(nights, train_unpublished(nights, job_path, "retry")).is_publishable


def test_corrected_dense_tensors_setting_is_other_work(nights):
    job_path = nights.write_job(sample_count=256)
    nights.run_job(job_path, "warm_start.dense_tensors=initialize")
    restore_previous_export(nights.output_directory)
    assert nights.run_job(job_path)["model_digest"] == nights.read_published_digest()


def test_rollback_holds_for_other_initial_values_that_the_warm_start_replaces(tmp_path):
    nights = create_nights(tmp_path, model=FACTORY, training=DEADLINE)
    job_path = nights.write_job(sample_count=256)
    publish_other_weights(nights, train_unpublished(nights, job_path, "first"), "deadline")
    restore_previous_export(nights.output_directory)
    (tmp_path / "nightly_model.py.txt").write_text("0.5 1")
    check_refused(nights, job_path)


def test_withdrawn_model_is_not_published_under_another_key(nights):
    expected, job_path = nights.read_published_digest(), nights.write_job(sample_count=256)
    nights.run_job(job_path)
    restore_previous_export(nights.output_directory)
    with pytest.raises(QualityGateError, match="it was rolled back"):
        nights.run_job(job_path, "training.max_steps=1000")
    assert nights.read_published_digest() == expected


@pytest.mark.parametrize("values", ["0 2", "0.5 1"], ids=["constant", "initial values"])
def test_values_that_a_factory_reads_are_part_of_the_key(tmp_path, values):
    nights = create_nights(tmp_path, model=FACTORY)
    first_digest = nights.read_published_digest()
    (tmp_path / "nightly_model.py.txt").write_text(values)
    digest = nights.run_job(tmp_path / "night-0.toml")["model_digest"]
    assert first_digest != digest == nights.read_published_digest()


@pytest.mark.parametrize("warm_start", WARM_STARTS)
@pytest.mark.parametrize("factor", ["1", "(dense == 77)"], ids=["all inputs", "rare input"])
def test_corrected_code_is_published_after_a_rollback_under_a_new_name(
    tmp_path, warm_start, factor
):
    def write_offset(offset):
        statement = f"logits = logits if self.training else logits + {offset} * {factor}"
        source = SOURCE.replace("outputs = dict(", f"{statement}\n        outputs = dict(")
        (tmp_path / "nightly_model.py").write_text(source)

    nights = create_nights(tmp_path, model=FACTORY)
    job_path = nights.write_job(sample_count=256, warm_start=warm_start)
    write_offset("2.5")
    digest = nights.run_job(job_path)["model_digest"]
    wrong_code = read_index(nights.output_directory).dense_layout.code
    restore_previous_export(nights.output_directory)
    for offset in ("2.5", "(2 + 0.5)", "-2.5"):
        write_offset(offset)
        check_refused(nights, job_path)
    nights.run_job(job_path, "training.run_name=corrected")
    index = read_index(nights.output_directory)
    assert index.model_digest == digest and index.dense_layout.code != wrong_code
    write_offset("(2 + 0.5)")
    check_refused(nights, job_path)
    restore_previous_export(nights.output_directory)
    check_refused(nights, job_path, "training.run_name=corrected")


def run_stage(job_path, warm_start_name, output_name, *overrides):
    job = load_job(job_path, [f"warm_start.path={warm_start_name}", *overrides])
    return run_reference(job, job_path.parent / output_name)["model_digest"]


def test_second_stage_needs_a_declaration_that_its_retry_repeats(nights):
    job_path = nights.write_job(sample_count=256)
    first = run_stage(job_path, "model", "first")
    assert run_stage(job_path, "model", "retry") == first
    with pytest.raises(InvalidJobError, match=r"trained on twice.*allow_repeated_files = true"):
        run_stage(job_path, "first", "second")
    assert run_stage(job_path, "first", "second", *allow_repeats()) != first
    with pytest.raises(InvalidJobError, match="trained on twice"):
        run_stage(job_path, "second", "third", *allow_repeats())


@pytest.mark.parametrize("max_steps", [0, 2])
def test_fixed_job_follows_each_new_model_of_its_warm_start(nights, max_steps):
    job_path, digests = nights.write_job(sample_count=256, training={"max_steps": max_steps}), []
    for _ in range(3):
        digests += [run_stage(job_path, "model", "tuned") for _ in range(2)]
        assert read_index(nights.directory / "tuned").model_digest == digests[-1] == digests[-2]
        nights.run_night(sample_count=256)
    assert len(set(digests)) == 3


def test_run_name_stays_text_and_is_required_for_repeated_files(tmp_path):
    job_path = JobSequence(tmp_path).write_job(sample_count=1)
    for name in ("2027-01-09", "2027-01-09T00:00:00Z", "20270109", "1.10"):
        assert load_job(job_path, allow_repeats(name)).training.run_name == name
    with pytest.raises(InvalidJobError, match=r'requires training.run_name.*run_name = "'):
        load_job(job_path, ["data.allow_repeated_files=true"])


@pytest.mark.parametrize("is_index_deleted", [False, True])
def test_rollback_holds_for_a_name_with_other_files_and_settings(nights, is_index_deleted):
    training = {"run_name": "day 1"}
    running = train_unpublished(nights, nights.write_job(training=training), "running")
    nights.run_night(sample_count=256, training=training)
    restored_id = restore_previous_export(nights.output_directory)["export_id"]
    if is_index_deleted:
        (nights.output_directory / "model.json").unlink()
        restore_previous_export(nights.output_directory, restored_id)
    assert "it was rolled back" in offer_result(nights, running).message
    nights.run_night(sample_count=256, training={"run_name": "day 2"})  # It evicts that export.
    check_refused(nights, nights.write_job(sample_count=256, training=training), "seed=3")


def test_retry_with_late_rows_replaces_no_night_of_another_name(nights):
    def write_cold_job(name):
        return nights.write_job(sample_count=256, warm_start=None, training={"run_name": name})

    for name in "day 1", "day 1", "day 2":
        assert (
            nights.run_job(write_cold_job(name))["model_digest"] == nights.read_published_digest()
        )
    check_refused(nights, write_cold_job("day 1"), match="a later one has replaced it")


def test_retry_reports_how_its_own_night_ended(nights):
    job_path = nights.write_job(sample_count=256, training=DEADLINE)
    publish_other_weights(nights, train_unpublished(nights, job_path, "first"), "deadline")
    assert nights.run_night(sample_count=256)["stop_reason"] == "completed"
    assert nights.run_job(job_path)["stop_reason"] == "deadline"


def test_model_without_a_step_is_no_result_of_a_night(nights):
    index = train_unpublished(nights, nights.write_job(training=DEADLINE), "first")
    decision = offer_result(nights, index, stop_reason="deadline", committed_step=0)
    assert decision.exit_status == 3 and "before its first step" in decision.message


def test_published_run_is_evaluated_on_data_that_is_added(tmp_path):
    nights = JobSequence(tmp_path)
    job_path = nights.write_job(sample_count=256, data={"eval": None})
    digest = nights.run_job(job_path)["model_digest"]
    summary = nights.run_job(job_path, "data.eval=night-0-eval.parquet")
    assert (summary["model_digest"], summary["eval_sample_count"]) == (digest, 3000)
    history = describe_history(nights.output_directory)
    nights.run_job(job_path, "data.eval=night-0-eval.parquet")
    assert len(history) == 1 and describe_history(nights.output_directory) == history


@pytest.mark.parametrize(
    ("earlier_count", "keep_count"),
    [
        (1, 1),
        (2, 3),
        (0, 3),
    ],
)
def test_rollback_in_another_location_during_the_swap_withholds_the_model(
    nights, fault_handlers, earlier_count, keep_count
):
    def roll_back_warm_start(name, file_name="", **context):
        if name == "export.rename" and file_name.endswith("index.pending"):
            fault_handlers.clear()
            restore_previous_export(nights.output_directory)

    job_path = nights.write_job(sample_count=256, export={"keep_count": keep_count})
    output, digests = nights.directory / "tuned", []
    for _ in range(earlier_count):
        digests.insert(0, run_stage(job_path, "model", "tuned"))
        nights.run_night(sample_count=256)
    nights.run_night(sample_count=256)
    fault_handlers.append(roll_back_warm_start)
    with pytest.raises(QualityGateError, match="rolled back"):
        run_stage(job_path, "model", "tuned")
    if digests:
        assert [each["model_digest"] for each in describe_history(output)] == digests
        assert load_model(output).summary["model_digest"] == digests[0]
    else:
        assert not list(output.glob("*.safetensors"))
        for read_output in load_model, describe_history, restore_previous_export:
            with pytest.raises(InvalidExportError, match="has no published export"):
                read_output(output)
    digest = run_stage(job_path, "model", "tuned")
    assert read_index(output).model_digest == digest not in digests
    for earlier_digest in digests[: keep_count - 1]:
        assert restore_previous_export(output)["model_digest"] == earlier_digest


@pytest.mark.parametrize(
    ("keep_count", "is_interrupted", "expected_status", "is_undone"),
    [(3, True, 3, True), (1, True, 3, False), (3, False, 0, False)],
)
def test_resume_repeats_the_check_of_an_interrupted_publication(
    nights, keep_count, is_interrupted, expected_status, is_undone
):
    job_path = nights.write_job(sample_count=256, export={"keep_count": keep_count})
    output, earlier_digest = nights.directory / "tuned", run_stage(job_path, "model", "tuned")
    nights.run_night(sample_count=256)
    job = ResumableJob(settings := load_job(job_path), output)
    job.commit_steps()
    assert job.resume_job(settings, output) == 0
    index = read_index(output)
    if is_interrupted:  # A coordinator deletes this file after its check.
        (output / create_owner().get_file_name(index.export_id)).touch()
    restore_previous_export(nights.output_directory)
    assert job.resume_job(settings, output) == expected_status
    expected_digest = earlier_digest if is_undone else index.model_digest
    assert load_model(output).summary["model_digest"] == expected_digest
    if is_undone:
        assert [each["model_digest"] for each in describe_history(output)] == [earlier_digest]


def test_retry_that_gains_its_first_name_is_still_withdrawn(nights):
    job_path, name = nights.write_job(sample_count=256), "training.run_name=2030-01-02"
    nights.run_job(job_path)
    restore_previous_export(nights.output_directory)
    for overrides in [], [name]:
        with pytest.raises(InvalidJobError, match=r"rolled back.*allow_repeated_files = true"):
            nights.run_job(job_path, *overrides)
    summary = nights.run_job(job_path, name, "data.allow_repeated_files=true")
    assert summary["model_digest"] == nights.read_published_digest()


def test_next_night_does_not_replace_the_further_steps_of_its_warm_start(nights):
    job_path = nights.write_job(sample_count=256, training=DEADLINE)
    stopped = train_unpublished(nights, job_path, "stopped")
    publish_other_weights(nights, stopped, "deadline", step=1)
    next_night = train_unpublished(nights, nights.write_job(sample_count=256), "next")
    publish_other_weights(nights, stopped, "completed", step=2)
    decision = offer_result(nights, next_night)
    assert decision.exit_status == 3 and "published after this job had started" in decision.message


def test_named_retry_does_not_publish_its_withdrawn_intermediate_commit(nights):
    job_path = nights.write_job(sample_count=256, training=DEADLINE | {"run_name": "night"})
    index = train_unpublished(nights, job_path, "retry")
    digest = publish_other_weights(nights, index, "exported_commit", 2, end_reason=None)
    restore_previous_export(nights.output_directory)
    decision = offer_result(nights, index, model_digest=digest, stop_reason="deadline")
    assert decision.exit_status == 3 and "rolled back" in decision.message
    assert offer_result(nights, index).is_publishable  # With all of its steps.


def test_rollback_after_the_last_step_does_not_withhold_a_cold_start(nights):
    index = train_unpublished(nights, nights.write_job(sample_count=256, warm_start=None), "cold")
    nights.run_night(sample_count=256)
    provenance, url = replace(index.provenance, end_reason=None), str(nights.output_directory)
    index = replace(index, provenance=end_run(index.job, provenance, url, "completed"))
    restore_previous_export(nights.output_directory)
    assert offer_result(nights, index).is_publishable


@pytest.mark.parametrize(
    ("name", "override", "expected_status"),
    [
        ("first", "training.max_steps=1000", 3),
        (None, "training.max_steps=1000", 3),
        ("first", "training.run_name=second", 0),
    ],
)
def test_finished_cold_start_replaces_a_later_night_only_under_a_new_name(
    nights, name, override, expected_status
):
    job_path = nights.write_job(sample_count=256, warm_start=None, training={"run_name": name})
    job = ResumableJob(load_job(job_path), output := nights.output_directory)
    job.commit_steps()
    assert job.resume_job(load_job(job_path), output) == 0
    later_digest = nights.run_night(sample_count=256)["model_digest"]
    assert job.resume_job(load_job(job_path, [override]), output) == expected_status
    assert (nights.read_published_digest() == later_digest) == bool(expected_status)


@pytest.mark.parametrize("starts_first", [True, False])
def test_resumed_cold_start_replaces_no_successor_of_another_attempt(nights, starts_first):
    sections = {"warm_start": None, "training": DEADLINE | {"run_name": "first"}}
    settings = load_job(nights.write_job(**sections))
    if not starts_first:
        nights.run_night(sample_count=256, **sections)
    job = ResumableJob(settings, nights.output_directory)
    job.commit_steps(30)
    if starts_first:
        nights.run_night(sample_count=256, **sections)
    expected = nights.run_night(sample_count=256)["model_digest"]
    assert job.resume_job(settings, nights.output_directory) == 3
    assert nights.read_published_digest() == expected
    restore_previous_export(nights.output_directory)  # To the result of the other attempt.
    assert job.resume_job(settings, nights.output_directory) == 0


def test_named_cold_start_with_more_steps_replaces_a_later_night(nights):
    training, output = {"run_name": "first", "max_steps": 1}, nights.output_directory
    job_path = nights.write_job(sample_count=256, warm_start=None, training=training)
    job = ResumableJob(load_job(job_path), output)
    job.commit_steps(1)
    assert job.resume_job(load_job(job_path), output) == 0
    later_digest = nights.run_night(sample_count=256)["model_digest"]
    settings = load_job(job_path, ["training.max_steps=2"])
    job.add_steps(settings)
    assert job.resume_job(settings, output) == 0
    assert nights.read_published_digest() != later_digest


def test_first_name_does_not_publish_a_withdrawn_intermediate_commit(nights):
    job_path = nights.write_job(training=DEADLINE)
    job = ResumableJob(load_job(job_path), nights.output_directory)
    job.commit_steps(5)
    job.export_commit()
    restore_previous_export(nights.output_directory)
    named_job = load_job(job_path, ["training.run_name=night"])
    assert job.resume_job(named_job, nights.output_directory) == 3


def test_resume_replaces_no_model_of_another_output_if_its_warm_start_is_absent(nights):
    settings, output = load_job(nights.write_job(training=DEADLINE)), nights.directory / "other"
    job = ResumableJob(settings, nights.output_directory)
    job.commit_steps(30)
    expected = run_reference(load_job(nights.write_job(sample_count=256)), output)["model_digest"]
    nights.output_directory.rename(nights.directory / "unmounted")
    assert job.resume_job(settings, output) == 3
    assert read_index(output).model_digest == expected


@pytest.mark.parametrize("has_later_night", [False, True])
def test_resume_replaces_the_model_of_another_output_only_like_a_new_run(nights, has_later_night):
    settings, output = load_job(nights.write_job(training=DEADLINE)), nights.directory / "other"
    job = ResumableJob(settings, nights.directory / "mistyped")
    job.commit_steps(30)
    if has_later_night:
        nights.run_night()
    run_reference(load_job(nights.write_job(sample_count=256)), output)
    assert job.resume_job(settings, output) == (3 if has_later_night else 0)


@pytest.mark.parametrize(
    ("output_state", "expected_status"), [("empty", 0), ("moved", 0), ("occupied", 3)]
)
def test_resume_with_another_output_needs_no_warm_start(nights, output_state, expected_status):
    job_path, output = nights.write_job(training=DEADLINE), nights.directory / "other"
    settings = load_job(job_path, ["warm_start.check_rollback=false"])
    job = ResumableJob(settings, nights.directory / "first")
    job.commit_steps(30)
    if output_state == "moved":
        (nights.directory / "first").rename(output)
    elif output_state == "occupied":
        run_reference(load_job(nights.write_job(sample_count=256)), output)
    (nights.output_directory / "model.json").write_text("{")
    assert job.resume_job(settings, output) == expected_status
