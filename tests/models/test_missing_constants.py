"""A load restores or refuses a constant that only training or only the loaded model has."""

import numpy as np
import pytest
import torch
from torch import nn

from shardembed.cluster.common.identity import check_same_identity
from shardembed.errors import InvalidJobError
from shardembed.models import constants
from shardembed.models.layout import LEGACY_PROBE_COUNT
from shardembed.reference.trainer import run_reference
from tests.models.test_constant_identity import TRAINED_CAP, change_setting, describe_host
from tests.models.test_object_inspection import LOSS, predict_rows
from tests.support.stateful_models import create_model_job

CAP_FORWARD = "extra = dense[:, 0].clamp(max=float({} or 1e30)) / 1e12\ndense = dense.clamp(-1, 1)"
CAP_CONFIG = {"run_id": 1, "cap": TRAINED_CAP}
LIBRARY_SUBCLASS = "class Block(nn.Linear): pass"
OPTIONAL_TENSOR = "read_setting() and torch.tensor(float(read_setting()))"
# The definitions, the constructor, the expression of the cap, and two settings.
OPTIONAL_CAPS = {
    f"{owner}_{name}": (*code, [CAP_CONFIG, {"run_id": 2} | entries])
    for owner, code in {
        "attribute": ("", "self.config = read_setting()", "self.config.get('cap')"),
        "variable": ("CONFIG = read_setting()", "", "CONFIG.get('cap')"),
    }.items()
    for name, entries in {"null": {"cap": None}, "string": {"cap": "inf"}, "absent": {}}.items()
} | {
    "empty_variable": ("CONFIG = read_setting()", "", "CONFIG.get('cap')", [CAP_CONFIG, {}]),
    "tensor_attribute": ("", f"self.cap = {OPTIONAL_TENSOR}", "self.cap", [TRAINED_CAP, None]),
    "tensor_variable": (f"CAP = {OPTIONAL_TENSOR}", "", "CAP", [TRAINED_CAP, None]),
    "library_layer": (
        LIBRARY_SUBCLASS,
        "self.block = Block(1, 1).requires_grad_(False)\nself.block.config = read_setting()",
        "self.block.config['cap']",
        [{"cap": TRAINED_CAP}, {"cap": None}],
    ),
    "layer": (
        "",
        "self.limit = nn.Hardtanh(0, read_setting()) if read_setting() else nn.Identity()",
        "self.limit(torch.tensor(1e30))",
        [TRAINED_CAP, None],
    ),
}


def check_load_is_refused(directory, definitions, constructor, cap, settings):
    forward = CAP_FORWARD.format(cap)
    job = create_model_job(directory, constructor, forward, definitions, setting=settings[0])
    run_reference(job, directory / "model")
    predict_rows(directory)
    change_setting(directory, settings[1])
    with pytest.raises(InvalidJobError, match="differs from its value in training"):
        predict_rows(directory)


def check_scores_are_equal(directory, job, later_setting):
    run_reference(job, directory / "model")
    expected = predict_rows(directory, dense_0=[2e12])
    change_setting(directory, later_setting)
    np.testing.assert_array_equal(predict_rows(directory, dense_0=[2e12]), expected)


@pytest.mark.parametrize("direction", [1, -1], ids=["removed", "added"])
@pytest.mark.parametrize("name", OPTIONAL_CAPS)
def test_load_refuses_an_added_or_removed_constant(tmp_path, name, direction):
    *code, settings = OPTIONAL_CAPS[name]
    check_load_is_refused(tmp_path, *code, settings[::direction])


def test_load_refuses_a_number_attribute_that_was_none(tmp_path):
    constructor = "self.cap = read_setting()"
    check_load_is_refused(tmp_path, "", constructor, "self.cap", [None, TRAINED_CAP])


@pytest.mark.parametrize("cap", ["self.cap", "CACHE.setdefault(0, 1) and self.cap"])
def test_load_refuses_a_number_attribute_that_is_none(tmp_path, cap):
    constructor = "self.cap = read_setting()"
    check_load_is_refused(tmp_path, "CACHE = {}", constructor, cap, [TRAINED_CAP, None])


LAZY_CACHES = """
import copy, functools
class Config:
    def __init__(self): self.cap = read_setting()
    @functools.cached_property
    def ones(self): return torch.ones(1)
class Cache(nn.Module):
    def __init__(self):
        super().__init__()
        self.length = self.ones = None
    def forward(self):
        if self.length is None: self.length, self.ones = 1, torch.ones(1)
        return self.ones
CONFIG, LAYER, SCALES = Config(), Cache(), {}
"""
# The constructor and the forward pass.
CACHE_USES = {
    "shared_layer": ("self.cache = LAYER", "extra = self.cache()"),
    "copied_layer": ("self.cache = copy.deepcopy(LAYER)", "extra = LAYER() + self.cache()"),
    "copied_config": ("self.config = copy.deepcopy(CONFIG)", "extra = CONFIG.ones"),
    "copied_number": (
        "self.scale = SCALES.get(20)",
        "extra = self.scale or SCALES.setdefault(20, 0.5)",
    ),
}


