"""Training and loads of an eager model record the same inputs, however its code reads them."""

import contextlib
import sqlite3
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import safetensors.numpy

from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.model_changes import EAGER, LATER_CAP, TRAINED_CAP, describe_host, predict_rows
from tests.support.stateful_models import create_model_job

FORWARD = "dense = dense.clamp(max=self.cap)"
IMPORTS = """
import ctypes, importlib.util, runpy, sqlite3
import pyarrow as pa, pyarrow.parquet as pq
from pyarrow.csv import read_csv
from safetensors import safe_open
DIRECTORY = Path(__file__).parent

def load_settings():
    module_spec = importlib.util.spec_from_file_location("any", DIRECTORY / "cap_settings.py")
    module_spec.loader.exec_module(module := importlib.util.module_from_spec(module_spec))
    return module

def read_with_libc(path):
    libc, value = ctypes.CDLL(None), ctypes.c_float()
    libc.read(descriptor := libc.open(path.encode(), 0), ctypes.byref(value), 4)
    libc.close(descriptor)
    return value.value

def read_cache():
    if not (path := DIRECTORY / "cap.cache").exists():
        path.write_text("1e12")
    return float(path.read_text())
"""
# The expression of the cap, and the file that a refusal names.
READS = {
    "directory": ("pq.read_table(DIRECTORY / 'caps')['cap'][0].as_py()", "part.parquet"),
    "safe_open": (
        "safe_open(f'{DIRECTORY}/cap.safetensors', 'np').get_tensor('cap')[0]",
        "cap.safetensors",
    ),
    "sqlite": (
        "sqlite3.connect(DIRECTORY / 'cap.db').execute('select cap from caps').fetchone()[0]",
        "cap.db",
    ),
    "from_file": ("torch.from_file(f'{DIRECTORY}/cap.bin', size=1).item()", "cap.bin"),
    "memory_map": ("float(pa.memory_map(f'{DIRECTORY}/cap.txt').read())", "cap.txt"),
    "read_csv": ("read_csv(f'{DIRECTORY}/cap.csv')['cap'][0].as_py()", "cap.csv"),
    "import_module": ("importlib.import_module('cap_settings').CAP", "cap_settings.py"),
    "__import__": ("__import__('cap_settings').CAP", "cap_settings.py"),
    "plugin": ("importlib.import_module('cap_plugin').Layer().cap", "cap.txt"),
    "run_path": ("runpy.run_path(DIRECTORY / 'cap_settings.py')['CAP']", "cap_settings.py"),
    "file location": ("load_settings().CAP", "cap_settings.py"),
    "cache": ("read_cache()", "cap.cache"),
}
PLUGIN = """
import pathlib, torch
CAP = float(pathlib.Path(__file__).with_name("cap.txt").read_text())
class Layer(torch.nn.Module):
    cap = CAP
"""


def write_caps(directory, cap):
    (directory / "caps" / "day=1").mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"cap": [cap]}), directory / "caps" / "day=1" / "part.parquet")
    safetensors.numpy.save_file({"cap": np.array([float(cap)])}, directory / "cap.safetensors")
    with contextlib.closing(sqlite3.connect(directory / "cap.db")) as connection:
        connection.executescript(
            f"drop table if exists caps; create table caps as select {cap} cap"
        )
    (directory / "cap_settings.py").write_text(f"CAP = {cap}")
    (directory / "cap_plugin.py").write_text(PLUGIN)
    (directory / "cap.txt").write_text(str(cap))
    (directory / "cap.csv").write_text(f"cap\n{cap}\n")
    np.float32([cap]).tofile(directory / "cap.bin")
    if cap == LATER_CAP:
        (directory / "cap.cache").write_text(str(cap))


def create_reading_job(directory, expressions):
    write_caps(directory, TRAINED_CAP)
    constructor = f"self.cap = float(min([{', '.join(expressions)}]))"
    if "cap_plugin" in constructor:
        constructor += "\nself.plugin = importlib.import_module('cap_plugin').Layer()"
    return create_model_job(directory, constructor, FORWARD, IMPORTS, model=EAGER)


@pytest.mark.parametrize("read", READS)
def test_load_refuses_only_a_changed_input(tmp_path, read):
    expression, name = READS[read]
    job = create_reading_job(tmp_path, [expression])
    run_reference(job, tmp_path / "model")
    layout, _ = describe_host(job)
    assert np.isfinite(predict_rows(tmp_path)).all()
    write_caps(tmp_path, LATER_CAP)
    with pytest.raises(InvalidJobError, match=name):
        predict_rows(tmp_path)
    assert describe_host(job)[0].code_hash != layout.code_hash


def test_new_process_loads_a_model_with_all_kinds_of_inputs(tmp_path):
    job = create_reading_job(tmp_path, [expression for expression, _ in READS.values()])
    run_reference(job, tmp_path / "model")
    code = "import shardembed; shardembed.load_model('model').dense_module"
    subprocess.run([sys.executable, "-P", "-c", code], cwd=tmp_path, check=True)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="README.md")
def test_load_refuses_a_changed_file_of_any_native_reader(tmp_path):
    expression = "read_with_libc(f'{DIRECTORY}/cap.bin')"
    run_reference(create_reading_job(tmp_path, [expression]), tmp_path / "model")
    np.float32([LATER_CAP]).tofile(tmp_path / "cap.bin")
    with pytest.raises(InvalidJobError, match=r"cap\.bin"):
        predict_rows(tmp_path)
