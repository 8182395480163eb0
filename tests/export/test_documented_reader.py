"""The NumPy reader in docs/export-format.md, with the row counts of the largest tables."""

import re
from pathlib import Path

import numpy as np
import pytest

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "export-format.md"


@pytest.mark.parametrize("row_count", [1009, 5 * 10**9, 2**40])
def test_documented_row_ids_do_not_overflow(row_count):
    multiplier = 3**23 % row_count
    entry = {
        "position_start": row_count - 100,
        "position_stop": row_count,
        "row_multiplier": multiplier,
    }
    variables = {"np": np, "entry": entry, "row_count": row_count}
    lines = re.findall(r"^ +((?:positions|rows) = .*)$", MANUAL_PATH.read_text(), re.MULTILINE)
    exec("\n".join(lines), variables)
    assert variables["rows"].dtype == np.int64
    positions = [row * multiplier % row_count for row in variables["rows"].tolist()]
    assert positions == list(range(row_count - 100, row_count))
