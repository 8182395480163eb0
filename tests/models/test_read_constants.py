"""A constant that the model reads is part of its graph, wherever the code keeps it."""

import re
import sys
import types

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.cluster.common.resume import check_same_constants
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import run_reference
from tests.support.model_changes import (
    DATACLASS,
    DICTIONARY,
    LOSS,
    TRAINED_CAP,
    change_setting,
    check_change_is_detected,
    check_hosts_differ,
    check_scores_are_equal,
    describe_host,
    predict_rows,
)
from tests.support.stateful_models import create_model_job

# The definitions, the constructor and the expression of the cap.
CONSTANTS = [
    ("", "self.cap = read_setting()", "self.cap"),
    ("", "self.limit = nn.Hardtanh(0, read_setting())", "self.limit.max_val"),
    ("", "self.cap = np.float32(read_setting())", "float(self.cap)"),
    ("", "self.caps = {'a': [1, {'b': read_setting()}]}", "self.caps['a'][1]['b']"),
    ("", "self.caps = {read_setting()}", "max(self.caps)"),
    (
        "@dataclasses.dataclass\nclass Limits:\n    cap: float",
        "self.limits = Limits(read_setting())",
        "self.limits.cap",
    ),
    ("", "self.limits = types.SimpleNamespace(cap=read_setting())", "self.limits.cap"),
    ("", "cap = read_setting()\nself.get_cap = lambda: cap", "self.get_cap()"),
    ("", "self.caps = torch.tensor([1.0, read_setting()])", "self.caps[1]"),
    ("CAPS = np.array([1.0, read_setting()])", "", "CAPS[1]"),
    ("CAPS = {'a': read_setting()}\ndef get_cap(): return CAPS['a']", "", "get_cap()"),
]


@pytest.mark.parametrize(("definitions", "constructor", "cap"), CONSTANTS)
def test_changed_constant_never_changes_a_result(tmp_path, definitions, constructor, cap):
    forward = f"extra = dense[:, 0].clamp(max={cap}) / 1e12\ndense = dense.clamp(-1, 1)"
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=TRAINED_CAP)
    check_change_is_detected(tmp_path, job)


CAP_FORWARD = "extra = dense[:, 0].clamp(max=float({} or 1e30)) / 1e12\ndense = dense.clamp(-1, 1)"
CAP_CONFIG = {"run_id": 1, "cap": TRAINED_CAP}
LIBRARY_SUBCLASS = "class Block(nn.Linear): pass"
OPTIONAL_TENSOR = "read_setting() and torch.tensor(float(read_setting()))"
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


@pytest.mark.parametrize("direction", [1, -1], ids=["removed", "added"])
@pytest.mark.parametrize("name", OPTIONAL_CAPS)
def test_added_or_removed_constant_is_detected(tmp_path, name, direction):
    definitions, constructor, cap, settings = OPTIONAL_CAPS[name]
    first, later = settings[::direction]
    job = create_model_job(
        tmp_path, constructor, CAP_FORWARD.format(cap), definitions, setting=first
    )
    check_change_is_detected(tmp_path, job, later)


def test_new_constant_that_affects_one_input_value_is_detected(tmp_path):
    forward = "extra = (dense == (self.code or math.nan)).any(1)"
    job = create_model_job(tmp_path, "self.code = read_setting()", forward, setting=None)
    run_reference(job, tmp_path / "model")
    expected = predict_rows(tmp_path, dense_0=[77])
    check_hosts_differ(tmp_path, job, 77)
    np.testing.assert_array_equal(predict_rows(tmp_path, dense_0=[77]), expected)


@pytest.mark.parametrize(
    ("definitions", "cap"),
    [
        (
            "class Limit:\n    def __init__(self): self.cap = read_setting()\n"
            "    def __call__(self): return self.cap\nVALUE = Limit()",
            "VALUE()",
        ),
        (
            "class Limit:\n    __slots__ = ['cap']\nVALUE = Limit()\nVALUE.cap = read_setting()",
            "VALUE.cap",
        ),
        (
            "import enum\nKey = enum.Enum('Key', 'PRICE')\nVALUE = {Key.PRICE: read_setting()}",
            "VALUE[Key.PRICE]",
        ),
        ("VALUE = {('price', 1): read_setting()}", "VALUE['price', 1]"),
        ("VALUE = types.MappingProxyType({'cap': read_setting()})", "VALUE['cap']"),
        ("VALUE = functools.partial(max, read_setting())", "VALUE(0)"),
        ("def VALUE(*, cap=read_setting()): return cap", "VALUE()"),
        ("VALUE = nn.Sequential(nn.Hardtanh(0, read_setting()))", "VALUE[0].max_val"),
    ],
)
def test_changed_constant_in_an_object_is_detected(tmp_path, definitions, cap):
    forward = CAP_FORWARD.format(f"({cap})")
    job = create_model_job(tmp_path, "", forward, definitions, setting=TRAINED_CAP)
    check_change_is_detected(tmp_path, job)


