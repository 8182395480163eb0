"""A changed constant is restored or refused: on a load, on a resume and when a host joins."""

import re
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.cluster.common.identity import build_identity, check_same_identity
from shardembed.cluster.common.resume import check_same_constants
from shardembed.data.listing import list_dataset
from shardembed.errors import InvalidJobError
from shardembed.export.model_identity import hash_definition
from shardembed.models.description import describe_model
from shardembed.models.runner import DenseRunner
from shardembed.reference.trainer import run_reference
from tests.support.stateful_models import create_model_job, write_setting

# Only an input that exceeds those of all fixed samples would show the change.
TRAINED_CAP, LATER_CAP = 10**12, 10**10
DATACLASS = "@dataclasses.dataclass\nclass Limits:\n    cap: float"
# The definitions, the constructor, the expression of the cap, and the path in the error.
CONSTANTS = [
    ("", "self.cap = read_setting()", "self.cap", "cap"),
    ("", "self.limit = nn.Hardtanh(0, read_setting())", "self.limit.max_val", "limit.max_val"),
    ("", "self.cap = np.float32(read_setting())", "float(self.cap)", "cap"),
    ("", "self.caps = {'a': [1, {'b': read_setting()}]}", "self.caps['a'][1]['b']", "caps"),
    ("", "self.caps = {read_setting()}", "max(self.caps)", "caps"),
    (DATACLASS, "self.limits = Limits(read_setting())", "self.limits.cap", "limits"),
    ("", "self.limits = types.SimpleNamespace(cap=read_setting())", "self.limits.cap", "limits"),
    ("", "cap = read_setting()\nself.get_cap = lambda: cap", "self.get_cap()", "get_cap"),
    ("", "self.caps = torch.tensor([1.0, read_setting()])", "self.caps[1]", "caps"),
    ("CAPS = np.array([1.0, read_setting()])", "", "CAPS[1]", "stateful_ranking:CAPS"),
    (
        "CAPS = {'a': read_setting()}\ndef get_cap(): return CAPS['a']",
        "",
        "get_cap()",
        "stateful_ranking:CAPS",
    ),
]


def change_setting(directory, value):
    write_setting(directory, value)
    sys.modules.pop("stateful_ranking")  # As in a new process.


def describe_host(job):
    description, listing = describe_model(DenseRunner(job)), list_dataset(job, "train")
    return description.layout, build_identity(job, listing, listing, description, None)


@pytest.mark.parametrize(("definitions", "constructor", "cap", "path"), CONSTANTS)
def test_changed_constant_never_changes_a_result(tmp_path, definitions, constructor, cap, path):
    forward = f"extra = dense[:, 0].clamp(max={cap}) / 1e11\ndense = dense.clamp(-1, 1)"
    job = create_model_job(tmp_path, constructor, forward, definitions, setting=TRAINED_CAP)
    run_reference(job, tmp_path / "model")
    columns = pq.read_table(tmp_path / "eval" / "part-00000.parquet").to_pydict()
    columns["dense_0"] = [1e11] * len(columns["dense_0"])
    expected = shardembed.load_model(tmp_path / "model").predict(columns)
    layout, identity = describe_host(job)
    change_setting(tmp_path, TRAINED_CAP)
    check_same_identity(identity, describe_host(job)[1])

    change_setting(tmp_path, LATER_CAP)
    later_layout, later_identity = describe_host(job)
    message = re.escape(f"constant {path!r}")
    with pytest.raises(InvalidJobError, match=message):
        check_same_identity(identity, later_identity)
    with pytest.raises(InvalidJobError, match=message):
        check_same_constants(layout, later_layout)
    try:
        scores = shardembed.load_model(tmp_path / "model").predict(columns)
    except InvalidJobError as error:
        assert re.search(message, str(error))
    else:
        np.testing.assert_array_equal(scores, expected)


