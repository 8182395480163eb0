"""A layer that is built at module level gives the results of one that the factory builds."""

import copy
import gc
import weakref
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
from msgspec.structs import replace

import shardembed
from shardembed.config.job import WarmStartConfig
from shardembed.errors import InvalidJobError
from shardembed.models.evaluation.evaluation_mode import select_serving_runner
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model_before_fork
from shardembed.reference.trainer import run_reference
from tests.support.models import draw_micro_batch
from tests.support.stateful_models import create_model_job

DEFINITIONS = """
class Correction(nn.PReLU):
    def __init__(self):
        super().__init__()
        self.offset, self.offsets = 0, []
        self.settings = types.SimpleNamespace(offset=0)
        self.register_buffer("stored", torch.zeros(1))
        self.register_buffer("omitted", torch.zeros(1), persistent=False)

    def train(self, mode=True):
        self.settings.offset = 0
        return super().train(mode)

    def forward(self, inputs):
        offset = self.offset + sum(self.offsets) + self.settings.offset
        return super().forward(inputs) + offset + self.stored + self.omitted
"""
FORWARD = "extra = self.layer(dense - 0.5).sum(1)"
EVAL = "def eval(self):\n    super().eval()\n    {}\n    return self\n"


def train_two_nights(directory, constructor, definitions, methods):
    """Return the digest, the log loss and the scores of a job and of its warm start."""
    options = {"evaluation": {"interval_steps": 2}}
    job = create_model_job(
        directory, constructor, FORWARD, definitions, methods, job_options=options
    )
    summaries = [run_reference(job, directory / "model")]
    scores = shardembed.load_model(directory / "model").predict(pq.read_table(directory / "eval"))
    next_job = replace(
        job,
        warm_start=WarmStartConfig(path=str(directory / "model")),
        data=replace(job.data, allow_repeated_files=True),
        # With other arguments, the gate loads the warm start in the process that trains.
        model=replace(job.model, kwargs={"night": 2}),
        export=replace(job.export, max_log_loss_increase=100.0, max_data_shift="off"),
    )
    summaries.append(run_reference(next_job))
    results = [(each["model_digest"], each["eval_log_loss"]) for each in summaries]
    return results, np.asarray(scores).tolist()


@pytest.mark.filterwarnings("ignore:`torch.jit.script` is deprecated")
@pytest.mark.parametrize(
    ("layer", "constructor", "eval_statement"),
    [
        ("nn.PReLU()", "nn.init.uniform_(self.layer.weight)", None),
        ("nn.Sequential(nn.PReLU(), nn.Identity())", "self.layer[1] = nn.Linear(2, 2)", None),
        ("nn.Sequential(nn.BatchNorm1d(2), nn.Dropout())", "", "pass"),
        ("torch.jit.script(nn.Sequential(nn.PReLU(), nn.Dropout()))", "", "pass"),
        ("nn.PReLU()", "", "self.layer.weight.data -= 2"),
        ("nn.PReLU()", "", "self.requires_grad_(False); self.layer.weight.mul_(2)"),
        ("nn.PReLU()", "", "self.layer.register_forward_hook(lambda *call: call[2].relu())"),
        ("Correction()", "", "self.layer.offset -= 2"),
        ("Correction()", "", "self.layer.offsets[:] = [-2]"),
        ("Correction()", "", "self.layer.settings.offset = -2"),
        ("Correction()", "", "self.layer.stored -= 2"),
        ("Correction()", "", "self.layer.omitted.fill_(-2)"),
    ],
)
def test_shared_layer_equals_a_local_layer(tmp_path, layer, constructor, eval_statement):
    definitions = f"{DEFINITIONS}\nLAYER = {layer}"
    methods = EVAL.format(eval_statement) if eval_statement else ""
    expected, actual = (
        train_two_nights(
            tmp_path / name, f"self.layer = {expression}\n{constructor}", definitions, methods
        )
        for name, expression in (("local", layer), ("shared", "LAYER"))
    )
    assert actual == expected