@pytest.mark.parametrize("is_legacy", [False, True])
@pytest.mark.parametrize("name", CACHE_USES)
def test_load_accepts_a_cache_that_training_filled(tmp_path, monkeypatch, name, is_legacy):
    if is_legacy:
        scales = constants.PROBE_DENSE_SCALES[:LEGACY_PROBE_COUNT]
        monkeypatch.setattr(constants, "PROBE_DENSE_SCALES", scales)
    job = create_model_job(tmp_path, *CACHE_USES[name], LAZY_CACHES)
    check_scores_are_equal(tmp_path, job, 0)


def test_cache_of_a_config_does_not_hide_its_missing_number(tmp_path):
    cap = "len(self.config.ones) and self.config.cap"
    check_load_is_refused(tmp_path, LAZY_CACHES, "self.config = Config()", cap, [TRAINED_CAP, None])


# The definitions, the constructor and the forward pass.
INEFFECTIVE_VALUES = {
    "unread_number": ("", "self.run_id = read_setting()", ""),
    "unread_optional_attribute": ("", "if read_setting(): self.run_id = 1", ""),
    "initial_value": (
        "",
        f"self.initial = {OPTIONAL_TENSOR}\n"
        "if self.initial is not None: self.head.bias.data.copy_(self.initial)",
        "",
    ),
    "shared_cache": ("CACHE = {}", "self.cache = CACHE", "self.cache[len(dense)] = torch.ones(1)"),
    "shared_training_cache": (
        "CACHE = {'mask': None}",
        "self.cache = CACHE",
        "if self.training: self.cache['mask'] = torch.ones(1)",
    ),
    "training_counter": ("COUNTS = {'calls': 0}", "", "COUNTS['calls'] += self.training"),
    "length_of_strings": ("NAMES = ['a', 'b']", "", "extra = len(NAMES)"),
    "module_level_layer": (
        "class Cache(nn.Module):\n"
        "    def __init__(self):\n        super().__init__()\n"
        "        self.length = self.ones = None\n"
        "    def forward(self):\n"
        "        if self.length is None: self.length, self.ones = 1, torch.ones(1)\n"
        "        return self.ones\nCACHE = Cache()",
        "self.cache = CACHE",
        "extra = self.cache()",
    ),
    "large_varying_number": ("import time", "self.start = time.time_ns()", "str(self.start)"),
}


@pytest.mark.parametrize("settings", [(1, None), (None, 1)], ids=["removed", "added"])
@pytest.mark.parametrize("name", INEFFECTIVE_VALUES)
def test_load_accepts_an_added_or_removed_value_without_an_effect(tmp_path, name, settings):
    definitions, constructor, forward = INEFFECTIVE_VALUES[name]
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=settings[0])
    check_scores_are_equal(tmp_path, job, settings[1])


@pytest.mark.parametrize(
    ("definitions", "constructor", "cap"),
    [
        ("", "self.config = read_setting()", "self.config['cap']"),
        ("CONFIG = types.SimpleNamespace(**read_setting())", "", "CONFIG.cap"),
    ],
)
@pytest.mark.parametrize("config", [CAP_CONFIG, {"cap": None}])
def test_config_may_gain_an_unread_key(tmp_path, definitions, constructor, cap, config):
    forward = CAP_FORWARD.format(cap)
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=config)
    identity = describe_host(job)[1]
    check_scores_are_equal(tmp_path, job, config | {"retry_count": 3})
    check_same_identity(identity, describe_host(job)[1])
    change_setting(tmp_path, {"cap": 10**10, "retry_count": 3})
    with pytest.raises(InvalidJobError, match="differs from its value in training"):
        predict_rows(tmp_path)


@pytest.mark.parametrize("direction", [1, -1], ids=["removed", "added"])
def test_load_accepts_other_attributes_of_a_pytorch_release(tmp_path, monkeypatch, direction):
    names, later_names = (["in_features", "out_features"], ["in_features"])[::direction]
    monkeypatch.setattr(nn.Linear, "__constants__", names)
    run_reference(create_model_job(tmp_path), tmp_path / "model")
    monkeypatch.setattr(nn.Linear, "__constants__", later_names)
    assert np.isfinite(predict_rows(tmp_path)).all()


def test_load_accepts_a_number_variable_of_the_model_and_the_loss(tmp_path):
    definitions = (
        "SCALE = 2.0\ndef compute_loss(outputs, labels):\n"
        "    return SCALE * (outputs['label'] - labels['label']) ** 2"
    )
    job = create_model_job(tmp_path, "", "extra = SCALE", definitions, model=LOSS)
    check_scores_are_equal(tmp_path, job, 0)


