"""Known issue: the determinism check refuses a stateless TorchScript function."""

import pytest

from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job

SCRIPTED_ACTIVATION = """
@torch.jit.script
def compute_swish(values):
    return values * torch.sigmoid(values)
"""


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="Later calls use an optimized graph")
def test_scripted_activation_is_accepted(tmp_path):
    forward = "extra = compute_swish(100 * embeddings['item']).sum(1)"
    job = create_model_job(tmp_path, "pass", forward, SCRIPTED_ACTIVATION)
    run_reference(job, tmp_path / "model")
