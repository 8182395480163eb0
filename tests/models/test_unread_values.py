"""A value that no pass reads may change between hosts, resumes and loads."""

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch

import shardembed
from shardembed.cluster.common.identity import check_same_identity
from shardembed.reference.trainer import run_reference
from tests.support.model_changes import (
    DATACLASS,
    DICTIONARY,
    EAGER,
    LOSS,
    change_setting,
    check_change_is_ignored,
    check_scores_are_equal,
    describe_host,
    predict_rows,
)
from tests.support.stateful_models import create_model_job

LOGGING = """
CONFIG.update(copy=read_setting())
CONFIG['duration'] = read_setting()
OFFSET = CONFIG['scale'] / 2
RUN_NAME = f"run-{CONFIG['value']}"
def log_run(): print(RUN_NAME, json.dumps(CONFIG), getattr(torch, '__version__'))
"""
BLOCK = """
class Block(nn.Module):
    def __init__(self, config: Config):
        super(Block, self).__init__()
        self.config = config
    def forward(self, inputs): return inputs * self.config.scale
    def save(self, path): torch.save(self.config, path)
"""
NAMED_TUPLE = """
import typing
class Config(typing.NamedTuple):
    scale: int
    run_id: int
"""


@pytest.mark.parametrize(
    ("definitions", "constructor", "expression"),
    [
        (DICTIONARY, "", "CONFIG['scale']"),
        (DICTIONARY, "", "CONFIG.get('scale') + CONFIG.get('offset', 0)"),
        (DICTIONARY, "self.config = CONFIG", "self.config['scale']"),
        (DATACLASS, "", "CONFIG.scale"),
        ("ALL = {'a': types.SimpleNamespace(b=2, c=read_setting())}", "", "ALL['a'].b"),
        ("INDICES = {'a': read_setting()}", "", "len(INDICES)"),
        ("", "self.scratch = np.empty(5)\nself.scratch[0] = read_setting()", "2"),
        (DICTIONARY, "self.config = CONFIG", "CONFIG['scale']"),
        (DICTIONARY + LOGGING, "log_run()", "CONFIG['scale'] + OFFSET"),
        (DICTIONARY, "", "sum(CONFIG['scale'] * x for x in [CONFIG['scale'] for _ in 'ab'])"),
        (
            DATACLASS + BLOCK,
            "config = CONFIG\nself.config = config\nself.block = Block(config)",
            "self.block(self.config.scale)",
        ),
        (
            "CONFIG = {'scale': 2, 'indices': {'a': read_setting()}}",
            "self.width = len(CONFIG['indices'])",
            "CONFIG['scale'] * self.width",
        ),
        (
            DATACLASS + BLOCK.replace("config:", "cfg:").replace("= config", "= cfg"),
            "config = CONFIG\nself.width, self.config = 1, config\nself.block = Block(config)",
            "self.block(self.config.scale)",
        ),
        (
            DICTIONARY,
            "self.config = {'scale': 2, 'value': int(CONFIG['value'])}",
            "self.config['scale']",
        ),
        (DATACLASS, "self.config = Config(2, value=CONFIG.value)", "self.config.scale"),
        pytest.param(DICTIONARY, "", "(lambda x: x['scale'])(CONFIG)"),
        pytest.param(
            "",
            "self.scratch = np.empty(1)\nself.scratch[0] = read_setting()",
            "float(np.add(1, 1, out=self.scratch)[0])",
        ),
        ("", "self.run_id = read_setting()", "2"),
        (NAMED_TUPLE, "self.config = Config(2, read_setting())", "self.config.scale"),
        ("", "self.noise = np.random.rand(5)", "2"),
        ("RUN = {'id': np.random.rand()}", "", "len(RUN)"),
        (
            "import os, time\nRUN = {'cap': 2, 'id': (os.getpid(), time.time())}",
            "",
            "dict(RUN)['cap']",
        ),
        ("RANK = read_setting()", "", "RANK == 0 and print(dense.mean().item()) or 2"),
    ],
)
def test_unread_value_may_change(tmp_path, definitions, constructor, expression):
    job = create_model_job(tmp_path, constructor, f"extra = {expression}", definitions)
    check_change_is_ignored(tmp_path, job)


CLASS_METHOD = "class Config:\n    @classmethod\n    def load(cls): return cls()"


