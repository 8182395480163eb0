"""PyTorch reports a failed allocation as RuntimeError, whose cause may be on one host only."""

import pickle

import pytest
import torch

from shardembed.cluster.common.failures import classify_error
from shardembed.errors import InvalidJobError
from shardembed.models.user_modules.user_code import report_model_errors
from shardembed.workers.calls import convert_error


@pytest.mark.parametrize(("element_count", "expected_kind"), [(1 << 58, "host"), (-1, "fatal")])
def test_failed_allocation_in_the_model_is_a_host_fault(element_count, expected_kind):
    with pytest.raises(InvalidJobError) as raised, report_model_errors("the model"):
        torch.empty(element_count)
    error = pickle.loads(pickle.dumps(convert_error(raised.value)))
    assert classify_error(error, []).kind == expected_kind
