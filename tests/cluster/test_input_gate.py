"""Input statistics in a cluster's commits, exports, gate and report."""

import signal

import numpy as np

from shardembed.config.loader import load_job
from shardembed.export.lineage.run import read_published_index
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.nights import ITEM_TABLE, JobSequence


def read_statistics(directory):
    return read_published_index(str(directory)).provenance.input_statistics


def test_resumed_job_is_withheld_and_stores_the_statistics_of_the_reference(harness):
    nights = JobSequence(
        harness.directory,
        data={"eval": None, "shuffle": True},
        commit={"interval_steps": 4},
        tables=[ITEM_TABLE | {"hash": True, "num_embeddings": 4}],
    )
    digest = nights.run_night()["model_digest"]
    harness.job_path = nights.write_job({"item": lambda items: np.char.mod("ITEM-%d", items)})
    harness.faults.add_rule("fault", "worker.gradients", "kill", step=30)
    harness.add_step_barrier(2)
    harness.add_step_delay()
    command = harness.start_train(2)
    harness.wait_for_fault("barrier")
    command.process.send_signal(signal.SIGTERM)
    harness.faults.release("barrier")
    command.wait_for_exit(75)
    harness.faults.release("delay")

    command = harness.start_train(3)
    summary = command.get_summary(3)
    assert harness.faults.has_fired("fault")
    assert summary["input_statistics"]["sample_count"] == 6000
    expected = "IDs of feature 'item' fell from 100.0% to 0.0% (export.max_coverage_drop = 0.5)"
    assert expected in " ".join(command.stderr.split())
    assert nights.read_published_digest() == digest

    run_command("export", harness.state_directory, "--output", harness.directory / "forced")
    job = load_job(harness.job_path, ["export.max_coverage_drop=off"])
    run_reference(job, harness.directory / "expected")
    expected_statistics = read_statistics(harness.directory / "expected")
    assert read_statistics(harness.directory / "forced") == expected_statistics
    harness.start_train(1, "--set", 'export.unchecked_columns=["item"]').wait_for_exit(0)
    assert read_statistics(harness.output_directory) == expected_statistics

    run_command("report", harness.state_directory, "--output", harness.directory / "report.html")
    page = (harness.directory / "report.html").read_text()
    assert '<td class="text">item</td>\n<td>0</td><td>0</td><td>6,000</td>' in page
