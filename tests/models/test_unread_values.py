"""A value that the code does not read may change. One that it reads for any input may not."""

import sys
import types

import numpy as np
import pytest

from shardembed.cluster.common.identity import check_same_identity
from shardembed.cluster.common.resume import check_same_constants
from shardembed.errors import InvalidJobError
from shardembed.models.layout import UNREAD_PREFIX
from shardembed.models.unread_values import remove_unread_values
from shardembed.reference.trainer import run_reference
from tests.models.test_constant_identity import (
    LATER_CAP,
    TRAINED_CAP,
    change_setting,
    describe_host,
)
from tests.models.test_object_inspection import LOSS, predict_rows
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
        pytest.param(DICTIONARY, "", "(lambda x: x['scale'])(CONFIG)", marks=COMPARES_ARGUMENT),
        pytest.param(
            "",
            "self.scratch = np.empty(1)\nself.scratch[0] = read_setting()",
            "float(np.add(1, 1, out=self.scratch)[0])",
            marks=COMPARES_ARGUMENT,
        ),
    ],
)
def test_unread_value_may_change(tmp_path, definitions, constructor, expression):
    job = create_model_job(tmp_path, constructor, f"extra = {expression}", definitions)
    run_reference(job, tmp_path / "model")
    (layout, identity), expected = describe_host(job), predict_rows(tmp_path)
    change_setting(tmp_path, 5)
    np.testing.assert_array_equal(predict_rows(tmp_path), expected)
    later_layout, later_identity = describe_host(job)
    check_same_identity(identity, later_identity)
    check_same_constants(layout, later_layout)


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


GET_CAP = "def get_cap(x=0): return CONFIG['value']\n"
# The definitions, the constructor, and an expression that depends on CONFIG['value'].
INDIRECT_READS = {
    "number_alias": ("CAP = float(CONFIG['value'])", "", "CAP"),
    "number_from_function": (GET_CAP + "CAP = get_cap()", "", "CAP"),
    "number_from_argument": (
        "def configure(x):\n    global CAP\n    CAP = x['value']\nconfigure(CONFIG)",
        "",
        "CAP",
    ),
    "number_from_condition": ("CAP = 1e10\nif CONFIG['value'] > 1e11: CAP = 1e12", "", "CAP"),
    "string_attribute": ("", "self.cap = str(CONFIG['value'])", "float(self.cap)"),
    "dictionary_alias": ("ALIAS = CONFIG", "", "ALIAS['value']"),
    "bound_method": ("get_value = CONFIG.get", "", "get_value('value')"),
    "dictionary_view": ("", "self.caps = CONFIG.values()", "max(self.caps)"),
    "closure": ("", "alias = CONFIG\nself.get_cap = lambda: alias['value']", "self.get_cap()"),
    "library_wrapper": (GET_CAP + "wrapper = np.frompyfunc(get_cap, 1, 1)", "", "wrapper(0)"),
    "single_dispatch": (
        "@functools.singledispatch\ndef get_cap(x): return 0\n"
        "@get_cap.register(int)\ndef get_integer_cap(x): return CONFIG['value']",
        "",
        "get_cap(0)",
    ),
    "property_setter": (
        "class Limit:\n    cap = property()\n    @cap.setter\n"
        "    def cap(self, caps): caps.append(CONFIG['value'])\nLIMIT = Limit()\n"
        "def get_cap():\n    LIMIT.cap = caps = []\n    return caps[0]",
        "",
        "get_cap()",
    ),
    "class_in_attribute": (
        "class Limit(list):\n    def __init__(self): list.append(self, CONFIG['value'])",
        "self.limit_class = Limit",
        "self.limit_class()[0]",
    ),
    "module_in_attribute": (
        GET_CAP + "import sys",
        "self.helpers = sys.modules[__name__]",
        "self.helpers.get_cap()",
    ),
    "function_globals": ("", "", "read_setting.__globals__['CONFIG']['value']"),
    "generated_function": ("get_cap = eval('lambda: CONFIG[\"value\"]')", "", "get_cap()"),
}


def check_hosts_differ(directory, job):
    identity = describe_host(job)[1]
    change_setting(directory, LATER_CAP)
    later_identity = describe_host(job)[1]
    with pytest.raises(InvalidJobError, match=r"constant .* differs"):
        check_same_identity(identity, later_identity)


@pytest.mark.parametrize("name", INDIRECT_READS)
def test_indirectly_read_key_is_compared(tmp_path, name):
    definitions, constructor, expression = INDIRECT_READS[name]
    forward = f"dense = dense.clamp(max=CONFIG['scale'] * {expression})"
    definitions = f"{DICTIONARY}\n{definitions}"
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=TRAINED_CAP)
    check_hosts_differ(tmp_path, job)