@pytest.mark.parametrize(
    ("definitions", "expression"),
    [
        (DICTIONARY, "CONFIG['value'] if len(dense) == 7 else CONFIG['scale']"),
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
    forward = CAP_FORWARD.format(f"({expression})")
    job = create_model_job(tmp_path, "", forward, definitions, setting=TRAINED_CAP)
    check_change_is_detected(tmp_path, job)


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
def test_other_length_limit_is_detected(tmp_path, definitions, constructor, index, limits):
    statements = (ENCODER + constructor, LIMIT_FORWARD.format(index), definitions)
    job = create_model_job(tmp_path, *statements, setting=limits[0], job_options=SEQUENCE_OPTIONS)
    check_change_is_detected(tmp_path, job, limits[1])


def test_hosts_compare_every_element_and_a_portable_resume_accepts_rounding(tmp_path):
    constructor = "self.priors = torch.ones(10**6)\nself.priors[-1] += read_setting()"
    job = create_model_job(tmp_path, constructor, "extra = self.priors[dense[:, 0].long()]")
    check_same_constants(*check_hosts_differ(tmp_path, job, 2e-7))


def test_load_ignores_a_reordered_list(tmp_path):
    constructor = "self.indices = [1, 0] if read_setting() else [0, 1]"
    job = create_model_job(tmp_path, constructor, "extra = dense[:, self.indices].sum(1)")
    check_scores_are_equal(tmp_path, job, 1)


GET_CAP = "def get_cap(x=0): return CONFIG['value']\n"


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


LIMIT_LAYER = """
def load_config(): return {{'value': read_setting()}}
class Limit(nn.Module):
    def __init__(self, {parameters}):
        super().__init__()
        self.cap = str({expression})
    def forward(self, inputs): return inputs.clamp(max=float(self.cap))
"""


@pytest.mark.parametrize("expression", ["cfg['value']", "load_config()['value']"])
def test_key_that_a_constructor_reads_from_another_copy_is_compared(tmp_path, expression):
    definitions = LIMIT_LAYER.format(parameters="cfg", expression=expression)
    constructor = "self.config = load_config()\nself.limit = Limit(load_config())"
    forward = "dense = self.limit(dense)"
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


CAPPED_ERROR = """
def compute_error(outputs, labels, cap):
    return (outputs['label'] - labels['label'].clamp(max=cap)) ** 2
class CappedError(nn.Module):
    def __init__(self, cap, increment):
        super().__init__()
        self.cap, self.increment, self.call_count = cap, increment, 0
    def forward(self, outputs, labels):
        self.call_count += self.increment
        return compute_error(outputs, labels, self.cap)
"""


@pytest.mark.parametrize(
    "loss",
    [
        "CappedError(read_setting(), 0)",
        "CappedError(read_setting(), 1)",
        "CappedError(read_setting(), 0).forward",
        "(lambda cap: lambda *arguments: compute_error(*arguments, cap))(read_setting())",
        "functools.partial(compute_error, cap=read_setting())",
        "functools.partial(compute_error, cap=torch.tensor(float(read_setting())))",
        "lambda *arguments: compute_error(*arguments, CAP)\nCAP = read_setting()",
    ],
)
@pytest.mark.parametrize("model", [LOSS, LOSS | {"factory": None, "name": "mlp"}])
def test_hosts_compare_the_constants_of_a_loss(tmp_path, loss, model):
    definitions = f"{CAPPED_ERROR}\ncompute_loss = {loss}"
    job = create_model_job(tmp_path, definitions=definitions, model=model, setting=60)
    check_hosts_differ(tmp_path, job, 30)


CLIPPED_GRADIENT = """
class Clip(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs): return inputs
    @staticmethod
    def backward(context, gradient): return gradient.clamp(max=CAP)
CAP = read_setting()
"""


@pytest.mark.parametrize(
    "statement",
    [
        "extra = Clip.apply(extra)",
        "if self.training: extra.register_hook(lambda x: x.clamp(max=CAP))",
    ],
)
def test_hosts_compare_the_constants_of_the_backward_pass(tmp_path, statement):
    forward = f"extra = embeddings['item'].sum(1)\n{statement}"
    job = create_model_job(tmp_path, "", forward, CLIPPED_GRADIENT, setting=TRAINED_CAP)
    layout, later_layout = check_hosts_differ(tmp_path, job, checks_scores=True)
    assert layout.graphs.scoring_hash == later_layout.graphs.scoring_hash


@pytest.mark.parametrize(
    ("definitions", "constructor", "cap"),
    [
        ("", "self.config = types.SimpleNamespace(now=time.time())", "self.config.now"),
        ("", "self.config = (lambda now: lambda: now)(time.time())", "self.config()"),
        ("VALUE = types.MappingProxyType({'now': time.time()})", "", "VALUE['now']"),
        ("VALUE = functools.partial(max, time.time())", "", "VALUE(0)"),
    ],
)
def test_varying_number_is_refused_before_training(tmp_path, definitions, constructor, cap):
    forward = f"dense = dense.clamp(max={cap})"
    job = create_model_job(tmp_path, constructor, forward, f"import time\n{definitions}")
    with pytest.raises(InvalidJobError, match=f"differs each time.*{re.escape(forward)}"):
        describe_host(job)


@pytest.mark.parametrize("condition", ["len(dense) > 300", "len(dense) == 777"])
def test_constant_of_a_branch_for_a_large_request_changes_no_score(tmp_path, condition):
    job = create_model_job(tmp_path, "", f"if {condition}: extra = CONFIG['value']", DICTIONARY)
    run_reference(job, tmp_path / "model")
    rows = pq.read_table(tmp_path / "eval").take([0] * 777)
    expected = shardembed.load_model(tmp_path / "model").predict(rows)
    change_setting(tmp_path, 5)
    np.testing.assert_array_equal(shardembed.load_model(tmp_path / "model").predict(rows), expected)
