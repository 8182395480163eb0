"""The state directories and the exports that earlier releases wrote remain readable.

Each archive has a job of 6 steps, and the results of its release for
`train job.toml --hosts 4 --state-dir state --output model --set training.max_steps=3`.
Those from 0.3.0 on also have `final-model` from `reference`, the serving export `serving` of
`model`, and `serving-update` from it to `final-model`. Those from 0.4.0 on add:

- `commits` and `url-state`, from the same command on 2 hosts with `commit.url = "commits"`;
- `nights`, an output with that export and two warm starts, of which `rollback` withdrew the last;
- `custom-state` and `custom-model` of `custom.toml`, whose model has buffers and constants.

Those from 0.4.1 on add `custom-serving` of `custom-model`. That of 0.4.1 has `archived-commits`, a
copy of the files of `custom-state` that the release's `archive_history` has moved to a
subdirectory. In that of 0.5.0, the warm starts in `nights` have the names `night-2` and `night-4`.

Never regenerate an archive.
"""

import contextlib
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.config.loader import load_job
from shardembed.config.run_record import RunRecord
from shardembed.export.serving.serving_model import ServingModel
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.reference.trainer import run_reference
from tests.cluster.test_runs_without_id import delete_run_ids
from tests.support.clusters import JobHarness
from tests.support.cpus import list_resume_options
from tests.support.jobs import allow_repeats

COMMITTED_DIGESTS = {
    "0.1.0": "dafaa21d0d31135e",
    "0.2.0": "97d8df865a53844d",
    "0.3.0": "97d8df865a53844d",
    "0.4.0": "97d8df865a53844d",
    "0.4.1": "97d8df865a53844d",
    "0.5.0": "6aafa090867e65d1",
}
# After three steps of that release, and three with exact gradient sums.
FINAL_DIGESTS = {
    "0.1.0": "3651aee8d61dd899",
    "0.2.0": "123325ed4c39b89f",
    "0.3.0": "123325ed4c39b89f",
    "0.4.0": "123325ed4c39b89f",
    "0.4.1": "123325ed4c39b89f",
    "0.5.0": "876a1e996b079de9",
}
# The results of `reference` with `warm_start.path = "model"`, by the digest of that model.
WARM_START_DIGESTS = {
    "97d8df865a53844d": "fc0463e51fa515fe",
    "6aafa090867e65d1": "647cfdbde6eadf03",
}
# Of the first four samples, at steps 3 and 6.
COMMITTED_SCORES = [0.39128593, 0.38693476, 0.39128593, 0.39100283]
FINAL_SCORES = [0.39321500, 0.38727236, 0.39284623, 0.39307648]
CUSTOM_SCORES = [0.47972259, 0.45716134, 0.46660870, 0.50536495]
NIGHT_STATES = {
    "0.4.0": {
        "5c1651d79378bcd1": "published",
        "97d8df865a53844d": "kept",
        "d503f1d212d2d2e1": "withdrawn",
    },
    "0.4.1": {
        "f91446bca9aa3c50": "published",
        "97d8df865a53844d": "kept",
        "2fd4057e2c052f51": "withdrawn",
    },
    "0.5.0": {
        "c1e0a0fcc94d4013": "published",
        "6aafa090867e65d1": "kept",
        "418592cdb1834aad": "withdrawn",
    },
}


@pytest.fixture(params=COMMITTED_DIGESTS)
def version(request):
    return request.param


