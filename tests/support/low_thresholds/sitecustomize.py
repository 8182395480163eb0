"""Python imports this at its start, if this directory is in PYTHONPATH."""

import sys

from tests.support.low_thresholds import ThresholdFinder

sys.meta_path.insert(0, ThresholdFinder())
