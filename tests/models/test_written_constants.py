"""A model's identity has the values of constants that it writes to, and of opaque arguments."""

import pytest

from shardembed.cluster.common.resume import check_same_constants
from shardembed.errors import InvalidJobError
from tests.support.model_changes import (
    LOSS,
    TRAINED_CAP,
    check_change_is_ignored,
    check_hosts_differ,
)
from tests.support.stateful_models import create_model_job

# Only a dense value above 1, which no fixed sample has, selects the second element.
CONSTANTS = [
    "torch.FloatTensor([1, CAP]).clamp_(min=0.05)",
    "torch.from_numpy(np.float32([1, CAP])).div_(2)",
    "torch.FloatTensor([1, CAP]).unsqueeze_(0)[0]",
    "torch.tensor(collections.UserList([1.0, CAP]))",
    "nn.functional.triplet_margin_with_distance_loss(*torch.eye(2).expand(3, 2, 2), swap=True, "
    "distance_function=lambda x, y: (x @ torch.tensor([0.0, CAP])).clamp(max=0), reduction='none')",
]
DEFINITIONS = "import collections\nCAP = read_setting()\n"


@pytest.mark.parametrize(
    ("constant", "is_loss"),  # A scoring graph cannot have an opaque argument.
    [*((each, True) for each in CONSTANTS), *((each, False) for each in CONSTANTS[:3])],
)
def test_changed_value_is_another_model(tmp_path, constant, is_loss):
    forward, definitions = f"extra = {constant}[(dense[:, 0] > 1).long()]", DEFINITIONS
    if is_loss:
        definitions += "def compute_loss(outputs, labels):\n"
        definitions += f"    return outputs['label'] * {constant}[(labels['label'] > 1).long()]"
    arguments = (tmp_path, "", "" if is_loss else forward, definitions)
    job = create_model_job(*arguments, setting=TRAINED_CAP, model=LOSS if is_loss else None)
    layouts = check_hosts_differ(tmp_path, job)
    with pytest.raises(InvalidJobError, match="constant"):
        check_same_constants(*layouts)


def test_overwritten_values_are_ignored(tmp_path):
    """They stand for the memory of `torch.empty`, which differs in each process."""
    constructor = "self.scratch = torch.full((99, 2), float(CAP))"
    forward = (
        "rows = self.scratch[: len(dense)]\n"
        "rows[:, 0], rows[:, 1] = dense[:, 1], 2\n"
        "pair = torch.FloatTensor([CAP, 3])\npair[0] = 1\n"
        "extra = rows.clone() @ pair + torch.FloatTensor(2).zero_().sum()"
    )
    job = create_model_job(tmp_path, constructor, forward, DEFINITIONS, setting=TRAINED_CAP)
    check_change_is_ignored(tmp_path, job)
