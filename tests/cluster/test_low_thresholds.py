"""A small job that takes the paths of a large one has the results of the unchanged reference."""

import ast
import importlib
import json
import os
import shutil
import signal
from pathlib import Path

import pyarrow.parquet as pq

import shardembed
from tests.support.clusters import HOST_TIMEOUT_SECONDS
from tests.support.compiled_jobs import get_job_options
from tests.support.low_thresholds import ENVIRONMENT, THRESHOLDS

TABLES = [
    {"name": "user", "num_embeddings": 500, "embedding_dim": 8, "dynamic": True},
    {"name": "item", "num_embeddings": 3000, "embedding_dim": 16, "scheme": "dedup"},
    {"name": "history", "num_embeddings": 1500, "embedding_dim": 8, "scheme": "pooled"},
    {"name": "shop", "num_embeddings": 300, "embedding_dim": 64, "sharding": "column_wise"},
    {"name": "query", "num_embeddings": 900, "embedding_dim": 32, "weight_dtype": "block16"},
    {"name": "tag", "num_embeddings": 200, "embedding_dim": 8, "sharding": "replicated"},
]


def start_command(harness, *arguments):
    return harness.start_command(*arguments, environment=ENVIRONMENT)


def start_train(harness, host_count, *overrides):
    return start_command(
        harness,
        *("train", harness.job_path, "--state-dir", harness.state_directory),
        *(
            "--hosts",
            host_count,
            "--output",
            harness.output_directory,
        ),
        *("--host-timeout", HOST_TIMEOUT_SECONDS),
        *(f"--set={override}" for override in overrides),
    )


def test_low_thresholds_keep_the_digest(harness):
    harness.write_job(
        tables=TABLES,
        sample_counts=(330, 250, 1, 400, 300, 250),
        eval_sample_count=300,
        max_bag_length=6,
        data={"shuffle": True},
        training={"batch_size": 128, "micro_batch_size": 16, "epochs": 2},
        evaluation={"group_column": "label", "interval_steps": 5},
        commit={"interval_steps": 2},
    )
    harness.add_step_barrier(7)
    train = start_train(harness, 4, "training.max_steps=14")
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=6)
    os.kill(harness.get_agent_pid("host-1"), signal.SIGKILL)
    harness.faults.release("barrier")
    assert train.get_summary()["recovery_count"] >= 1
    assert list(harness.state_directory.glob("*/commits/*-listing-*"))
    assert harness.read_events("plan_chosen")[0]["control_route"] == "grid"

    shutil.rmtree(harness.state_directory / "host-0")
    summary = harness.check_result(start_train(harness, 3, "plan.relocation=true"))
    assert summary["eval_metrics"] == harness.reference[0]["eval_metrics"]

    exported, scores_path = harness.directory / "exported", harness.directory / "scores.parquet"
    start_command(harness, "export", harness.state_directory, "--output", exported).wait_for_exit()
    assert len(json.loads((exported / "model.json").read_text())["parts"]) > 10
    eval_directory = harness.job_path.parent / "eval"
    options = ("--output", scores_path, "--workers", 2)
    start_command(harness, "predict", exported, eval_directory, *options).wait_for_exit()
    expected = shardembed.load_model(harness.output_directory).predict(
        pq.read_table(eval_directory)
    )
    assert pq.read_table(scores_path)["label_probability"].to_pylist() == expected.tolist()


def test_low_thresholds_keep_the_digest_of_deferred_gradients(harness):
    harness.write_job(**get_job_options("WideCrossNetwork", execution="traced"))
    harness.check_result(start_train(harness, 2))


def test_each_threshold_is_lowered_and_read_by_no_kernel():
    kernel_names = {
        path: {
            node.id
            for function in ast.walk(ast.parse(path.read_text()))
            if isinstance(function, ast.FunctionDef)
            and any("kernel" in ast.unparse(each) for each in function.decorator_list)
            for node in ast.walk(function)
            if isinstance(node, ast.Name)
        }
        for path in Path(shardembed.__file__).parent.rglob("*.py")
    }
    for module_name, values in THRESHOLDS.items():
        module = importlib.import_module(f"shardembed.{module_name}")
        for name, value in values.items():
            assert value < getattr(module, name), name
            for path in (path for path, names in kernel_names.items() if name in names):
                assert str(path) != module.__file__, name
                assert f"from {module.__name__} import" not in path.read_text(), name
