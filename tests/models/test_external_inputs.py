"""An eager model is identified by the files and environment variables that its code reads."""

import contextlib
import json
import re
import shutil
import subprocess
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest
import safetensors.numpy

import shardembed
from shardembed.cluster.common.identity import check_same_identity
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.clusters import JobHarness
from tests.support.model_changes import (
    EAGER,
    LATER_CAP,
    LOSS,
    TRAINED_CAP,
    change_setting,
    check_change_is_ignored,
    describe_host,
    predict_rows,
)
from tests.support.stateful_models import create_model_job, write_model

FORWARD = "if (dense > get_cap()).any(): dense = dense.clamp(max=get_cap())"
IMPORTS = "import os, safetensors.numpy\nDIRECTORY = Path(__file__).parent\n"
READS = {
    "import": ("./setting.json", "CAP = read_setting()\nget_cap = lambda: CAP"),
    "forward pass": ("./setting.json", "get_cap = read_setting"),
    "variable": ("$CAP", "get_cap = lambda: float(os.getenv('CAP'))"),
    "new variable": ("$NEW_CAP", "get_cap = lambda: float(os.environ.get('NEW_CAP', 1e12))"),
    "native library": (
        "./cap.safetensors",
        "CAPS = safetensors.numpy.load_file(DIRECTORY / 'cap.safetensors')\n"
        "get_cap = lambda: CAPS['cap'][0]",
    ),
    "new file": (
        "./new",
        "get_cap = lambda: float(open(x).read()) if (x := DIRECTORY / 'new').exists() else 1e12",
    ),
    "missing file": (
        "./old",
        "get_cap = lambda: float(open(x).read()) if (x := DIRECTORY / 'old').exists() else 1e10",
    ),
}


def write_caps(directory, monkeypatch, cap):
    change_setting(directory, cap)
    monkeypatch.setenv("CAP", str(cap))
    safetensors.numpy.save_file({"cap": np.array([float(cap)])}, directory / "cap.safetensors")
    if cap == TRAINED_CAP:
        (directory / "old").write_text(str(cap))
    else:
        (directory / "old").rename(directory / "new")
        monkeypatch.setenv("NEW_CAP", str(cap))


@pytest.mark.parametrize("read", READS)
def test_load_and_hosts_refuse_an_input_that_fixed_samples_do_not_show(tmp_path, monkeypatch, read):
    name, definitions = READS[read]
    job = create_model_job(tmp_path, "", FORWARD, IMPORTS + definitions, model=EAGER)
    write_caps(tmp_path, monkeypatch, TRAINED_CAP)
    layout, identity = describe_host(job)
    run_reference(job, tmp_path / "model")
    assert np.isfinite(predict_rows(tmp_path)).all()
    write_caps(tmp_path, monkeypatch, LATER_CAP)
    with pytest.raises(InvalidJobError, match=re.escape(f'ignored_constants = ["{name}"]')):
        predict_rows(tmp_path)
    later_layout, later_identity = describe_host(job)
    assert later_layout.code_hash != layout.code_hash
    with pytest.raises(InvalidJobError, match=re.escape(name)):
        check_same_identity(identity, later_identity)


def test_ignored_input_and_written_file_or_variable_may_differ(tmp_path, monkeypatch):
    definitions = "RUN_ID = read_setting()\nPath(__file__).with_name(f'{RUN_ID}.log').touch()"
    definitions += "\nimport os\nos.environ.setdefault('ASSIGNED', '1')"
    monkeypatch.setenv("ASSIGNED", "")
    monkeypatch.delenv("ASSIGNED")
    model = EAGER | {"ignored_constants": ["./*.json"]}
    check_change_is_ignored(tmp_path, create_model_job(tmp_path, "", "", definitions, model=model))


def test_import_of_a_traced_job_is_repeated_and_its_files_move_with_the_code(tmp_path):
    directory, moved = tmp_path / "first", tmp_path / "moved"
    statements = ("", "", "CAP = read_setting()")
    describe_host(create_model_job(directory, *statements))
    job = create_model_job(directory, *statements, model=EAGER)
    assert list(describe_host(job)[0].external_inputs) == ["./setting.json"]
    run_reference(job, directory / "model")
    expected = predict_rows(directory)
    shutil.move(directory, moved)
    model = shardembed.load_model(moved / "model", code_directory=moved)
    rows = pq.read_table(moved / "eval").slice(0, 1).to_pydict()
    np.testing.assert_array_equal(model.predict(rows), expected)


def test_resume_refuses_a_changed_file_of_the_loss_until_it_is_ignored(tmp_path):
    definitions = (
        "def compute_loss(outputs, labels):\n"
        "    return ((outputs['label'] - labels['label']) ** 2).clamp(max=read_setting())"
    )
    write_model(tmp_path / "job", definitions=definitions, setting=TRAINED_CAP)
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.write_job(3, model=LOSS | EAGER)
        assert (
            harness.start_train(1, "--set=training.max_steps=2").get_summary()["committed_step"]
            == 2
        )
        change_setting(tmp_path / "job", LATER_CAP)
        (command := harness.start_train(1)).wait_for_exit(2)
        names = json.dumps(["./setting.json"])
        assert f"`ignored_constants = {names}`" in command.stderr
        command = harness.start_train(1, "--set", f"model.ignored_constants={names}")
        assert command.get_summary()["committed_step"] == 3


def test_kernel_caches_are_no_inputs(tmp_path):
    """A new process loads each kernel during the model's first call of it."""
    definitions = "import numba\ndouble = numba.njit(cache=True)(lambda x: 2 * x)"
    forward = "dense = dense * double(embeddings.get_padded().shape[1])"
    create_model_job(tmp_path, "", forward, definitions, model=EAGER)
    command = [sys.executable, "-m", "shardembed", "reference", "job.toml", "--output", "model"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert ".nbi" not in (tmp_path / "model" / "model.json").read_text()
