"""The checks of a model leave its objects alone, and find the constants that they hold."""

import re
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.cluster.common.identity import check_same_identity
from shardembed.errors import InvalidJobError
from shardembed.models import user_code
from shardembed.models.inspection import MAX_REVISITED_ELEMENT_COUNT, iterate_leaves
from shardembed.reference.trainer import run_reference
from tests.models.test_constant_identity import (
    LATER_CAP,
    TRAINED_CAP,
    change_setting,
    describe_host,
)
from tests.support.stateful_models import create_model_job, write_setting

LOSS = {"loss": "stateful_ranking:compute_loss", "raw_outputs": []}
PRETRAINED = "self.table = nn.Embedding.from_pretrained(VALUE, freeze=False)"
# The definitions, the constructor, and an expression of the forward pass that equals 2.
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
OPERATOR = """
LIBRARY = torch.library.Library({name!r}, 'DEF')
THRESHOLD = read_setting()
"""
THRESHOLD_FORWARD = "extra = (dense[:, 0] > THRESHOLD).float()"


def predict_rows(directory, **columns):
    rows = pq.read_table(directory / "eval").slice(0, 1).to_pydict()
    return shardembed.load_model(directory / "model").predict(rows | columns)


@pytest.mark.parametrize("name", ORDINARY_OBJECTS)
def test_ordinary_object_trains_and_scores_as_a_literal(tmp_path, name):
    definitions, constructor, expression = ORDINARY_OBJECTS[name]
    literal_job = create_model_job(tmp_path / "literal", "", "extra = 2")
    run_reference(literal_job, tmp_path / "literal" / "model")
    job = create_model_job(tmp_path, constructor, f"extra = {expression}", definitions)
    run_reference(job, tmp_path / "model")
    identity = describe_host(job)[1]
    change_setting(tmp_path, 5)
    check_same_identity(identity, describe_host(job)[1])
    np.testing.assert_array_equal(predict_rows(tmp_path), predict_rows(tmp_path / "literal"))


def test_hosts_accept_an_unused_array_attribute_that_differs_in_each_build(tmp_path):
    job = create_model_job(tmp_path, "self.noise = np.random.rand(5)")
    check_same_identity(describe_host(job)[1], describe_host(job)[1])


def test_export_with_an_unused_random_number_of_the_import_scores(tmp_path):
    job = create_model_job(tmp_path, "", "extra = len(RUN)", "RUN = {'id': np.random.rand()}")
    run_reference(job, tmp_path / "model")
    change_setting(tmp_path, 0)
    assert np.isfinite(predict_rows(tmp_path)).all()


@pytest.mark.parametrize(
    ("value", "expression"),
    [
        ("types.MappingProxyType({'now': time.time()})", "VALUE['now']"),
        ("functools.partial(max, time.time())", "VALUE(0)"),
    ],
)
def test_import_time_with_an_effect_is_refused_in_a_read_only_object(tmp_path, value, expression):
    forward, definitions = f"dense = dense.clamp(max={expression})", f"import time\nVALUE = {value}"
    with pytest.raises(InvalidJobError, match="differs each time"):
        describe_host(create_model_job(tmp_path, "", forward, definitions))


def test_many_numbers_beside_a_time_are_compared_without_a_new_process(tmp_path, monkeypatch):
    definitions = "import time\nVALUE = {'priors': [read_setting()] * 2000, 'load': time.time()}"
    forward = "extra = dict(VALUE)['priors'][0]"
    job = create_model_job(tmp_path, "", forward, definitions, setting=1 / 3)
    commands = []
    monkeypatch.setattr("subprocess.run", lambda command, **_: commands.append(command))
    run_reference(job, tmp_path / "model")
    assert not commands
    change_setting(tmp_path, 1 / 3)
    assert np.isfinite(predict_rows(tmp_path)).all()
    change_setting(tmp_path, 2)
    with pytest.raises(InvalidJobError, match="constant 'stateful_ranking:VALUE"):
        predict_rows(tmp_path)


def test_values_of_a_pretrained_matrix_are_refused_through_a_view(tmp_path):
    job = create_model_job(
        tmp_path, PRETRAINED, "extra = VALUE.T[0].sum()", "VALUE = torch.ones(2, 2)"
    )
    with pytest.raises(InvalidJobError, match="shares memory"):
        describe_host(job)


def test_graph_is_read_in_time_proportional_to_its_size():
    nodes = [[index] for index in range(100)]
    for node in nodes:
        node += nodes
    assert 100 <= len(list(iterate_leaves("", nodes))) <= MAX_REVISITED_ELEMENT_COUNT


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
def test_changed_constant_in_an_object_is_refused(tmp_path, definitions, cap):
    forward = f"dense = dense.clamp(max={cap})"
    job = create_model_job(tmp_path, "", forward, definitions, setting=TRAINED_CAP)
    run_reference(job, tmp_path / "model")
    change_setting(tmp_path, LATER_CAP)
    with pytest.raises(InvalidJobError, match="constant 'stateful_ranking:VALUE'"):
        predict_rows(tmp_path)


