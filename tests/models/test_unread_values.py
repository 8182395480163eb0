"""A value that the code does not read may change. One that it reads for any input may not."""

import numpy as np
import pytest

from shardembed.cluster.common.identity import check_same_identity
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.models.test_constant_identity import (
    LATER_CAP,
    TRAINED_CAP,
    change_setting,
    describe_host,
)
from tests.models.test_object_inspection import predict_rows
from tests.support.stateful_models import create_model_job

DICTIONARY = "CONFIG = {'scale': 2, 'value': read_setting()}"
DATACLASS = """
@dataclasses.dataclass(frozen=True, slots=True)
class Config:
    scale: int
    value: int
    def get_value(self): return self.value
CONFIG = Config(2, read_setting())
"""
COMPARES_ARGUMENT = pytest.mark.xfail(
    strict=True, raises=InvalidJobError, reason="A function's argument is compared in full"
)


@pytest.mark.parametrize(
    ("definitions", "constructor", "expression"),
    [
        (DICTIONARY, "", "CONFIG['scale']"),
        (DICTIONARY, "", "CONFIG.get('scale') + CONFIG.get('offset', 0)"),
        (DICTIONARY, "self.config = CONFIG", "self.config['scale']"),
        (DATACLASS, "", "CONFIG.scale"),
        ("ALL = {'a': types.SimpleNamespace(b=2, c=read_setting())}", "", "ALL['a'].b"),
        ("INDICES = {'a': read_setting()}", "", "len(INDICES)"),
        ("", "self.run_id = read_setting()", "2"),
        pytest.param(DICTIONARY, "", "(lambda x: x['scale'])(CONFIG)", marks=COMPARES_ARGUMENT),
    ],
)
def test_unread_value_may_change(tmp_path, definitions, constructor, expression):
    job = create_model_job(tmp_path, constructor, f"extra = {expression}", definitions)
    run_reference(job, tmp_path / "model")
    identity, expected = describe_host(job)[1], predict_rows(tmp_path)
    change_setting(tmp_path, 5)
    np.testing.assert_array_equal(predict_rows(tmp_path), expected)
    check_same_identity(identity, describe_host(job)[1])


@pytest.mark.parametrize(
    ("definitions", "expression"),
    [
        (DICTIONARY, "CONFIG['value'] if len(dense) == 12345 else CONFIG['scale']"),
        (DICTIONARY, "CONFIG['scale'] * max(CONFIG.values())"),
        (DICTIONARY, "CONFIG['value' if len(dense) else 'scale']"),
        (DICTIONARY, "(CONFIG if len(dense) else {})['value'] * CONFIG['scale']"),
        (DICTIONARY, "CONFIG.get('VALUE'.lower())"),
        (DATACLASS, "CONFIG.scale * CONFIG.get_value()"),
        (
            DICTIONARY + "\nclass Limit:\n    def __init__(self): self.cap = CONFIG['value']",
            "CONFIG['scale'] * Limit().cap",
        ),
        ("ITEMS = [0] * int(read_setting() // 10**10)", "len(ITEMS) * 1e10"),
    ],
)
def test_read_value_is_compared_without_an_effect_on_probes(tmp_path, definitions, expression):
    forward = f"dense = dense.clamp(max={expression})"
    job = create_model_job(tmp_path, "", forward, definitions, setting=TRAINED_CAP)
    run_reference(job, tmp_path / "model")
    identity = describe_host(job)[1]
    change_setting(tmp_path, LATER_CAP)
    with pytest.raises(InvalidJobError, match="differs from its value in training"):
        predict_rows(tmp_path)
    with pytest.raises(InvalidJobError, match="constant 'stateful_ranking:"):
        check_same_identity(identity, describe_host(job)[1])