@pytest.mark.parametrize("create_context", [torch.enable_grad, torch.no_grad])
@pytest.mark.parametrize(
    "constructor",
    [
        "self.head = nn.utils.spectral_norm(self.head)",
        "self.head = nn.utils.parametrizations.weight_norm(self.head)",
        "self.template = self.head.bias * 2",
    ],
)
def test_load_accepts_tensors_derived_from_parameters(tmp_path, constructor, create_context):
    constructor = f"self.template = torch.ones(1)\n{constructor}"
    job = create_model_job(tmp_path, constructor, "extra = len(self.template)")
    run_reference(job, tmp_path / "model")
    with create_context():
        assert np.isfinite(predict_rows(tmp_path)).all()


SEQUENCE_TABLE = {"name": "history", "num_embeddings": 9, "embedding_dim": 8, "pooling": "none"}
SEQUENCE_OPTIONS = {"tables": [SEQUENCE_TABLE | {"max_length": 20}]}
ENCODER = (
    "layer = nn.TransformerEncoderLayer(8, 2, 32, batch_first=True)\n"
    "self.encoder = nn.TransformerEncoder(layer, 3)\n"
)
LIMIT_FORWARD = """vectors, mask = (each[:, {}] for each in embeddings.get_sequence('history'))
is_padding = ~mask & (torch.arange(mask.shape[1]) > 0)
extra = self.encoder(vectors, src_key_padding_mask=is_padding)[:, 0, 0]"""


@pytest.mark.parametrize("limits", [(None, 5), (5, None), (5, 10)])
@pytest.mark.parametrize(
    ("definitions", "constructor", "index"),
    [
        ("CONFIG = {'limit': read_setting()}", "", ":CONFIG['limit']"),
        ("LIMIT = read_setting()", "", ":LIMIT"),
        ("", "self.window = slice(read_setting())", "self.window"),
    ],
)
def test_load_refuses_another_length_limit(tmp_path, definitions, constructor, index, limits):
    statements = (ENCODER + constructor, LIMIT_FORWARD.format(index), definitions)
    job = create_model_job(tmp_path, *statements, setting=limits[0], job_options=SEQUENCE_OPTIONS)
    check_scores_are_equal(tmp_path, job, limits[0] or 20)  # `max_length` is equivalent to None.
    change_setting(tmp_path, limits[1])
    with pytest.raises(InvalidJobError, match="differs from its value in training"):
        predict_rows(tmp_path)


def test_extreme_dense_values_enter_no_other_branch(tmp_path):
    forward = "if dense.abs().max() > 1e13: Path(__file__).with_name('alert').touch()"
    check_scores_are_equal(tmp_path, create_model_job(tmp_path, "", forward), 0)
    assert not (tmp_path / "alert").exists()


def test_extreme_dense_values_are_not_compared_with_other_arithmetic(tmp_path):
    """The setting simulates a CPU with other rounding errors, whose integer casts saturate."""
    forward = "extra = (1e-5 + (dense[:, 0] > 1e13)) * IS_OTHER_CPU\ndense = dense.tanh()"
    job = create_model_job(tmp_path, "", forward, "IS_OTHER_CPU = read_setting()")
    run_reference(job, tmp_path / "model")
    expected = predict_rows(tmp_path)
    change_setting(tmp_path, 1)
    np.testing.assert_allclose(predict_rows(tmp_path), expected, atol=1e-5)


def test_load_accepts_a_cache_that_only_full_sequences_extend(tmp_path):
    forward = (
        "length = int(embeddings.get_lengths('history').max())\n"
        "if length >= len(CACHE['positions']): CACHE['positions'] = torch.arange(length + 1)\n"
        "extra = CACHE['positions'][embeddings.get_lengths('history')]"
    )
    definitions = "CACHE = {'positions': torch.arange(8)}"
    job = create_model_job(tmp_path, "", forward, definitions, job_options=SEQUENCE_OPTIONS)
    check_scores_are_equal(tmp_path, job, 0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no probe has this value")
def test_load_refuses_a_new_constant_that_affects_one_input_value(tmp_path):
    cap = "float((dense == (self.code or math.nan)).any())"
    check_load_is_refused(tmp_path, "", "self.code = read_setting()", cap, [None, 77])


OUTLIER_BRANCH = "if dense.abs().max() > 1e9: dense = dense.clamp(-1e9, 1e9)"


def test_interrupted_probe_restores_the_default_dtype(tmp_path, request):
    request.addfinalizer(lambda: torch.set_default_dtype(torch.float32))
    forward = (
        "dense = dense - torch.tensor([0.5])\ntorch.set_default_dtype(torch.float64)\n"
        f"{OUTLIER_BRANCH}\ntorch.set_default_dtype(torch.float32)"
    )
    check_scores_are_equal(tmp_path, create_model_job(tmp_path, "", forward), 0)


@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="The probe skips the reset")
def test_interrupted_probe_restores_a_module_variable(tmp_path):
    forward = f"assert not SCOPES\nSCOPES.append('clamp')\n{OUTLIER_BRANCH}\nSCOPES.pop()"
    check_scores_are_equal(tmp_path, create_model_job(tmp_path, "", forward, "SCOPES = []"), 0)
