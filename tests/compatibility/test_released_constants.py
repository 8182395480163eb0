"""A constant of an export or a commit without a graph is restored, or its change is refused.

The archive has the result of release 0.4.1 for `reference job.toml --output model`. Its model reads
caps from `settings.json`. `constants-state-0.4.1.tar.xz` has its result for
`train job.toml --hosts 1 --workers-per-host 1 --state-dir state`. `loss-constants-0.4.1.tar.xz`
has both for a job with a loss. Never regenerate an archive.
"""

import contextlib
import json
import re
import tarfile
from pathlib import Path

import pytest

import shardembed
from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.common.resume import check_recorded_constants
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.launcher.job_ids import select_same_model_code, start_worker_template
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness
from tests.support.cpus import list_resume_options

REQUEST, RELEASED_SCORES = {"item": [1], "price": [2e12]}, [0.69000405]


@pytest.fixture(autouse=True)
def extract_archive(tmp_path):
    for name in ("constants", "constants-state"):
        with tarfile.open(Path(__file__).with_name(f"{name}-0.4.1.tar.xz")) as archive:
            archive.extractall(tmp_path, filter="data")


def predict_after_change(directory, name, value=1e11):
    (directory / "settings.json").write_text(json.dumps({name: value}))
    return shardembed.load_model(directory / "model", code_directory=directory).predict(REQUEST)


@pytest.mark.parametrize("name", ["none", "number", "tensor", "unread_key", "unread_field"])
def test_small_attribute_is_restored_and_unread_value_is_ignored(tmp_path, name):
    assert predict_after_change(tmp_path, name) == pytest.approx(RELEASED_SCORES)


@pytest.mark.parametrize(
    ("name", "path"),
    [
        ("large_tensor", "large_caps"),
        ("field", "config"),
        ("variable", "released_ranking:LIMITS"),
        ("array_variable", "released_ranking:CAPS"),
        ("class_variable", "released_ranking:Model.class_caps"),
    ],
)
def test_other_changed_constant_is_refused(tmp_path, name, path):
    with pytest.raises(InvalidJobError, match=f"constant {path!r}"):
        predict_after_change(tmp_path, name)


def test_warm_start_without_steps_adds_a_graph(tmp_path):
    job = load_job(tmp_path / "job.toml", ["warm_start.path=model", "training.max_steps=0"])
    run_reference(job, tmp_path / "traced")
    (tmp_path / "released_ranking.py").unlink()
    scores = shardembed.load_model(tmp_path / "traced").predict(REQUEST)
    assert scores == pytest.approx(RELEASED_SCORES)


@pytest.fixture
def harness(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        yield harness


def resume_after_change(harness, *names):
    (harness.directory / "settings.json").write_text(json.dumps(dict.fromkeys(names, 1e11)))
    return harness.start_train(1, "--set", "training.epochs=2", *list_resume_options("0.4.1"))


@pytest.mark.parametrize(
    ("name", "path"),
    [("number", "cap"), ("tensor", "tensor_cap"), ("variable", "released_ranking:LIMITS")],
)
def test_resume_refuses_a_changed_constant(harness, name, path):
    command = resume_after_change(harness, name)
    command.wait_for_exit(2)
    assert f"constant {path!r} of the model differs" in command.stderr


def test_commit_without_a_recorded_execution_resumes_compiled(harness):
    options = ("--set=training.epochs=2", "--set=model.execution=compiled")
    options += list_resume_options("0.4.1")
    assert harness.start_train(1, *options).get_summary()["stop_reason"] == "completed"
    assert harness.read_events("training_started")[-1]["step"] > 0


def test_resume_ignores_unread_values_and_the_start_time(harness):
    command = resume_after_change(harness, "unread_key", "unread_field")
    assert command.get_summary()["committed_step"] == 2
    assert harness.read_events("training_started")[-1]["step"] == 1


@pytest.mark.parametrize(("name", "expected_count"), [("unread_key", 1), ("field", 0)])
def test_commit_with_another_constant_belongs_to_another_job(tmp_path, name, expected_count):
    (tmp_path / "settings.json").write_text(json.dumps({name: 1e11}))
    job = load_job(tmp_path / "job.toml")
    with open_commit([str(tmp_path / "state")]) as commit:
        assert len(select_same_model_code(job, [commit], ())) == expected_count


def change_loss_job(directory, settings, *overrides):
    with tarfile.open(Path(__file__).with_name("loss-constants-0.4.1.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    (directory / "settings.json").write_text(json.dumps(settings))
    return load_job(directory / "job.toml", ['model.raw_outputs=["label"]', *overrides])


def test_resume_names_changed_constants_of_the_loss_and_new_and_missing_ones(tmp_path):
    directory = tmp_path / "loss"
    settings = {"loss_variable": 1e11, "loss_field": 1e11, "missing": None, "new": -1e12}
    paths = ["cap", "floor", "released_loss:LIMITS", "released_loss:compute_loss.cap"]
    remedy = f"ignored_constants = {json.dumps(paths)}"

    def check_resume(*arguments):
        job = change_loss_job(directory, *arguments)
        with (
            open_commit([str(directory / "state")]) as commit,
            start_worker_template(job, ()) as pool,
        ):
            check_recorded_constants(commit.manifest, job, pool)

    with pytest.raises(InvalidJobError, match=re.escape(remedy)):
        check_resume(settings)
    check_resume(settings, f"model.{remedy.replace(' ', '')}")
    check_resume({"unread_key": 5})


def test_load_refuses_a_missing_number(tmp_path):
    change_loss_job(directory := tmp_path / "loss", {"missing": None})
    with pytest.raises(InvalidJobError, match="constant 'cap'"):
        shardembed.load_model(directory / "model", code_directory=directory).predict(REQUEST)