@pytest.mark.parametrize(
    ("definitions", "statement"),
    [
        ("def len(x): return x['value']", "cap = len(self.block.limits)"),
        (
            "def get_cap(x): return x['value']\nLIMITS = {'value': read_setting()}",
            "cap = (get_cap if dense.ndim else len)(LIMITS)",
        ),
        ("", "match self.block:\n    case nn.Module(limits=found): cap = found['value']"),
        (
            "import operator\nget_limits = operator.attrgetter('limits')",
            "cap = get_limits(self.block)['value']",
        ),
        ("get_member = getattr", "cap = get_member(self.block, 'limits')['value']"),
        ("import installed_library as x\nget_cap = x.get_cap", "cap = get_cap(self.block)"),
        (
            "@dataclasses.dataclass\nclass Limits:\n    value: int\n"
            "    def __post_init__(self): self.text = str(self.value)\n"
            "LIMITS = Limits(read_setting())",
            "cap = float(LIMITS.text)",
        ),
        ("", "import installed_library\ncap = installed_library.get_cap(self.block)"),
        ("import installed_library", "cap = installed_library.get_cap(self.block)"),
    ],
)
def test_indirectly_read_attribute_is_compared(tmp_path, monkeypatch, definitions, statement):
    library = types.ModuleType("installed_library")
    library.get_cap = lambda layer: layer.limits["value"]
    monkeypatch.setitem(sys.modules, library.__name__, library)
    definitions += "\nclass Block(nn.Module): pass"
    constructor = "self.block = Block()\nself.block.limits = {'value': read_setting()}"
    forward = f"{statement}\ndense = dense.clamp(max=cap)"
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=TRAINED_CAP)
    check_hosts_differ(tmp_path, job)


def test_key_that_another_module_reads_under_an_alias_is_compared(tmp_path):
    (tmp_path / "cap_helpers.py").write_text(
        "import numpy as np\nfrom stateful_ranking import CONFIG as SETTINGS\n"
        "get_cap = np.frompyfunc(lambda x: SETTINGS['value'], 1, 1)"
    )
    forward = "dense = dense.clamp(max=CONFIG['scale'] * cap_helpers.get_cap(0))"
    definitions = DICTIONARY + "\nimport cap_helpers"
    job = create_model_job(tmp_path, "", forward, definitions, setting=TRAINED_CAP)
    check_hosts_differ(tmp_path, job)


def test_record_does_not_list_the_keys_of_a_vocabulary(tmp_path):
    definitions = "VOCABULARY = {str(index): index for index in range(5000)}"
    job = create_model_job(tmp_path, "", "extra = VOCABULARY['1']", definitions)
    assert not describe_host(job)[0].code.constants.varying_numbers


# A string is not compared, so only the key from which it is derived can show the change.
LIMIT_LAYER = """
def load_config(): return {{'value': read_setting()}}
class Limit(nn.Module):
    def __init__(self, {parameters}):
        super().__init__()
        self.cap = str({expression})
    def forward(self, inputs): return inputs.clamp(max=float(self.cap))
"""
STORED_CONFIG = "config = load_config()\nself.config = config\n"


@pytest.mark.parametrize("expression", ["cfg['value']", "max(cfg.values())"])
@pytest.mark.parametrize(
    ("parameters", "constructor"),
    [
        ("cfg", STORED_CONFIG + "self.limit = Limit(config)"),
        ("width, *, cfg", STORED_CONFIG + "self.limit = Limit(1, cfg=config)"),
        ("a, b, cfg", STORED_CONFIG + "self.limit = Limit(*[1, 2], config)"),
        ("cfg", "c = load_config()\nself.width, self.config = 1, c\nself.limit = Limit(c)"),
        ("cfg", "c = self.config = load_config()\nself.limit = Limit(c)"),
        ("cfg", "c = load_config()\nself.config = dict(c or {})\nself.limit = Limit(c)"),
    ],
)
def test_key_that_a_sublayer_constructor_reads_is_compared(
    tmp_path, parameters, constructor, expression
):
    definitions = LIMIT_LAYER.format(parameters=parameters, expression=expression)
    forward = "dense = self.limit(dense)"
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=TRAINED_CAP)
    check_hosts_differ(tmp_path, job)


@pytest.mark.parametrize("expression", ["cfg['value']", "load_config()['value']"])
def test_key_that_a_constructor_reads_from_another_copy_is_compared(tmp_path, expression):
    definitions = LIMIT_LAYER.format(parameters="cfg", expression=expression)
    constructor = "self.config = load_config()\nself.limit = Limit(load_config())"
    forward = "dense = self.limit(dense)"
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=TRAINED_CAP)
    check_hosts_differ(tmp_path, job)


COMPARES_CONFIG = pytest.mark.xfail(
    strict=True, raises=InvalidJobError, reason="The analysis cannot rule out a read of the key"
)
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
        pytest.param(LOSS_OBJECT, LOSS, id="loss_object", marks=COMPARES_CONFIG),
        pytest.param(CLASS_METHOD, None, id="class_method", marks=COMPARES_CONFIG),
        pytest.param(
            "def get_models(): return {'a': Model}", None, id="registry", marks=COMPARES_CONFIG
        ),
    ],
)
def test_resume_accepts_a_changed_unread_key(tmp_path, definitions, model):
    code = ("self.config = CONFIG", "extra = self.config['scale']", f"{DICTIONARY}\n{definitions}")
    job = create_model_job(tmp_path, *code, model=model)
    identity = describe_host(job)[1]
    change_setting(tmp_path, 5)
    check_same_identity(identity, describe_host(job)[1])


def test_removal_iterates_over_the_unread_paths_once():
    class CountingSet(set):
        iteration_count = 0

        def __iter__(self):
            self.iteration_count += 1
            return super().__iter__()

    values = {f"{index}.config": {"scale": 1, "run_id": 2} for index in range(10)}
    paths = CountingSet(f"{UNREAD_PREFIX}{path}['run_id']" for path in values)
    assert remove_unread_values(values, paths) == {path: {"scale": 1} for path in values}
    assert paths.iteration_count == 1
