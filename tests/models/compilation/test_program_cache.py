"""A program is compiled once, and a damaged or unusable cache changes no bit."""

import shutil
import subprocess
import sys

import pytest

from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.models.compilation import cache
from shardembed.reference.trainer import run_reference
from tests.support.compiled_jobs import create_ranker_job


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
    program = f"""
import os, pathlib
os.environ["CXX"] = "{compiler}"
from shardembed.config.loader import load_job
from shardembed.models.compilation import cache
from shardembed.reference.trainer import run_reference
cache.get_cache_directory = lambda: pathlib.Path("{cache_directory}")
print(run_reference(load_job("{compiled[0]}"))["model_digest"])
"""
    command = [sys.executable, "-c", program]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for _ in range(3)]
    assert [each.communicate()[0].strip() for each in processes] == [compiled[1]] * 3
    assert (tmp_path / "calls").read_text().count("-shared") == 1
