"""Known issues: valid models that release 0.4.0 accepted and that the model check refuses."""

import numpy as np
import pytest

from shardembed.cluster.common.identity import check_same_identity
from shardembed.cluster.common.resume import check_same_constants
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.models.test_constant_identity import change_setting, describe_host
from tests.models.test_object_inspection import predict_rows
from tests.support.stateful_models import create_model_job

NAMED_TUPLE = """
import typing
class Config(typing.NamedTuple):
    scale: int
    run_id: int
"""


@pytest.mark.xfail(
    strict=True, raises=InvalidJobError, reason="Number attributes and tuples are always compared"
)
@pytest.mark.parametrize("operation", ["join", "resume"])
@pytest.mark.parametrize(
    "statements",
    [
        ("self.run_id = read_setting()", "pass"),
        ("self.config = Config(2, read_setting())", "extra = self.config.scale", NAMED_TUPLE),
    ],
    ids=["number_attribute", "named_tuple"],
)
def test_unread_run_id_may_change(tmp_path, statements, operation):
    job = create_model_job(tmp_path, *statements)
    layout, identity = describe_host(job)
    change_setting(tmp_path, 5)
    later_layout, later_identity = describe_host(job)
    if operation == "join":
        check_same_identity(identity, later_identity)
    else:
        check_same_constants(layout, later_layout)


@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="A list is compared in its order")
def test_load_accepts_a_reordered_list_with_equal_scores(tmp_path):
    """The setting simulates the iteration order of a set of strings in another process."""
    constructor = "self.indices = [1, 0] if read_setting() else [0, 1]"
    job = create_model_job(tmp_path, constructor, "extra = dense[:, self.indices].sum(1)")
    run_reference(job, tmp_path / "model")
    expected = predict_rows(tmp_path)
    change_setting(tmp_path, 1)
    np.testing.assert_array_equal(predict_rows(tmp_path), expected)


def test_unread_attribute_reveals_a_changed_slice(tmp_path):
    constructor = (
        "config = {'limit': read_setting()}\n"
        "self.limit = config['limit']\nself.window = slice(config['limit'])"
    )
    forward = "extra = (torch.arange(20)[self.window] < embeddings.get_lengths('item')[:, None])"
    job = create_model_job(tmp_path, constructor, f"{forward}.sum(1)", setting=5)
    identity = describe_host(job)[1]
    change_setting(tmp_path, 10)
    with pytest.raises(InvalidJobError, match="'limit'"):
        check_same_identity(identity, describe_host(job)[1])
