"""`torch.jit.script` has no effect on the code of a model."""

import pytest

from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job

SCRIPTED_ACTIVATION = """
@torch.jit.script
def compute_swish(values):
    return values * torch.sigmoid(values)
"""


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_scripted_activation_is_accepted(tmp_path):
    forward = "extra = compute_swish(100 * embeddings['item']).sum(1)"
    job = create_model_job(tmp_path, "pass", forward, SCRIPTED_ACTIVATION)
    plain_definitions = SCRIPTED_ACTIVATION.replace("@torch.jit.script", "")
    plain_job = create_model_job(tmp_path / "plain", "pass", forward, plain_definitions)
    assert run_reference(job)["model_digest"] == run_reference(plain_job)["model_digest"]
