import json
import sys
from unittest import mock

import pytest

from shardembed.checkpoint import inspection, restore
from shardembed.checkpoint.snapshot import tracker
from shardembed.cli.main import main
from tests.support.checkpoints import CheckpointCluster, build_job, draw_plan, flip_byte


@pytest.fixture
def run_command(monkeypatch, capsys):
    def run(*arguments):
        monkeypatch.setattr(sys, "argv", ["shardembed", *map(str, arguments)])
        with pytest.raises(SystemExit) as exit_info:
            main()
        return exit_info.value.code, *capsys.readouterr()

    return run


@pytest.fixture
def trained(cluster):
    for _ in range(2):
        cluster.begin_generation(range(4), draw_plan(cluster.layouts, 4, cluster.rng))
        cluster.train(fraction=0.5)
    cluster.stop_hosts(*range(4))
    return cluster


def test_inspect_describes_the_latest_commit(trained, run_command):
    status, output, _ = run_command("inspect", trained.directory, "--json")
    description = json.loads(output)
    assert (status, description["step"], description["missing_files"]) == (0, 2, [])
    assert description["byte_count"] == sum(
        path.stat().st_size for path in trained.list_files() if not path.match("*-head")
    )
    assert "table_2" in run_command("inspect", trained.directory)[1]


def test_verify_reports_intact_degraded_and_lost_commits(trained, run_command):
    status, output, _ = run_command("verify", trained.directory)
    assert status == 0 and trained.head.model_digest in output
    paths = trained.list_files("*-c000001-*-h1-*")
    flip_byte(paths[0], 0)
    status, _, errors = run_command("verify", trained.directory)
    assert status == 1 and paths[0].name in errors and "can be restored" in errors
    for path in paths[1:]:
        path.write_bytes(bytes(path.stat().st_size))
    status, _, errors = run_command("verify", trained.directory)
    assert status == 1 and "cannot read bytes" in errors


@pytest.mark.parametrize("group_bytes", [2**20, 9000])
def test_export_of_a_commit_has_its_digest(trained, run_command, monkeypatch, group_bytes):
    monkeypatch.setattr(inspection, "GROUP_BYTES", group_bytes)
    directories = [trained.directory / f"host-{number}" for number in (1, 3)]
    output_directory = trained.directory / "model"
    assert run_command("export", *directories, "--output", output_directory)[0] == 0
    status, output, _ = run_command("verify", output_directory, "--json")
    assert (status, json.loads(output)["model_digest"]) == (0, trained.model.get_digest())
    assert "exported_commit" in run_command("inspect", output_directory)[1]


def test_the_work_of_verify_is_linear_in_the_rows_of_a_table(tmp_path, run_command, monkeypatch):
    monkeypatch.setattr(inspection, "GROUP_BYTES", 2000)
    monkeypatch.setattr(tracker, "MAX_CHUNK_SPAN", 16)
    comparison_counts = []
    for row_count in (500, 5000):
        with CheckpointCluster(tmp_path / str(row_count), build_job([(row_count, 4)])) as cluster:
            cluster.begin_generation(range(2))
            cluster.train()
        with mock.patch.object(restore, "may_overlap", wraps=restore.may_overlap) as may_overlap:
            assert run_command("verify", cluster.directory)[0] == 0
        comparison_counts.append(may_overlap.call_count)
    assert comparison_counts[1] < 12 * comparison_counts[0]


def test_incomplete_commit_is_not_exported(trained, run_command):
    output_directory = trained.directory / "model"
    arguments = ("export", trained.directory / "host-0", "--output", output_directory)
    status, _, errors = run_command(*arguments)
    assert status == 1 and "cannot be restored" in errors
    assert not (output_directory / "model.json").exists()


@pytest.mark.parametrize("name", ["absent", "file", "."])
def test_location_without_a_commit_is_refused_and_unchanged(tmp_path, run_command, name):
    (tmp_path / "file").touch()
    status, _, errors = run_command("inspect", tmp_path / name)
    assert status == 2 and str(tmp_path) in errors
    assert [path.name for path in tmp_path.iterdir()] == ["file"]
