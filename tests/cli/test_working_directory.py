import subprocess
import sys
from pathlib import Path

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference
from tests.support.jobs import write_job


def test_scoring_imports_nothing_from_the_working_directory(tmp_path):
    run_reference(load_job(write_job(tmp_path / "job")), tmp_path / "model")
    for name in ("tokenize", "numpy", "signal"):
        (tmp_path / f"{name}.py").write_text("open('executed', 'w').close()\n")
    program = Path(sys.executable).with_name("shardembed")
    for arguments in (["evaluate", "model"], ["predict", "model", "job/eval", "--output", "a.csv"]):
        result = subprocess.run([program, *arguments], cwd=tmp_path, capture_output=True, text=True)
        assert not (tmp_path / "executed").exists()
        assert result.returncode == 0, result.stderr