@pytest.fixture
def release(tmp_path, version):
    with tarfile.open(Path(__file__).with_name(f"release-{version}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.job_path = tmp_path / "job.toml"
        yield harness


@pytest.mark.parametrize("location", ["state", "model"])
def test_files_are_intact(release, version, location):
    result = release.start_command("verify", release.directory / location, "--json").get_summary()
    assert (result["step"], result["model_digest"]) == (3, COMMITTED_DIGESTS[version])


@pytest.mark.parametrize("version", ["0.5.0"])
def test_run_record_without_an_initial_model_hash_is_read(release):
    with contextlib.closing(EmbeddedStore(release.state_directory / "metadata.sqlite")) as store:
        metadata = JobMetadata(store, "local-da05da5e2ee1")
        content = store.list_prefix(metadata.state_prefix)[metadata.state_prefix + "run"].value
        assert b"initial_model_hash" not in content
        assert metadata.read_state().run == RunRecord(
            run_id="859696fc85f33b8b", job_fingerprint="400680b4ec4bc4e40c751d00f123a0fd"
        )


@pytest.mark.parametrize("lost_hosts", [(), (0, 2)])
def test_training_resumes_from_the_commit(release, version, lost_hosts):
    shutil.rmtree(release.output_directory)
    for index in lost_hosts:
        shutil.rmtree(release.state_directory / f"host-{index}")
    summary = release.start_train(3).get_summary()
    assert (summary["committed_step"], summary["model_digest"]) == (6, FINAL_DIGESTS[version])
    assert release.read_events("training_started")[-1]["step"] == 3
    if (released_model := release.directory / "final-model").exists():
        samples = pq.read_table(release.directory / "train")
        scores = shardembed.load_model(release.output_directory).predict(samples)
        assert scores == pytest.approx(shardembed.load_model(released_model).predict(samples))


@pytest.mark.parametrize("version", ["0.3.0", "0.4.1"])  # The commit formats 1 and 2.
def test_commit_gains_the_tolerance_of_a_third_without_a_new_step(release, version):
    def inspect_state():
        return release.start_command("inspect", release.state_directory, "--json").get_summary()

    assert inspect_state()["loss_tolerance"]["host_count"] == 2
    shutil.rmtree(release.output_directory)
    release.start_train(7, "--set", "training.max_steps=3").wait_for_exit()
    assert inspect_state()["loss_tolerance"]["host_count"] == 3
    for index in range(3):
        shutil.rmtree(release.state_directory / f"host-{index}")
    arguments = (release.state_directory, "--output", release.directory / "new-model")
    summary = release.start_command("export", *arguments).get_summary()
    assert summary["model_digest"] == COMMITTED_DIGESTS[version]


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "0.4.0", "0.4.1", "0.5.0"])
def test_export_predicts_the_scores_of_its_release(release):
    samples = pq.read_table(release.directory / "train")
    scores = shardembed.load_model(release.output_directory).predict(samples)
    assert scores[:4] == pytest.approx(COMMITTED_SCORES)


def test_export_predicts_like_a_new_export_of_the_commit(release):
    new_directory = release.directory / "new-model"
    command = release.start_command("export", release.state_directory, "--output", new_directory)
    command.wait_for_exit()
    samples = pq.read_table(release.directory / "train")
    old, new = (
        shardembed.load_model(directory).predict(samples)
        for directory in (release.output_directory, new_directory)
    )
    assert len(np.unique(old)) > 1
    assert old.tobytes() == new.tobytes()


def test_export_is_a_warm_start(release, version):
    overrides = ["warm_start.path=model", *allow_repeats()]
    loaded = run_reference(load_job(release.job_path, [*overrides, "training.max_steps=0"]))
    assert loaded["model_digest"] == COMMITTED_DIGESTS[version]
    summary = run_reference(load_job(release.job_path, overrides), release.output_directory)
    assert summary["committed_step"] == 6
    if version != "0.1.0":
        assert summary["model_digest"] == WARM_START_DIGESTS[COMMITTED_DIGESTS[version]]
    restored = release.start_command("rollback", release.output_directory).get_summary()
    assert restored["model_digest"] == COMMITTED_DIGESTS[version]


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.4.1", "0.5.0"])
@pytest.mark.parametrize("is_update_new", [False, True])
def test_serving_export_loads_and_accepts_updates(release, is_update_new):
    base, update = release.directory / "serving", release.directory / "serving-update"
    if is_update_new:
        shutil.rmtree(update)
        arguments = (release.directory / "final-model", "--output", update, "--base", base)
        release.start_command("export-serving", *arguments).wait_for_exit()
    request = pq.read_table(release.directory / "train").slice(0, 4).to_pydict()
    model = ServingModel(base)
    assert model.predict(request) == pytest.approx(COMMITTED_SCORES)
    model.apply_update(update)
    assert model.predict(request) == pytest.approx(FINAL_SCORES)