def test_hosts_compare_every_element_of_a_large_array(tmp_path):
    constructor = "self.priors = torch.ones(10**6)\nself.priors[-1] += read_setting()"
    job = create_model_job(tmp_path, constructor, "extra = self.priors[dense[:, 0].long()]")
    identity = describe_host(job)[1]
    change_setting(tmp_path, 1e-4)
    with pytest.raises(InvalidJobError, match="constant 'priors'"):
        check_same_identity(identity, describe_host(job)[1])


def test_hosts_compare_the_constants_of_the_loss(tmp_path):
    definitions = (
        "WEIGHTS = torch.tensor([1.0, 1.0, read_setting()])\n"
        "def compute_loss(outputs, labels):\n"
        "    errors = (outputs['label'] - labels['label']) ** 2\n"
        "    return errors * WEIGHTS[labels['label'].clamp(0, 2).long()]"
    )
    model = {
        "factory": None,
        "name": "mlp",
        "loss": "stateful_ranking:compute_loss",
        "raw_outputs": [],
    }
    job = create_model_job(tmp_path, definitions=definitions, model=model)
    identity = describe_host(job)[1]
    change_setting(tmp_path, 5)
    with pytest.raises(InvalidJobError, match="constant 'stateful_ranking:WEIGHTS'"):
        check_same_identity(identity, describe_host(job)[1])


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
    job = create_model_job(tmp_path, "", forward, definitions)
    describe_host(job)  # The cache is filled before the run starts.
    run_reference(job, tmp_path / "model")
    columns = pq.read_table(tmp_path / "eval").to_pydict()
    columns["dense_0"][0] = -9
    expected = shardembed.load_model(tmp_path / "model").predict(columns)
    for _ in range(2):
        scores = shardembed.load_model(tmp_path / "model").predict(columns)
        np.testing.assert_array_equal(scores, expected)
        change_setting(tmp_path, 0)


def test_start_time_in_a_container_is_ignored_and_its_other_numbers_are_not(tmp_path):
    constructor = "self.config = types.SimpleNamespace(cap=read_setting(), start=time.time_ns())"
    forward = "dense = dense.clamp(max=(self.config or None).cap)"
    job = create_model_job(tmp_path, constructor, forward, "import time", setting=TRAINED_CAP)
    run_reference(job, tmp_path / "model")
    rows, (layout, identity) = pq.read_table(tmp_path / "eval"), describe_host(job)
    change_setting(tmp_path, TRAINED_CAP)
    assert np.isfinite(shardembed.load_model(tmp_path / "model").predict(rows)).all()
    later_layout, later_identity = describe_host(job)
    check_same_identity(identity, later_identity)
    check_same_constants(layout, later_layout)

    change_setting(tmp_path, LATER_CAP)
    with pytest.raises(InvalidJobError, match=r"constant 'config\.cap'"):
        check_same_identity(identity, describe_host(job)[1])
    with pytest.raises(InvalidJobError, match=r"constant 'config\.cap'"):
        shardembed.load_model(tmp_path / "model").predict(rows)


def test_single_number_of_the_loss_is_compared_if_it_affects_training(tmp_path):
    definitions = (
        "CAP, RANK = read_setting()\n"
        "def compute_loss(outputs, labels):\n"
        "    if RANK == 7: print(outputs)\n"
        "    return (outputs['label'] - labels['label'].clamp(max=CAP)) ** 2"
    )
    model = {"loss": "stateful_ranking:compute_loss", "raw_outputs": []}
    job = create_model_job(tmp_path, definitions=definitions, model=model, setting=[30.0, 0])
    identity = describe_host(job)[1]
    assert sys.modules["stateful_ranking"].CAP == 30
    change_setting(tmp_path, [30.0, 1])
    check_same_identity(identity, describe_host(job)[1])
    change_setting(tmp_path, [5.0, 0])
    with pytest.raises(InvalidJobError, match="constant 'stateful_ranking:CAP'"):
        check_same_identity(identity, describe_host(job)[1])


