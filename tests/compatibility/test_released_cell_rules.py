"""A job of release 0.5.0 keeps that release's rules for the values of cells.

`scalars` and `lists` cross the columns of a text file. `fields` has defaults for struct fields, and
`decimals` a widened ID. The archives have the results of that release for
`train job.toml --hosts 1 --state-dir state --output model --set training.max_steps=3` and
`predict model INPUT --output scores.csv`. Never regenerate them.
"""

import contextlib
import shutil
import signal
import tarfile
from pathlib import Path

import numpy as np
import pytest

from shardembed.data.dense_vectors import load_expanded_job
from shardembed.export.inference.scoring import ScoringRequest, score_files
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.model_identity import has_other_id_notations
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness, wait_until
from tests.support.etcd import start_etcd
from tests.support.jobs import allow_repeats

# The results of that release's `reference` command.
FINAL_DIGESTS = {
    "scalars": "8df1e46f2847b948",
    "lists": "5c44c88f00375e60",
    "fields": "769541edbe6b822b",
    "decimals": "552cc6d4ed29b252",
}
# The same with WARM_START_OVERRIDES, after renaming `model` to `base`.
WARM_START_DIGESTS = {"scalars": "bdfaf50507dfcbc4", "decimals": "39e41c6f43f466a3"}
WARM_START_OVERRIDES = ["warm_start.path=base", *allow_repeats()]


def extract_job(directory, name):
    subject = "text-cells" if name in ("scalars", "lists") else "added-fields-and-decimals"
    with tarfile.open(Path(__file__).with_name(f"{subject}-0.5.0.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory / name


def extract_warm_start(directory, name):
    directory = extract_job(directory, name)
    (directory / "model").rename(directory / "base")
    shutil.rmtree(directory / "state")
    return directory


def score_training_file(directory):
    (path,) = directory.glob("clicks*")
    argument = str(path) if path.is_file() else f'{{format = "delta", url = "{path}"}}'
    request = ScoringRequest(str(directory / "model"), [argument], False)
    return 1 / (1 + np.exp(-np.concatenate([each.logits[:, 0] for each in score_files(request)])))


@pytest.mark.parametrize("name", FINAL_DIGESTS)
def test_export_and_resumed_job_keep_their_rules(tmp_path, name):
    directory = extract_job(tmp_path, name)
    expected = np.loadtxt(directory / "scores.csv", skiprows=1)
    np.testing.assert_allclose(score_training_file(directory), expected, atol=1e-6)
    with contextlib.closing(JobHarness(directory)) as harness:
        harness.job_path = directory / "job.toml"
        summary = harness.start_train(2).get_summary()
        assert harness.read_events("training_started")[0]["step"] == 3
    assert summary["model_digest"] == FINAL_DIGESTS[name]
    assert ExportDirectory(directory / "model").read_index().job.data.cell_rules == "unrecorded"
    if name == "fields":  # A field of a list of structs is no longer one number.
        return
    new_summary = run_reference(load_expanded_job(directory / "job.toml"), None)
    assert new_summary["model_digest"] != FINAL_DIGESTS[name]


def test_serving_export_has_the_rules_of_its_model(tmp_path):
    directory = extract_job(tmp_path, "lists")
    run_reference(load_expanded_job(directory / "job.toml"), directory / "new")
    for name, version, default_count in (("model", 4, 1), ("new", 7, 3)):
        write_serving_export(directory / name, directory / f"{name}-serving")
        model = ServingModel(directory / f"{name}-serving")
        assert model.index["format"] == f"shardembed-serving-{version}"
        # The cross with a null string has one default, or one for each item.
        scores = model.predict({"item": ["1|2|3", ["null"] * default_count], "country": ["", "DE"]})
        assert scores[0].item() == pytest.approx(scores[1].item(), abs=1e-6)


def test_export_with_the_earlier_rules_is_no_duplicate_of_a_new_one(tmp_path):
    directory = extract_job(tmp_path, "lists")
    job = load_expanded_job(directory / "job.toml")
    assert has_other_id_notations(job, ExportDirectory(directory / "model").read_index().job)
    assert not has_other_id_notations(job, job)


def check_warm_start_result(directory):
    index = ExportDirectory(directory / "model").read_index()
    assert index.model_digest == WARM_START_DIGESTS[directory.name]
    assert index.job.data.cell_rules == "unrecorded"


@pytest.mark.parametrize("name", WARM_START_DIGESTS)
def test_warm_start_keeps_the_keys_of_trained_rows(tmp_path, name):
    directory = extract_warm_start(tmp_path, name)
    job = load_expanded_job(directory / "job.toml", WARM_START_OVERRIDES)
    run_reference(job, directory / "model")
    check_warm_start_result(directory)


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")
@pytest.mark.parametrize("name", WARM_START_DIGESTS)
def test_standby_keeps_the_rules_of_a_warm_start_before_its_first_commit(tmp_path, name):
    directory = extract_warm_start(tmp_path, name)
    with (
        contextlib.closing(JobHarness(directory)) as harness,
        start_etcd(tmp_path / "etcd") as etcd,
    ):
        harness.job_path = directory / "job.toml"
        harness.faults.add_rule("crash", "metadata.before_write", "kill", operation="head")
        options = ("--coordinator-hosts", 2, "--host-timeout", 4)
        options += tuple(f"--set={each}" for each in WARM_START_OVERRIDES)
        agents = [harness.start_agent(f"host-{index}", etcd, 4, *options) for index in range(4)]
        wait_until(lambda: all(agent.process.poll() is not None for agent in agents), "the exits")
        assert sorted(agent.process.returncode for agent in agents) == [-signal.SIGKILL, 0, 0, 0]
        assert harness.read_events("generation_adopted")
    check_warm_start_result(directory)


def test_warm_start_without_such_keys_has_the_current_rules(tmp_path):
    directory = extract_warm_start(tmp_path, "scalars")
    job_path = directory / "job.toml"
    renamed = 'name = "renamed"\nfeature_names = ["filled"]\n'
    job_path.write_text(job_path.read_text().replace('name = "filled"\n', renamed))
    job = load_expanded_job(job_path, WARM_START_OVERRIDES)
    run_reference(job, directory / "model")
    assert ExportDirectory(directory / "model").read_index().job.data.cell_rules == "0.5.1"
