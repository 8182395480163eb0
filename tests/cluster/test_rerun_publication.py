"""What the rerun of a job publishes, and publications during the start of a job."""

import signal

import pytest

from shardembed.checkpoint.reader import open_commit
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export_format.directory import ExportDirectory
from tests.support.nights import LOG_LOSS_GATE, JobSequence

PAST_DEADLINE = (
    "--set=training.deadline=2020-01-01T06:00:00+00:00",
    "--set=training.stop_at_deadline=true",
    "--set=training.deadline_reserve_seconds=5",
)


@pytest.fixture
def nights(harness):
    return JobSequence(harness.directory, commit={"interval_steps": 4})


def test_rerun_after_the_deadline_does_not_undo_a_rollback(harness, nights):
    expected = nights.run_night()["model_digest"]
    optimizer = {"sparse": {"lr": 0.001}, "dense": {"name": "adam", "lr": 0.001}}
    harness.job_path = nights.write_job(sample_count=30000, optimizer=optimizer)
    harness.add_step_barrier(2)
    harness.add_step_delay()
    command = harness.start_train(1)
    harness.wait_for_fault("barrier")
    command.process.send_signal(signal.SIGTERM)
    harness.faults.release("barrier")
    command.wait_for_exit(75)
    digest = harness.start_train(1, *PAST_DEADLINE).get_summary()["model_digest"]
    assert nights.read_published_digest() == digest
    restore_previous_export(harness.output_directory)
    rerun = harness.start_train(1, *PAST_DEADLINE)
    assert rerun.get_summary(3)["model_digest"] == digest and "rolled back" in rerun.stderr
    assert nights.read_published_digest() == expected


@pytest.mark.parametrize("is_first_run_published", [False, True])
def test_repeated_commit_of_a_finished_job_does_not_make_it_newer(
    harness, nights, is_first_run_published
):
    harness.job_path = nights.write_job(sample_count=1000)
    options = () if is_first_run_published else ("--output", harness.directory / "other")
    harness.start_train(1, *options).wait_for_exit()
    expected = nights.run_night(warm_start=None)["model_digest"]
    for _ in range(2):  # The first rerun commits the last step under another plan.
        assert "published after this job" in harness.start_train(2).wait_for_exit(3).stderr
        assert nights.read_published_digest() == expected


def test_publication_while_the_hosts_read_the_warm_start(harness, nights):
    nights.run_night()
    other_path, harness.job_path = nights.write_job(), nights.write_job()
    harness.faults.add_rule("restore", "cluster.phase", "block", phase="restoring")
    command = harness.start_train(2)
    harness.wait_for_fault("restore")
    warm_start_digest = nights.run_job(other_path)["model_digest"]
    harness.faults.release("restore")
    digest = command.get_summary()["model_digest"]
    index = ExportDirectory(harness.output_directory).read_index()
    assert (index.model_digest, index.provenance.ancestors[0].model_digest) == (
        digest,
        warm_start_digest,
    )


def test_slow_deletion_of_an_evicted_export_is_no_stall(harness, nights):
    nights.sections["export"] = {"keep_count": 1}
    nights.run_night()
    export_id = describe_history(harness.output_directory)[0]["export_id"]
    for index in range(50):  # The deletion of each takes 0.5 s.
        (harness.output_directory / f"export-{export_id}-{index}.weights.safetensors").touch()
    harness.faults.add_rule("slow", "export.delete", "delay", is_repeated=True)
    harness.job_path = nights.write_job()
    harness.start_train(1, "--progress-timeout", 20).wait_for_exit()
    assert len(harness.read_events("phase_started", phase="exporting")) == 1
    assert not list(harness.output_directory.glob(f"export-{export_id}-*"))


def test_rerun_with_corrected_raw_outputs_is_published_after_a_rollback(harness, nights):
    nights.sections |= {
        "model": {"loss": "nightly_model:compute_masked_loss", "raw_outputs": []},
        "data": {"label": ["label", "purchase"]},
        "export": LOG_LOSS_GATE,
    }
    nights.run_night(sample_count=256)
    harness.job_path = nights.write_job(sample_count=256, warm_start=None)
    harness.start_train(1, '--set=model.raw_outputs=["purchase"]').wait_for_exit()
    digest = ExportDirectory(harness.output_directory).read_index().model_digest
    restore_previous_export(harness.output_directory)
    harness.start_train(1, "--set=model.raw_outputs=[]").wait_for_exit()
    index = ExportDirectory(harness.output_directory).read_index()
    assert (index.model_digest, index.dense_layout.raw_labels) == (digest, ())


def test_export_of_a_finished_job_has_the_settings_of_its_last_run(harness, nights, tmp_path):
    nights.sections |= {
        "model": {"loss": "nightly_model:compute_masked_loss", "raw_outputs": []},
        "data": {"label": ["label", "purchase"]},
    }
    harness.job_path = nights.write_job(sample_count=256, warm_start=None)
    harness.start_train(1).wait_for_exit()
    options = []
    for option in ('model.raw_outputs=["purchase"]', "training.max_steps=1000"):
        options.append(f"--set={option}")
        harness.start_train(1, *options).wait_for_exit()
        with open_commit([str(harness.state_directory)]) as commit:
            max_steps = commit.manifest.job.training.max_steps
            assert commit.manifest.dense_layout.raw_labels == ("purchase",)
    assert max_steps == 1000
    output = tmp_path / "exported"
    harness.start_command("export", harness.state_directory, "--output", output).wait_for_exit()
    assert ExportDirectory(output).read_index().dense_layout.raw_labels == ("purchase",)


def test_resume_without_declared_output_types_is_refused(harness, nights):
    nights.sections |= {
        "model": {"loss": "nightly_model:compute_masked_loss"},
        "data": {"label": ["label", "purchase"]},
    }
    harness.job_path = nights.write_job(sample_count=256)
    harness.start_train(1, '--set=model.raw_outputs=["purchase"]').wait_for_exit()
    assert "requires model.raw_outputs" in harness.start_train(1).wait_for_exit(2).stderr
    index = ExportDirectory(harness.output_directory).read_index()
    assert index.dense_layout.raw_labels == ("purchase",)


def test_finished_agent_exports_again_with_corrected_raw_outputs(harness, nights, etcd):
    nights.sections |= {
        "model": {"loss": "nightly_model:compute_masked_loss", "raw_outputs": []},
        "data": {"label": ["label", "purchase"]},
    }
    harness.job_path = nights.write_job(sample_count=1000)
    for raw_labels in (("purchase",), ()):
        option = f"--set=model.raw_outputs={list(raw_labels)}"
        harness.start_agent("a", etcd, 1, option).wait_for_exit()
        index = ExportDirectory(harness.output_directory).read_index()
        assert index.dense_layout.raw_labels == raw_labels