@pytest.mark.parametrize(
    "loss",
    [
        "CappedError(read_setting(), 0)",
        "CappedError(read_setting(), 1)",
        "CappedError(read_setting(), 0).forward",
        "(lambda cap: lambda *arguments: compute_error(*arguments, cap))(read_setting())",
        "functools.partial(compute_error, cap=read_setting())",
    ],
)
def test_hosts_compare_the_constants_of_a_loss_object(tmp_path, loss):
    definitions = f"{CAPPED_ERROR}\ncompute_loss = {loss}"
    job = create_model_job(tmp_path, definitions=definitions, model=LOSS, setting=60)
    identity = describe_host(job)[1]
    change_setting(tmp_path, 60)
    check_same_identity(identity, describe_host(job)[1])
    change_setting(tmp_path, 30)
    with pytest.raises(InvalidJobError, match="constant 'stateful_ranking:compute_loss"):
        check_same_identity(identity, describe_host(job)[1])


def test_replaced_number_reaches_no_other_branch_and_no_endless_loop(tmp_path):
    definitions = (
        "RATIO, DEBUG = read_setting(), 0\n"
        "def compute_loss(outputs, labels):\n"
        "    if DEBUG: Path(__file__).with_name('debug.log').touch()\n"
        "    edge = 1\n"
        "    while edge < 3600: edge *= RATIO\n"
        "    return (outputs['label'] - labels['label'].clamp(max=edge)) ** 2"
    )
    job = create_model_job(tmp_path, definitions=definitions, model=LOSS, setting=2)
    identity = describe_host(job)[1]
    assert not (tmp_path / "debug.log").exists()
    change_setting(tmp_path, 3)
    with pytest.raises(InvalidJobError, match="constant 'stateful_ranking:RATIO'"):
        check_same_identity(identity, describe_host(job)[1])


def test_parameter_that_the_state_dict_omits_is_refused(tmp_path):
    methods = (
        "def state_dict(self, **options): return self.head.state_dict(prefix='head.', **options)"
    )
    constructor = "self.bias = nn.Parameter(torch.zeros(1))"
    job = create_model_job(tmp_path, constructor, "extra = self.bias", methods=methods)
    with pytest.raises(InvalidJobError, match="parameter 'bias' has a gradient"):
        describe_host(job)


def test_overlapping_buffers_are_refused_only_if_one_is_written_in_place(tmp_path):
    constructor = (
        "self.register_buffer('sums', torch.zeros(2))\nself.register_buffer('first', self.sums[:1])"
    )
    describe_host(create_model_job(tmp_path / "a", constructor, "self.sums = self.sums + 1"))
    with pytest.raises(InvalidJobError, match="'sums', which shares memory with 'first'"):
        describe_host(create_model_job(tmp_path / "b", constructor, "self.sums += 1"))


def test_each_load_reads_the_current_files_of_the_import(tmp_path):
    job = create_model_job(
        tmp_path, "", THRESHOLD_FORWARD, "THRESHOLD = read_setting()", setting=3e9
    )
    run_reference(job, tmp_path / "model")

    expected = predict_rows(tmp_path, dense_0=[2e9])
    sys.modules["stateful_ranking"].THRESHOLD = 1e9  # Of an earlier export.
    model = shardembed.load_model(tmp_path / "model")
    assert type(model.dense_module).forward.__globals__["THRESHOLD"] == 3e9
    np.testing.assert_array_equal(predict_rows(tmp_path, dense_0=[2e9]), expected)


def test_module_that_cannot_be_imported_again_is_reused_while_it_is_current(tmp_path, monkeypatch):
    definitions = OPERATOR.format(name=re.sub(r"\W", "_", str(tmp_path)))
    job = create_model_job(tmp_path, "", THRESHOLD_FORWARD, definitions, setting=3e9)
    run_reference(job, tmp_path / "model")
    # As in a process that has imported the module, and no model.
    monkeypatch.delitem(user_code.imported_sources, "stateful_ranking")
    model_class = sys.modules["stateful_ranking"].Model
    assert type(shardembed.load_model(tmp_path / "model").dense_module) is model_class
    write_setting(tmp_path, 1e9)
    with pytest.raises(InvalidJobError, match=r"THRESHOLD' .* earlier import"):
        predict_rows(tmp_path)


def test_export_scores_after_a_change_of_an_unread_config_key(tmp_path, monkeypatch):
    definition = "import os\nCONFIG = {'bias': 1, 'date': int(os.environ['RUN_DATE'])}"
    monkeypatch.setenv("RUN_DATE", "20270101")
    job = create_model_job(tmp_path, "", "extra = CONFIG['bias']", definition)
    run_reference(job, tmp_path / "model")
    monkeypatch.setenv("RUN_DATE", "20270102")
    change_setting(tmp_path, 0)
    assert np.isfinite(predict_rows(tmp_path)).all()