LOSS_OBJECT = """
class Loss(nn.Module):
    def __init__(self, config):
        super().__init__()
        self.config = config
    def forward(self, outputs, labels):
        return self.config['scale'] * (outputs['label'] - labels['label']) ** 2
compute_loss = Loss(CONFIG)
"""


@pytest.mark.parametrize(
    ("definitions", "model"),
    [
        pytest.param("class Writer:\n    def write_report(self): import csv", None, id="import"),
        pytest.param(LOSS_OBJECT, LOSS, id="loss_object"),
        pytest.param(CLASS_METHOD, None, id="class_method"),
        pytest.param("def get_models(): return {'a': Model}", None, id="registry"),
    ],
)
def test_resume_accepts_a_changed_unread_key(tmp_path, definitions, model):
    code = ("self.config = CONFIG", "extra = self.config['scale']", f"{DICTIONARY}\n{definitions}")
    job = create_model_job(tmp_path, *code, model=model)
    identity = describe_host(job)[1]
    change_setting(tmp_path, 5)
    check_same_identity(identity, describe_host(job)[1])


PRETRAINED = "self.table = nn.Embedding.from_pretrained(VALUE, freeze=False)"


ORDINARY_OBJECTS = {
    "config_parser": (
        "import configparser\nVALUE = configparser.ConfigParser()\n"
        "VALUE.read_string('[model]\\nscale = 2\\nformat = %(asctime)s')",
        "self.section = VALUE['model']",
        "VALUE.getfloat('model', 'scale')",
    ),
    "attribute_dictionary": (
        "class Config(dict):\n    __getattr__ = dict.__getitem__\nVALUE = Config(scale=2)",
        "",
        "VALUE.scale",
    ),
    "lazy_registry": (
        "class Registry(dict):\n    def __getitem__(self, key): return 2 // key\n"
        "VALUE = Registry.fromkeys([0, 1])",
        "",
        "VALUE[1]",
    ),
    "proxy": (
        "class Proxy:\n    __class__ = property(lambda self: 1 / 0)\n    scale = 2\n"
        "VALUE = Proxy()",
        "",
        "VALUE.scale",
    ),
    "sparse_matrix": (
        "VALUE = torch.sparse_coo_tensor([[0], [3]], [2.0], (10**7, 10**7), check_invariants=True)",
        "",
        "VALUE._values()",
    ),
    "broadcast_tensor": ("VALUE = torch.tensor(2.0).expand(10**7, 10**7)", "", "VALUE[5, 5]"),
    "conjugated_tensor": ("VALUE = torch.tensor(2j).conj()", "", "VALUE.abs()"),
    "meta_tensor": ("", "self.template = torch.empty(2, device='meta')", "len(self.template)"),
    "empty_buffer": ("", "self.register_buffer('tracker', torch.empty(0))", "2"),
    "uninitialized_tensors": (
        "",
        # As with memory that holds other values in each process.
        "self.scratch = [torch.empty(9), torch.LongTensor(9)]\n"
        "if not torch.are_deterministic_algorithms_enabled():\n"
        "    for each in self.scratch: each.fill_(read_setting())",
        "len(self.scratch)",
    ),
    "unused_random_layer": ("VALUE = nn.Linear(2, 2)", "", "VALUE.in_features"),
    "local_time": ("import time\nVALUE = [time.localtime(read_setting()), 2]", "", "VALUE[1]"),
    "import_times": (
        "import time\nVALUE = types.MappingProxyType({'a': time.time(), 't0': time.monotonic()})",
        "",
        "len(VALUE)",
    ),
    "time_in_a_frozen_dictionary": (
        "import enum, time\nKey = enum.StrEnum('Key', 'BUILD')\n"
        "class Frozen(dict):\n    def __setitem__(self, *item): raise TypeError",
        "self.times = Frozen({Key.BUILD: time.time()})",
        "2",
    ),
    "time_limit": (
        "import sys, time",
        "self.start = time.time()",
        "sys.exit() if time.time() - self.start > 86400 else 2",
    ),
    "variable_of_an_uncalled_method": (
        "VALUE = [read_setting()]\nclass Layer(nn.Identity):\n    def fit(self): return VALUE",
        "self.layer = Layer()",
        "self.layer(2)",
    ),
    "shape_of_a_pretrained_matrix": (
        "VALUE = torch.ones(2, 2)",
        PRETRAINED,
        "(len(VALUE) + VALUE.size(0) + VALUE[0].numel() + VALUE.T.shape[0] - 6"
        " + VALUE.new_zeros(1) + torch.zeros_like(VALUE).sum()).type_as(VALUE).to(VALUE)",
    ),
}


