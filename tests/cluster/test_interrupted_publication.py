"""A coordinator crashes after its swap of `model.json`, before its check of the warm start."""

from shardembed.export.lineage.run import read_published_index
from shardembed.export.publishing.rollback import restore_previous_export
from tests.support.nights import JobSequence


def test_resume_undoes_a_first_publication_that_followed_a_rollback(harness):
    nights = JobSequence(harness.directory, export={"max_log_loss_increase": "off"})
    for _ in range(2):
        nights.run_night(sample_count=256)
    harness.job_path = nights.write_job(sample_count=256)
    harness.output_directory = output = harness.directory / "tuned"
    for name, skip_count in ("publication", 0), ("undo", 1):
        options = {"skip_count": skip_count, "file_name": "*index.pending"}
        harness.faults.add_rule(name, "export.rename", "block", **options)
    command = harness.start_train(1)
    harness.wait_for_fault("publication")
    restore_previous_export(nights.output_directory)
    harness.faults.release("publication")
    harness.wait_for_fault("undo")
    command.kill()
    harness.faults.release("undo")
    assert read_published_index(str(output))
    assert "rolled back" in harness.start_train(1).wait_for_exit(3).stderr
    assert read_published_index(str(output)) is None and not list(output.glob("*.safetensors"))
