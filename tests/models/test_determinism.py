import subprocess
import sys

import pytest

from shardembed.errors import InvalidJobError
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model
from tests.support.jobs import create_job
from tests.support.models import create_runner

MODEL_SOURCE = """
from torch import nn
from .scale import get_scale

class Model(nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.linear = nn.Linear(spec.padded_width, 1)

    def forward(self, dense, embeddings):
        return self.linear(embeddings.get_padded()) * get_scale(len(dense))
"""


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("numpy_random", "not deterministic: the loss"),
        ("global_counter", "not deterministic"),
        ("initialization", "different initial values"),
        ("late_counter", "hidden state: attribute 'call_count'"),
        ("tensor_attribute", "hidden state: attribute 'average'"),
        ("temporary_buffer", "hidden state: attribute 'temporary'"),
        ("parameter_write", "writes to parameter 'last.weight'"),
        ("constant_write", "changes 'minimum'"),
        ("exception", r"ZeroDivisionError: example \(.*models.py, line \d+\)"),
        ("output_shape", r"shape \[1, 1\] for 8 samples"),
        ("float64", "'first.weight' has dtype torch.float64"),
        ("lazy", "lazy module"),
        ("shared_storage", "share memory"),
    ],
)
def test_faulty_model_is_refused_before_training(tmp_path, fault, message):
    with pytest.raises(InvalidJobError, match=message):
        describe_model(create_runner(tmp_path, "FaultyModel", {"kwargs": {"fault": fault}}))


@pytest.mark.parametrize(
    ("factory", "kwargs"),
    [("FaultyModel", {"fault": "harmless_cache"}), ("NormalizedModel", {}), ("SqueezedModel", {})],
)
def test_caches_dropout_buffers_and_squeezed_outputs_are_accepted(tmp_path, factory, kwargs):
    runner = create_runner(tmp_path, factory, {"kwargs": kwargs})
    assert describe_model(runner) == describe_model(DenseRunner(runner.job))


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ({"factory": "absent_module:build"}, "No module named 'absent_module'"),
        ({"factory": "tests.support.models:absent"}, "no attribute 'absent'"),
        ({"factory": "builtins:str"}, "returned str"),
        ({"factory": "tests.support.models:LinearModel", "kwargs": {"depth": 1}}, "'depth'"),
        (
            {"loss": "tests.support.models:compute_reduced_loss", "raw_outputs": []},
            'reduction="none"',
        ),
    ],
)
def test_invalid_reference_is_explained(tmp_path, model, message):
    with pytest.raises(InvalidJobError, match=message):
        describe_model(create_runner(tmp_path, model=model))


def test_fingerprint_covers_imported_code_but_not_comments_or_paths(tmp_path):
    def get_fingerprint(name, expression, seed=1):
        package = tmp_path / name / "ranking"
        package.mkdir(parents=True)
        (package / "__init__.py").touch()
        (package / "model.py").write_text(MODEL_SOURCE)
        (package / "scale.py").write_text(f"def get_scale(count):\n    return {expression}\n")
        job = create_job(package.parent, model={"factory": "ranking.model:Model"}, seed=seed)
        return describe_model(DenseRunner(job)).fingerprint

    original = get_fingerprint("original", "1")
    assert get_fingerprint("commented", "1  # A comment.") == original
    assert get_fingerprint("unreached_branch", "1 if count < 1000 else 2") != original
    assert get_fingerprint("reseeded", "1", seed=2) != original


def test_agent_side_modules_do_not_import_torch():
    modules = [
        "models.layout",
        "models.user_modules.environment",
        "models.evaluation.metrics",
        "numerics.progress",
    ]
    imports = "; ".join(f"import shardembed.{name}" for name in modules)
    script = f"import sys; {imports}; print('torch' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "False"
