"""A program is compiled once, and a damaged or unusable cache changes no bit."""

import os
import shutil
import subprocess
import sys

import pytest
import torch

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.models.compilation import cache, code_generation
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from tests.support.compiled_jobs import create_ranker_job

REFERENCE_SOURCE = """
import pathlib, sys
from shardembed.config.loader import load_job
from shardembed.models.compilation import cache
from shardembed.reference.trainer import run_reference
cache.get_cache_directory = lambda: pathlib.Path(sys.argv[1])
print(run_reference(load_job(sys.argv[2], sys.argv[3:]))["model_digest"])
"""


def start_reference(job_path, overrides, cache_directory, **variables):
    command = [sys.executable, "-c", REFERENCE_SOURCE, cache_directory, job_path, *overrides]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | variables)


@pytest.fixture(scope="module")
def compiled(tmp_path_factory):
    """The job file, its digest, and a cache that has only its program."""
    directory = tmp_path_factory.mktemp("compiled")
    job = create_ranker_job(directory, "NoParameters")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cache, "get_cache_directory", lambda: directory / "cache")
        (directory / "cache").mkdir()
        return directory / "job.toml", run_reference(job)["model_digest"], directory / "cache"


@pytest.fixture
def cache_directory(compiled, tmp_path, monkeypatch):
    directory = shutil.copytree(compiled[2], tmp_path / "cache")
    monkeypatch.setattr(cache, "get_cache_directory", lambda: directory)
    return directory


def test_next_night_needs_no_compiler(compiled, cache_directory, tmp_path, monkeypatch):
    monkeypatch.setenv("CXX", "missing-compiler")
    assert run_reference(load_job(compiled[0]))["model_digest"] == compiled[1]
    job = create_ranker_job(tmp_path / "night", "NoParameters")
    path = tmp_path / "night" / "job.toml"
    other = load_job(path, ["seed=7", "training.epochs=2", "optimizer.dense.lr=0.5"])
    assert run_reference(other)["model_digest"] != run_reference(job)["model_digest"]


def test_host_without_a_compiler_is_refused(compiled, cache_directory, monkeypatch):
    monkeypatch.setenv("CXX", "missing-compiler")
    with pytest.raises(InvalidJobError, match=r'missing-compiler.*`execution = "traced"`'):
        run_reference(load_job(compiled[0], ["training.micro_batch_size=12"]))


@pytest.mark.parametrize("damage", ["flip", "truncate", "empty"])
def test_damaged_program_is_not_run(compiled, cache_directory, monkeypatch, damage):
    (path,) = cache_directory.glob(f"*{cache.SUFFIX}")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes({"flip": content, "truncate": content[:1000], "empty": b""}[damage])
    monkeypatch.setenv("CXX", "missing-compiler")
    with pytest.raises(InvalidJobError, match="missing-compiler"):
        run_reference(load_job(compiled[0]))


def test_concurrent_processes_repair_the_cache_once(compiled, cache_directory, tmp_path):
    (path,) = cache_directory.glob(f"*{cache.SUFFIX}")
    path.write_bytes(b"damaged")
    compiler = tmp_path / "compiler"
    compiler.write_text(f'#!/bin/sh\necho "$@" >> {tmp_path}/calls\nexec g++ "$@"\n')
    compiler.chmod(0o755)
    processes = [start_reference(compiled[0], [], cache_directory, CXX=compiler) for _ in range(3)]
    assert [each.communicate()[0].strip() for each in processes] == [compiled[1]] * 3
    assert (tmp_path / "calls").read_text().count("-shared") == 1


def test_host_without_avx2_is_refused(compiled, cache_directory, monkeypatch):
    monkeypatch.setattr(torch.backends.cpu, "get_cpu_capability", lambda: "DEFAULT")
    with pytest.raises(InvalidJobError, match=r'AVX2.*`execution = "traced"`'):
        run_reference(load_job(compiled[0]))


def test_portable_programs_of_two_caches_have_equal_bits(tmp_path):
    create_ranker_job(tmp_path, "GatedSequentialUnit", None, 17)
    programs = []
    for seed in "12":
        (directory := tmp_path / seed).mkdir()
        options = ["training.portable_arithmetic=true"]
        programs.append(
            start_reference(tmp_path / "job.toml", options, directory, PYTHONHASHSEED=seed)
        )
    first, second = (each.communicate()[0] for each in programs)
    assert first == second != ""


def test_python_without_memfd_create_loads_the_program(compiled, cache_directory, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    assert run_reference(load_job(compiled[0]))["model_digest"] == compiled[1]


def test_variables_of_inductor_change_no_bit(compiled, tmp_path):
    """PyTorch has read them before the compiler's fork if the model imports its settings."""
    source = "import torch._inductor.config" + REFERENCE_SOURCE
    variables = os.environ | {"TORCHINDUCTOR_CPP_WRAPPER": "1"}
    output = subprocess.check_output(
        [sys.executable, "-c", source, tmp_path, compiled[0]], env=variables, text=True
    )
    assert output.strip() == compiled[1]


def raise_thread_error(*_):
    raise RuntimeError("can't start new thread")


def test_failure_of_one_process_selects_no_other_bits(compiled, tmp_path, monkeypatch):
    monkeypatch.setattr(cache, "get_cache_directory", lambda: tmp_path)
    job = load_job(compiled[0], ["model.execution=auto"])
    with monkeypatch.context() as patch:
        patch.setattr(code_generation, "raise_source", raise_thread_error)
        with pytest.raises(InvalidJobError, match=r"on this host raised .*new thread"):
            ReferenceTrainer(job, sample_count=10**11)
    with monkeypatch.context() as patch:  # Nothing distinguishes it from an error of the model.
        patch.setattr(code_generation, "capture_training", raise_thread_error)
        assert not ReferenceTrainer(job, sample_count=10**11).runner.program
    assert not list(tmp_path.glob(f"*{cache.SUFFIX}"))
    capture_training = code_generation.capture_training

    def fail_once(*arguments):
        if not (tmp_path / "failed").exists():
            (tmp_path / "failed").touch()
            raise_thread_error()
        return capture_training(*arguments)

    monkeypatch.setattr(code_generation, "capture_training", fail_once)
    assert run_reference(load_job(compiled[0]))["model_digest"] == compiled[1]