PROCESS_DEFINITIONS = """import os, time
CONFIG = types.SimpleNamespace(start=time.time_ns(), cap=read_setting())
LIMITS = {'cap': read_setting(), 'process': (os.getpid(), int(time.time()))}"""


def test_numbers_of_a_process_are_ignored_and_those_beside_them_are_not(tmp_path):
    constructor = "self.config, self.start = CONFIG, CONFIG.start / 1e9"
    forward = "dense = dense.clamp(max=min((self.config or None).cap, dict(LIMITS)['cap']))"
    job = create_model_job(tmp_path, constructor, forward, PROCESS_DEFINITIONS, setting=TRAINED_CAP)
    run_reference(job, tmp_path / "model")
    rows, (layout, identity) = pq.read_table(tmp_path / "eval"), describe_host(job)
    assert layout.code.constants.nested.keys() == {"config.cap", "stateful_ranking:LIMITS['cap']"}
    expected = shardembed.load_model(tmp_path / "model").predict(rows)
    change_setting(tmp_path, TRAINED_CAP)
    model = shardembed.load_model(tmp_path / "model")
    np.testing.assert_array_equal(model.predict(rows), expected)
    assert model.dense_module.start == layout.code.constants.varying_numbers["start"]
    later_layout, later_identity = describe_host(job)
    check_same_identity(identity, later_identity)
    check_same_constants(layout, later_layout)
    assert hash_definition(job, layout) == hash_definition(job, later_layout)

    change_setting(tmp_path, LATER_CAP)
    with pytest.raises(InvalidJobError, match=r"constant .*cap"):
        shardembed.load_model(tmp_path / "model").predict(rows)


def test_export_with_an_import_time_in_a_container_scores(tmp_path):
    definitions = "import time\nCONFIG = types.SimpleNamespace(start=time.time_ns())"
    job = create_model_job(tmp_path, "self.config = CONFIG", "", definitions)
    run_reference(job, tmp_path / "model")
    change_setting(tmp_path, 0)
    scores = shardembed.load_model(tmp_path / "model").predict(pq.read_table(tmp_path / "eval"))
    assert np.isfinite(scores).all()


@pytest.mark.parametrize(
    ("value", "cap", "path"),
    [
        ("types.SimpleNamespace(now=time.time())", "self.config.now", "config.now"),
        (
            "{'a': (1, [time.time()]), 'b': time.time()}",
            "self.config['a'][1][0]",
            "config['a'][1][0]",
        ),
        ("(lambda now: lambda: now)(time.time())", "self.config()", "config.now"),
    ],
)
def test_varying_number_that_changes_scores_is_refused_before_training(tmp_path, value, cap, path):
    forward = f"dense = dense.clamp(max={cap})"
    job = create_model_job(tmp_path, f"self.config = {value}", forward, "import time")
    with pytest.raises(
        InvalidJobError, match=re.escape(f"{path!r} of the model differs each time")
    ):
        describe_host(job)


def test_constant_whose_file_has_changed_since_the_import_is_still_compared(tmp_path):
    definitions, forward = "CAPS = [read_setting()]", "if dense.max() > 1e9: extra = CAPS[0]"
    job = create_model_job(tmp_path, "", forward, definitions, setting=1234567)
    DenseRunner(job)
    write_setting(tmp_path, 7654321)
    assert "stateful_ranking:CAPS" in describe_host(job)[0].code.constants.nested


def test_model_that_exits_on_extreme_inputs_trains_and_scores(tmp_path):
    forward = "if dense.abs().max() > 1e5: sys.exit('dense is out of range')"
    run_reference(create_model_job(tmp_path, "", forward, "import sys"), tmp_path / "model")
    scores = shardembed.load_model(tmp_path / "model").predict(pq.read_table(tmp_path / "eval"))
    assert np.isfinite(scores).all()
