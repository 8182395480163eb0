"""Trains a model of `stateful_models`, and then changes the setting that its code reads."""

import sys

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.cluster.common.identity import build_identity, check_same_identity
from shardembed.cluster.common.resume import check_same_constants
from shardembed.data.listing import list_dataset
from shardembed.errors import InvalidJobError
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import write_setting

# Only an input that exceeds those of all fixed samples would show the change.
TRAINED_CAP, LATER_CAP = 10**12, 10**10
DICTIONARY = "CONFIG = {'scale': 2, 'value': read_setting()}"
DATACLASS = """
@dataclasses.dataclass(frozen=True, slots=True)
class Config:
    scale: int
    value: int
    def get_value(self): return self.value
CONFIG = Config(2, read_setting())
"""
EAGER = {"execution": "eager"}
LOSS = {"loss": "stateful_ranking:compute_loss", "raw_outputs": []}


def change_setting(directory, value):
    write_setting(directory, value)
    for path in directory.glob("*.py"):  # As in a new process.
        sys.modules.pop(path.stem, None)


def describe_host(job):
    description, listing = describe_model(DenseRunner(job)), list_dataset(job, "train")
    return description.layout, build_identity(job, listing, listing, description, None)


def predict_rows(directory, **columns):
    rows = pq.read_table(directory / "eval").slice(0, 1).to_pydict()
    return shardembed.load_model(directory / "model").predict(rows | columns)


def check_scores_are_equal(directory, job, later_setting):
    run_reference(job, directory / "model")
    expected = predict_rows(directory, dense_0=[2e12])
    assert np.isfinite(expected).all()
    change_setting(directory, later_setting)
    np.testing.assert_array_equal(predict_rows(directory, dense_0=[2e12]), expected)


def check_hosts_differ(directory, job, later_setting=LATER_CAP, checks_scores=False):
    layout, identity = describe_host(job)
    if checks_scores:
        check_scores_are_equal(directory, job, later_setting)
    change_setting(directory, later_setting)
    later_layout, later_identity = describe_host(job)
    with pytest.raises(InvalidJobError, match=r"constant .* differs .*\.py, line \d+: "):
        check_same_identity(identity, later_identity)
    assert identity.get_fingerprint() != later_identity.get_fingerprint()
    assert layout.code_hash != later_layout.code_hash
    return layout, later_layout


def check_change_is_detected(directory, job, later_setting=LATER_CAP):
    """The export keeps its scores. A joining host is refused, and so is a resume on other CPUs."""
    layouts = check_hosts_differ(directory, job, later_setting, checks_scores=True)
    with pytest.raises(InvalidJobError, match="constant"):
        check_same_constants(*layouts)


def check_change_is_ignored(directory, job, later_setting=5):
    layout, identity = describe_host(job)
    check_scores_are_equal(directory, job, later_setting)
    later_layout, later_identity = describe_host(job)
    check_same_identity(identity, later_identity)
    check_same_constants(layout, later_layout)
    assert identity.get_fingerprint() == later_identity.get_fingerprint()
    assert layout.code_hash == later_layout.code_hash