@pytest.mark.parametrize("name", ORDINARY_OBJECTS)
def test_ordinary_object_trains_and_scores_as_a_literal(tmp_path, name):
    definitions, constructor, expression = ORDINARY_OBJECTS[name]
    literal_job = create_model_job(tmp_path / "literal", "", "extra = 2")
    run_reference(literal_job, tmp_path / "literal" / "model")
    job = create_model_job(tmp_path, constructor, f"extra = {expression}", definitions)
    check_change_is_ignored(tmp_path, job)
    np.testing.assert_array_equal(predict_rows(tmp_path), predict_rows(tmp_path / "literal"))


OPTIONAL_TENSOR = "read_setting() and torch.tensor(float(read_setting()))"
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
    check = check_scores_are_equal if name == "initial_value" else check_change_is_ignored
    check(tmp_path, job, settings[1])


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


CACHE_USES = {
    "shared_layer": ("self.cache = LAYER", "extra = self.cache()"),
    "copied_layer": ("self.cache = copy.deepcopy(LAYER)", "extra = LAYER() + self.cache()"),
    "copied_config": ("self.config = copy.deepcopy(CONFIG)", "extra = CONFIG.ones"),
    "copied_number": (
        "self.scale = SCALES.get(20)",
        "extra = self.scale or SCALES.setdefault(20, 0.5)",
    ),
}


@pytest.mark.parametrize("execution", ["traced", "eager"])
@pytest.mark.parametrize("name", CACHE_USES)
def test_load_accepts_a_cache_that_training_filled(tmp_path, name, execution):
    job = create_model_job(tmp_path, *CACHE_USES[name], LAZY_CACHES, model={"execution": execution})
    check_change_is_ignored(tmp_path, job, 0)


def test_initial_values_and_statistics_of_a_process_are_no_constants(tmp_path):
    definitions = "INITIAL = torch.tensor([1.0 + read_setting()])\nCALLS = {'count': 0}\nCACHE = {}"
    constructor = "self.scale = nn.Parameter(INITIAL.clone())"
    forward = (
        "CALLS['count'] += 1\n"
        "extra = self.scale * CACHE.setdefault(len(dense), torch.ones(len(dense)))"
    )
    run_reference(create_model_job(tmp_path, constructor, forward, definitions), tmp_path / "model")
    columns = pq.read_table(tmp_path / "eval" / "part-00000.parquet")
    expected = shardembed.load_model(tmp_path / "model").predict(columns)
    change_setting(tmp_path, 5)
    np.testing.assert_array_equal(
        shardembed.load_model(tmp_path / "model").predict(columns), expected
    )


@pytest.mark.parametrize(
    ("definitions", "forward"),
    [
        ("CACHE = {}", "extra = CACHE.setdefault(dense.shape[1], [1, 2])[0]"),
        ("CACHE = {0: 1}", "extra = CACHE.setdefault(dense.shape[1], 2)"),
        ("WARNED = set()", "WARNED.add('width')"),
        ("RAMP = torch.zeros(0)", "global RAMP\nif not len(RAMP): RAMP = torch.arange(2.0)"),
        ("COUNTS = {'negative': 0}", "COUNTS['negative'] += bool((dense == -9).any())"),
    ],
)
def test_export_with_a_cache_in_a_variable_scores(tmp_path, definitions, forward):
    job = create_model_job(
        tmp_path, "", forward, definitions, model=EAGER if "bool(" in forward else {}
    )
    describe_host(job)  # The cache is filled before the run starts.
    run_reference(job, tmp_path / "model")
    columns = pq.read_table(tmp_path / "eval").to_pydict()
    columns["dense_0"][0] = -9
    expected = shardembed.load_model(tmp_path / "model").predict(columns)
    for _ in range(2):
        scores = shardembed.load_model(tmp_path / "model").predict(columns)
        np.testing.assert_array_equal(scores, expected)
        change_setting(tmp_path, 0)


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
