"""Nightly jobs with dynamic tables on a cluster: exports, warm starts and what operators see."""

import contextlib
import json
import shutil

import numpy as np

from shardembed import load_model
from shardembed.config.loader import load_job
from shardembed.export_format.inspection import verify_export
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness, wait_until
from tests.support.dynamic_tables import KEYS, create_keyed_job, draw_keyed_samples, list_tables
from tests.support.exports import run_command

ADMISSION = {"admission_threshold": 2, "ttl_steps": 9}
HELD_OUT = draw_keyed_samples(2, seed=9)


@contextlib.contextmanager
def open_night(directory, night, tables, **sections):
    with contextlib.closing(JobHarness(directory / str(night))) as harness:
        if night:
            sections["warm_start"] = {"path": str(directory / str(night - 1) / "model")}
        sections |= {"commit": {"interval_steps": 4}, "data": {"eval_fraction": 0.1}}
        sections["export"] = {"max_log_loss_increase": 10.0}  # The labels are random.
        samples = draw_keyed_samples(16, seed=night)
        create_keyed_job(harness.directory / "job", samples, tables, **sections)
        harness.job_path = harness.directory / "job" / "job.toml"
        yield harness


def check_export(harness, url):
    expected_url = harness.directory / "expected"
    digest = run_reference(load_job(harness.job_path), expected_url)["model_digest"]
    assert verify_export(url)["model_digest"] == digest
    model, expected = load_model(url), load_model(expected_url)
    assert np.array_equal(model.read_rows("item", KEYS), expected.read_rows("item", KEYS))
    assert np.array_equal(model.predict(HELD_OUT), expected.predict(HELD_OUT))


def test_warm_starts_with_other_capacities_and_hosts_equal_the_reference(tmp_path):
    for night, (host_count, capacity) in enumerate([(2, 601), (3, 601), (2, 1409), (3, 256)]):
        tables = list_tables(**ADMISSION)
        tables[-1] |= {"num_embeddings": capacity, "embedding_dim": 32}
        tables[-1]["weight_dtype"] = "block16" if night > 1 else "float32"
        plan = {"sharding": "row_wise", "relocation": night in (1, 2)}
        with open_night(tmp_path, night, tables, plan=plan) as harness:
            summary = harness.check_result(harness.start_train(host_count))
            for key in "eval_unseen_id_count", "warm_start_metrics":
                assert summary.get(key) == harness.reference[0].get(key), key
            check_export(harness, harness.output_directory)


def test_frozen_night_does_not_change_which_keys_expire(tmp_path):
    tables = list_tables(ttl_steps=9, num_embeddings=2560)
    frozen_tables = [*tables[:-1], tables[-1] | {"frozen": True}]
    for night, night_tables in enumerate([tables, frozen_tables]):
        with open_night(tmp_path, night, night_tables) as harness:
            run_reference(load_job(harness.job_path), harness.output_directory)
    with open_night(tmp_path, 2, tables) as harness:
        harness.check_result(harness.start_train(2))
    job = load_job(harness.job_path, [f"warm_start.path={tmp_path / '0' / 'model'}"])
    run_reference(job, tmp_path / "expected")
    model, expected = load_model(harness.output_directory), load_model(tmp_path / "expected")
    assert model.list_keys("item").tolist() == expected.list_keys("item").tolist()


def test_status_summary_and_report_show_a_table_that_is_too_small(tmp_path):
    with open_night(tmp_path, 0, list_tables()) as harness:

        def read_tables():
            result = run_command("status", "--state-dir", harness.state_directory, "--json")
            status = json.loads(result.stdout)
            return status["committed_step"] and status["dynamic_tables"]

        harness.add_step_barrier(10)
        command = harness.start_train(2)
        harness.wait_for_fault("barrier")
        assert wait_until(read_tables, "the status of a commit")["user"]["is_too_small"]
        harness.faults.release("barrier")
        summary = harness.check_result(command)
        tables = summary["dynamic_tables"]
        assert "Table 'user' is too small" in command.stderr and read_tables() == tables
        run_command("report", harness.state_directory, "--output", page := tmp_path / "page.html")
        assert f"<td>{tables['item']['admission_count']:,}</td>" in page.read_text()
        assert "user (too small)" in page.read_text()
        result = run_command("export", harness.state_directory, "--output", tmp_path / "exported")
        for key in "dynamic_tables", "input_statistics", "skipped_sample_count", "skipped_rows":
            assert json.loads(result.stdout)[key] == summary[key]
        check_export(harness, tmp_path / "exported")
        shutil.rmtree(harness.output_directory)
        assert harness.start_train(3).get_summary()["dynamic_tables"] == tables