@pytest.mark.parametrize("version", ["0.4.0", "0.4.1", "0.5.0"])
@pytest.mark.parametrize("state_name", ["url-state", "new-state"])
def test_training_resumes_from_the_commit_url(release, version, state_name):
    shutil.rmtree(release.output_directory)
    release.state_directory = release.directory / state_name
    summary = release.start_train(2, "--set", "commit.url=commits").get_summary()
    assert (summary["committed_step"], summary["model_digest"]) == (6, FINAL_DIGESTS[version])
    assert release.read_events("training_started")[-1]["step"] == 3


@pytest.mark.parametrize("version", ["0.4.0", "0.4.1", "0.5.0"])
def test_history_of_an_output_is_listed_and_rolled_back(release, version):
    output = release.directory / "nights"
    exports = release.start_command("rollback", output, "--list").get_summary()["exports"]
    assert {export["model_digest"]: export["state"] for export in exports} == NIGHT_STATES[version]
    for export in reversed(exports):
        command = release.start_command("rollback", output, "--to", export["export_id"])
        assert command.get_summary()["model_digest"] == export["model_digest"]
        result = release.start_command("verify", output, "--json").get_summary()
        assert result["model_digest"] == export["model_digest"]


@pytest.mark.parametrize("version", ["0.4.0", "0.4.1", "0.5.0"])
def test_model_with_buffers_and_constants_scores_and_resumes(release, version):
    release.job_path = release.directory / "custom.toml"
    release.state_directory = release.directory / "custom-state"
    release.output_directory = release.directory / "custom-model"
    samples = pq.read_table(release.directory / "train")
    model = shardembed.load_model(release.output_directory, code_directory=release.directory)
    scores = model.predict(samples)
    assert scores[:4] == pytest.approx(CUSTOM_SCORES)
    command = release.start_train(2, *list_resume_options(version))
    assert command.get_summary()["committed_step"] == 6
    assert release.read_events("training_started")[-1]["step"] == 3


@pytest.mark.parametrize("version", ["0.4.1", "0.5.0"])
def test_serving_export_of_a_custom_model_loads(release):
    request = pq.read_table(release.directory / "train").slice(0, 4).to_pydict()
    model = ServingModel(release.directory / "custom-serving")
    assert model.predict(request) == pytest.approx(CUSTOM_SCORES)


@pytest.mark.parametrize("version", ["0.4.1"])
def test_archived_commit_is_intact(release):
    (archive,) = release.directory.glob("archived-commits/history-*")
    result = release.start_command("verify", archive, "--json").get_summary()
    assert (result["step"], result["model_digest"]) == (3, "dba5df4640f97bb6")


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_released_job_moves_to_a_url_and_replaces_no_other_run_there(release, version):
    url = release.directory / "url"
    with contextlib.closing(JobHarness(release.directory / "other")) as other:
        other.job_path = release.job_path
        other.use_released_job_id()
        options = ("--set=training.max_steps=5", "--set=commit.interval_steps=1")
        other.start_train(1, *options).wait_for_exit()
        delete_run_ids(other)
        other.start_train(1, *options, f"--set=commit.url={url}").wait_for_exit()
    refusal = release.start_train(1, f"--set=commit.url={url}").wait_for_exit(2).stderr
    assert "of another run" in refusal
    for step_count in (4, 6):
        options = (f"--set=commit.url={url}-own", f"--set=training.max_steps={step_count}")
        summary = release.start_train(1, *options).get_summary()
    assert summary["model_digest"] == FINAL_DIGESTS[version]