def test_loaded_module_keeps_its_weights_when_another_model_is_built(tmp_path):
    jobs = [
        create_model_job(tmp_path / name, "self.layer = LAYER", FORWARD, "LAYER = nn.PReLU()")
        for name in ("first", "second")
    ]
    run_reference(jobs[0], tmp_path / "model")
    model = shardembed.load_model(tmp_path / "model")
    weight = model.dense_module.layer.weight
    expected = weight.clone()
    run_reference(jobs[1])
    assert torch.equal(weight, expected)
    assert weight != 0.25


def test_shared_layer_can_be_copied_and_is_freed_with_its_import(tmp_path):
    job = create_model_job(tmp_path, "self.layer = LAYER", FORWARD, "LAYER = nn.BatchNorm1d(2)")
    run_reference(job, tmp_path / "model")
    references = []
    for _ in range(3):
        layer = shardembed.load_model(tmp_path / "model").dense_module.layer
        assert torch.equal(copy.deepcopy(layer).weight, layer.weight)
        references.append(weakref.ref(layer.weight))
    while gc.collect():
        pass
    assert references[1]() is None


def test_weight_cache_in_a_shared_layer_is_refused(tmp_path):
    forward = "extra = vars(LAYER).setdefault('cache', LAYER.weight.detach().clone())"
    job = create_model_job(tmp_path, "self.layer = LAYER", forward, "LAYER = nn.PReLU()")
    with pytest.raises(InvalidJobError, match="hidden state"):
        run_reference(job)


def test_workers_do_not_copy_a_module_level_constant(tmp_path):
    constructor = "self.register_buffer('table', TABLE, persistent=False)\nINSTANCES.append(self)"
    definitions = "TABLE, INSTANCES = torch.ones(9), []\nADDRESS = TABLE.data_ptr()"
    job = create_model_job(
        tmp_path, constructor, "extra = self.table[0]", definitions, EVAL.format("pass")
    )
    describe_model_before_fork(runner := DenseRunner(job))
    inputs = draw_micro_batch(runner)
    runner.train_micro_batch(*inputs, 0, 0)
    select_serving_runner(runner).predict_logits(*inputs)
    variables = type(runner.module).forward.__globals__
    assert variables["INSTANCES"] == [runner.module]
    assert runner.module.table.data_ptr() == variables["ADDRESS"]


def get_private_bytes():
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(1024 * int(line.split()[1]) for line in lines if line.startswith("RssAnon"))


def test_instances_share_the_unwritten_pages_of_a_large_module_level_tensor(tmp_path):
    constructor = "self.table = TABLE\nTABLE[0] = kwargs.get('first', 0)"
    definitions = "TABLE = torch.arange(2**24, dtype=torch.float32)"
    job = create_model_job(tmp_path, constructor, "extra = self.table[0]", definitions)
    runners, byte_count = [DenseRunner(job)], get_private_bytes()
    for first in range(1, 5):
        runners.append(DenseRunner(replace(job, model=replace(job.model, kwargs={"first": first}))))
    for first, runner in list(enumerate(runners))[1:]:
        runner.state.restore_shared_layers()
        assert runner.module.table[[0, 1, -1]].tolist() == [first, 1, 2**24 - 1]
    assert get_private_bytes() - byte_count < 4 * 2**24


def test_factory_that_fills_a_shared_buffer_changes_no_other_instance(tmp_path):
    constructor = "self.layer = LAYER\nLAYER.omitted.fill_(kwargs.get('offset', 1))"
    job = create_model_job(tmp_path, constructor, FORWARD, f"{DEFINITIONS}\nLAYER = Correction()")
    runners = [DenseRunner(job), DenseRunner(job)]  # A load also builds two.
    runners.append(DenseRunner(replace(job, model=replace(job.model, kwargs={"offset": 2}))))
    runners[1].state.restore_shared_layers()
    assert runners[1].module.layer.omitted == 1
