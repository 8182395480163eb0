import json
import subprocess
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[2] / "examples/delta_din/three_nights.py"


def test_three_nights_are_published_and_served(tmp_path):
    output = subprocess.check_output([sys.executable, SCRIPT_PATH, tmp_path], text=True)
    reports = list(map(json.loads, output.splitlines()))
    assert len(reports) == 3
    for report in reports:
        assert report["auc"] > 0.65 and 0.8 < report["calibration"] < 1.25
        assert report["serving_difference"] < 1e-6
