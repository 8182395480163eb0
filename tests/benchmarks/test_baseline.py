"""The parts of the benchmarks that decide whether their figures are right."""

import itertools
import json
import subprocess
import sys
import types
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
import torch

from benchmarks.throughput.cases import CASES, Targets
from benchmarks.throughput.report import CaseResult, format_case
from benchmarks.throughput.request_log import write_request_log
from benchmarks.throughput.resource_monitor import MemoryMeter
from benchmarks.throughput.training_runs import Conditions
from benchmarks.torchrec_baseline.heads import Head
from shardembed.config.loader import load_job
from shardembed.data.generator.synthetic import generate_workload
from shardembed.models.construction.factory import build_module
from shardembed.models.specification import ModelSpec
from shardembed.system.linux import create_memfd
from tests.support.etcd import reserve_addresses

SAMPLE_COUNT, FEATURE_COUNT, SPARSE_FEATURE_COUNT, DIM, GROUP_COUNT = 6, 7, 4, 4, 3


@pytest.mark.parametrize("name", ["deepfm", "mlp"])
def test_head_has_the_logits_and_gradients_of_the_padded_formula(name):
    torch.manual_seed(1)
    model = {"name": name, "group_count": GROUP_COUNT, "hidden_sizes": [5]}
    head = Head(model, [DIM] * FEATURE_COUNT, 2)
    is_present = torch.rand(SAMPLE_COUNT, FEATURE_COUNT) < 0.5
    is_present[:, SPARSE_FEATURE_COUNT:] = True
    weights = torch.randn(SAMPLE_COUNT, FEATURE_COUNT, DIM, requires_grad=True)
    dense = torch.randn(SAMPLE_COUNT, 2)

    vectors = weights * is_present[..., None]
    interaction = 0
    if name == "deepfm":
        pairs = itertools.combinations(vectors.unbind(1), 2)
        interaction = sum((first * second).sum(1) for first, second in pairs)
        vectors = torch.stack([vectors[:, g::GROUP_COUNT].sum(1) for g in range(GROUP_COUNT)], 1)
    expected = interaction + head.mlp(torch.cat([vectors.flatten(1), dense], 1))[:, 0]

    sparse_features, pooled_features = np.split(np.arange(FEATURE_COUNT), [SPARSE_FEATURE_COUNT])
    positions, samples = np.nonzero(is_present.numpy()[:, sparse_features].T)
    layout = head.build_layout(sparse_features, positions, samples, SAMPLE_COUNT)
    bags = [(weights[samples, positions], layout)]
    samples, positions = np.nonzero(is_present.numpy()[:, pooled_features])
    layout = head.build_layout(pooled_features, positions, samples, SAMPLE_COUNT)
    logits = head(bags, (weights[:, pooled_features].flatten(1), layout), dense)

    torch.testing.assert_close(logits, expected)
    gradients = [torch.autograd.grad(v.square().sum(), weights)[0] for v in (logits, expected)]
    torch.testing.assert_close(*gradients, rtol=1e-4, atol=1e-4)


@pytest.mark.parametrize("name", ["dcn_v2", "attention"])
def test_head_has_the_parameters_and_logits_of_the_model_that_shardembed_trains(tmp_path, name):
    job_path = generate_workload("demo", tmp_path, files=1, samples_per_file=64)
    job = load_job(job_path, CASES[name].overrides)
    spec = ModelSpec(job)
    module = build_module(job, spec)
    settings = msgspec.to_builtins(job.model) | {"label_count": 1}
    head = Head(settings, spec.columns.widths.tolist(), spec.dense_feature_count)
    head.load_state_dict(dict(zip(head.state_dict(), module.state_dict().values(), strict=True)))
    dense = torch.randn(SAMPLE_COUNT, spec.dense_feature_count)
    padded = torch.randn(SAMPLE_COUNT, spec.padded_width)
    expected = module(dense, types.SimpleNamespace(get_padded=lambda: padded))
    torch.testing.assert_close(head([], (padded, None), dense).ravel(), expected[:, 0])


def test_summary_compares_medians_with_the_fastest_baseline_and_reports_a_wrong_digest():
    rates = {
        "shardembed": [30e3, 10e3, 36e3],
        "checkout": [20e3],
        "torchrec": [5e3, 5e3, 50e3],
        "torchrec --sequence-threshold 0": [12e3],
    }
    runs = {
        system: [{"samples_per_second": rate, "model_digest": "a"} for rate in values]
        for system, values in rates.items()
    }
    result = CaseResult(Targets(3, 1.4), 1, runs)
    assert format_case("x", result) == "x|30 (10-36),20,12|2.5/3|1.5/1.4|-|-|-|-,-|-|=checkout"
    result.reference_digest = "b"
    assert format_case("x", result).endswith("|WRONG")
    result.reference_digest, runs["checkout"][0]["model_digest"] = "a", "b"
    assert format_case("x", result).endswith("|=reference")
    runs["torchrec --compile"] = [{"samples_per_second": 9e3}]
    assert [name for name in runs if result.is_slow_baseline(name, 0.15)] == ["torchrec --compile"]


def test_directory_of_the_rendezvous_is_absolute_with_a_relative_work_directory(
    tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    Path("work").mkdir()
    with Conditions(Path("job.toml"), [], 1, 1, None, Path("work")).create_directory() as directory:
        assert Path(directory).parent == tmp_path / "work"


def test_samples_of_a_request_share_only_the_features_of_the_user(tmp_path):
    job = load_job(write_request_log(tmp_path, 1, request_count=16), CASES["hstu"].overrides)
    samples = pq.read_table(tmp_path / "train.parquet").to_pydict()
    assert samples["request_id"] == [index // 8 for index in range(128)]
    for table in job.tables:
        bags = set(zip(samples["request_id"], map(tuple, samples[table.name]), strict=True))
        assert (len(bags) == 16) != table.name.startswith("item")


def test_shared_memory_of_several_processes_counts_once():
    byte_count = 2**26
    with open(create_memfd("test"), "wb", buffering=0) as file:
        file.write(bytes(byte_count))
        children = [subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file) for _ in range(3)]
        measured_bytes = MemoryMeter().measure_bytes([child.pid for child in children])
        for child in children:
            child.communicate()
    assert byte_count <= measured_bytes < 1.2 * byte_count


def test_all_to_all_benchmark_runs_on_given_addresses():
    methods = ["streams", "plain", "host", "grid", "direct"]
    command = [sys.executable, "-m", "benchmarks.micro.all_to_all"]
    command += ["--addresses", ",".join(reserve_addresses(3)), "--methods", *methods]
    command += ["--pair-bytes=10kB", "--steps=2", "--stream-seconds=0.2"]
    processes = [
        subprocess.Popen([*command, f"--host-index={index}"], stdout=subprocess.PIPE)
        for index in range(3)
    ]
    outputs = [process.communicate()[0] for process in processes]
    assert [process.returncode for process in processes] == [0, 0, 0]
    assert [json.loads(line)["method"] for line in outputs[0].splitlines()] == methods
