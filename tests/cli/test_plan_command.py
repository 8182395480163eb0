import json

import pytest
from typer.testing import CliRunner

from shardembed.cli.main import app
from shardembed.planner.search import InfeasiblePlanError
from tests.support.jobs import DEFAULT_TABLES, write_job


def run_plan(job_path, *arguments):
    command = ["plan", str(job_path), "--hosts=3", "--workers-per-host=2", *arguments]
    return CliRunner().invoke(app, command, catch_exceptions=False)


def test_json_has_the_prediction_the_tables_and_the_alternatives(tmp_path):
    result = run_plan(write_job(tmp_path), "--json", "--set=plan.scheme=pooled")
    plan = json.loads(result.stdout)
    assert min(plan["exchange_bytes_per_sample"], plan["step_seconds"]) > 0
    assert plan["max_host_memory_bytes"] == int(max(host["memory_bytes"] for host in plan["hosts"]))
    assert [table["name"] for table in plan["tables"]] == ["user", "item", "tag"]
    assert all("scheme is forced" in table["reasons"] for table in plan["tables"])
    settings = [alternative["setting"] for alternative in plan["alternatives"]]
    assert "sharding = row_wise" in settings
    assert not any(setting.startswith("scheme") for setting in settings)


def test_text_shows_table_names_literally_and_why_an_alternative_does_not_fit(tmp_path):
    table = {"name": "[b]x", "num_embeddings": 4 * 10**8, "embedding_dim": 32}
    output = run_plan(write_job(tmp_path, tables=[*DEFAULT_TABLES, table])).stdout
    assert "[b]x" in output
    assert "memory shortfall" in " ".join(output.split())


def test_memory_follows_the_optimizer_of_each_table(tmp_path):
    table = {"name": "large", "num_embeddings": 10**7, "embedding_dim": 32}
    path = write_job(tmp_path, tables=[*DEFAULT_TABLES, table], commit={"buffer_fraction": 0})

    def get_memory_bytes(optimizer):
        options = ["--set=plan.relocation=false", f"--set=tables.large.optimizer={optimizer}"]
        plan = json.loads(run_plan(path, "--json", *options).stdout)
        return sum(host["memory_bytes"] for host in plan["hosts"])

    state_bytes = get_memory_bytes("ftrl") - get_memory_bytes("sgd")
    assert state_bytes == pytest.approx(10**7 * 32 * 8, rel=0.02)


def test_tables_that_do_not_fit_are_refused_with_exit_status_2(tmp_path):
    table = {"name": "item", "num_embeddings": 10**10, "embedding_dim": 64}
    with pytest.raises(InfeasiblePlanError, match=r"shortfall is \d+ bytes.*Use \d+ hosts") as info:
        run_plan(write_job(tmp_path, tables=[table]))
    assert info.value.exit_status == 2


def test_alternatives_omit_the_memory_of_evaluations_if_the_plan_does(tmp_path):
    path = write_job(tmp_path, commit={"buffer_fraction": 0})
    host_bytes = json.loads(run_plan(path, "--json").stdout)["max_host_memory_bytes"] + 8 * 2**20
    # An intermediate evaluation would need 32 MiB for its loader.
    expected, evaluating = (
        json.loads(run_plan(path, "--json", f"--host-memory={host_bytes}", *options).stdout)
        for options in ([], ["--set=evaluation.interval_steps=2"])
    )
    assert not any(each["refusal"] for each in expected["alternatives"])
    assert evaluating["alternatives"] == expected["alternatives"]
