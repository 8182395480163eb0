"""A model's code may share modules with its caller, and may call `sys.exit` on a probe."""

import copy
import pickle
import shutil
import sys

import pyarrow.parquet as pq
import pytest
import torch
import xxhash

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.checks.synthetic_lengths import call_with_accepted_lengths
from shardembed.models.execution.random_draws import has_random_operators
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.execution import GraphModule, StateContainer
from shardembed.models.graphs.tracing import create_arguments
from shardembed.models.preflight.description import describe_model
from shardembed.models.specification import ModelSpec
from shardembed.models.user_modules import user_code
from shardembed.reference.trainer import run_reference
from shardembed.system.threads import start_thread
from tests.support.model_changes import EAGER
from tests.support.stateful_models import create_model_job

GUARDED_LOSS = """
import sys

def compute_guarded_loss(outputs, labels):
    name = next(iter(labels))
    probability, label = outputs[name].sigmoid(), labels[name]
    loss = -label * probability.log() - (1 - label) * (1 - probability).log()
    return loss if loss.isfinite().all() else sys.exit("the loss is not finite")
"""
PICKLED_DEFINITIONS = """
import enum, typing

class Mode(enum.Enum):
    SUM = 1

class Limits(typing.NamedTuple):
    maximum: int

@dataclasses.dataclass(frozen=True)
class Settings:
    mode: Mode = Mode.SUM
    limits: Limits = Limits(3)

class Layer(nn.ReLU):
    pass

def ignore_arguments(*arguments):
    pass
"""


def export_with_caller_import(directory, monkeypatch, *statements, model=None):
    """Return the model's module, in the state of one that only the caller has imported."""
    run_reference(create_model_job(directory, *statements, model=model), directory / "model")
    monkeypatch.delitem(user_code.imported_sources, "stateful_ranking")
    return sys.modules["stateful_ranking"]


def test_two_code_versions_load_beside_the_callers_import(tmp_path, monkeypatch):
    first, second = tmp_path / "first", tmp_path / "second"
    run_reference(
        create_model_job(second, "", "extra = OFFSET", "OFFSET = 2", model=EAGER), second / "model"
    )
    rows = pq.read_table(second / "eval")
    expected = shardembed.load_model(second / "model").predict(rows).tolist()
    module = export_with_caller_import(
        first, monkeypatch, "", "extra = OFFSET", "OFFSET = 0", model=EAGER
    )
    models = [shardembed.load_model(each / "model") for each in (first, second)]
    for _ in range(2):
        assert [each.predict(rows).tolist() == expected for each in models] == [False, True]
    assert sys.modules["stateful_ranking"] is module
    with pytest.raises(pickle.PicklingError):  # Unpickling would give it the first version's code.
        pickle.dumps(models[1].dense_module)


def test_loaded_model_predicts_after_its_code_link_moves(tmp_path, monkeypatch):
    directory, link = tmp_path / "first", tmp_path / "current"
    module = export_with_caller_import(directory, monkeypatch, "", "pass", model=EAGER)
    link.symlink_to(directory)
    module.__file__ = str(link / "stateful_ranking.py")
    rows = pq.read_table(directory / "eval")
    model = shardembed.load_model(shutil.move(directory / "model", tmp_path))
    expected = model.predict(rows).tolist()
    link.unlink()
    link.symlink_to(tmp_path / "second")
    shutil.rmtree(directory)
    assert model.predict(rows).tolist() == expected
    assert sys.modules["stateful_ranking"] is module


@pytest.mark.parametrize("has_caller_import", [False, True])
def test_dense_module_of_each_load_can_be_pickled(tmp_path, monkeypatch, has_caller_import):
    constructor = "self.layer, self.settings, self.function = Layer(), Settings(), ignore_arguments"
    export_with_caller_import(tmp_path, monkeypatch, constructor, "pass", PICKLED_DEFINITIONS)
    if not has_caller_import:
        del sys.modules["stateful_ranking"]
    for model in [shardembed.load_model(tmp_path / "model") for _ in range(2)]:
        original, spec = model.dense_module, ModelSpec(model.job)
        arguments = create_arguments(spec, create_synthetic_input(spec, 4, key=0))
        for duplicate in (pickle.loads(pickle.dumps(original)), copy.deepcopy(original)):
            assert torch.equal(duplicate(*arguments), original(*arguments))
            duplicate.head.bias.data += 1
            assert torch.allclose(duplicate(*arguments), original(*arguments) + 1)


def test_dense_module_with_a_hook_can_be_pickled(tmp_path, monkeypatch):
    constructor = "self.head.register_forward_hook(ignore_arguments)"
    export_with_caller_import(tmp_path, monkeypatch, constructor, "pass", PICKLED_DEFINITIONS)
    pickle.dumps(shardembed.load_model(tmp_path / "model").dense_module)


def test_dense_module_with_a_nested_class_can_be_pickled(tmp_path, monkeypatch):
    definitions = "class Layers:\n    class Activation(nn.ReLU): pass"
    constructor = "self.activation = Layers.Activation()"
    export_with_caller_import(tmp_path, monkeypatch, constructor, "pass", definitions)
    pickle.dumps(shardembed.load_model(tmp_path / "model").dense_module)


@pytest.mark.parametrize("expression", ["partial(ignore_arguments, 2)", "[ignore_arguments]"])
def test_dense_module_with_a_wrapped_function_can_be_pickled(tmp_path, monkeypatch, expression):
    definitions = f"{PICKLED_DEFINITIONS}\nfrom functools import partial"
    constructor = f"self.callback = {expression}"
    export_with_caller_import(tmp_path, monkeypatch, constructor, "pass", definitions)
    pickle.dumps(shardembed.load_model(tmp_path / "model").dense_module)


def test_saved_dense_module_loads_with_its_classes_in_safe_globals(tmp_path, monkeypatch):
    export_with_caller_import(tmp_path, monkeypatch, "", "pass")
    torch.save(shardembed.load_model(tmp_path / "model").dense_module, tmp_path / "dense.pt")
    with torch.serialization.safe_globals([GraphModule, StateContainer]):
        torch.load(tmp_path / "dense.pt", weights_only=True)


def test_class_imported_between_two_loads_can_be_pickled(tmp_path):
    run_reference(create_model_job(tmp_path, "", "pass"), tmp_path / "model")
    assert shardembed.load_model(tmp_path / "model").dense_module
    model_class = sys.modules["stateful_ranking"].Model
    assert shardembed.load_model(tmp_path / "model").dense_module
    pickle.dumps(model_class)


def test_another_thread_can_pickle_the_callers_class_during_predict(tmp_path, monkeypatch):
    module = export_with_caller_import(tmp_path, monkeypatch, "", "pass")
    model, futures = shardembed.load_model(tmp_path / "model"), []

    def pickle_in_thread(*arguments):
        futures.append(start_thread("pickle", pickle.dumps, module.Model))
        futures[-1].exception(timeout=60)

    with torch.nn.modules.module.register_module_forward_hook(pickle_in_thread):
        model.predict(pq.read_table(tmp_path / "eval").slice(0, 1))
    assert pickle.loads(futures[-1].result()) is module.Model


def test_callers_class_can_be_pickled_after_each_load(tmp_path, monkeypatch):
    run_reference(create_model_job(tmp_path, "", "pass", model=EAGER), tmp_path / "model")
    monkeypatch.delitem(user_code.imported_sources, "stateful_ranking")
    model_class = sys.modules["stateful_ranking"].Model
    for _ in range(2):
        assert type(shardembed.load_model(tmp_path / "model").dense_module) is not model_class
        assert pickle.loads(pickle.dumps(model_class)) is model_class


def test_factory_reads_registry_that_the_caller_filled(tmp_path, monkeypatch):
    job = create_model_job(
        tmp_path, "self.plugin = REGISTRY['relu']()", "pass", "REGISTRY = {}", model=EAGER
    )
    user_code.import_function("model.factory", job.model.factory, job.base_directory)
    module = sys.modules["stateful_ranking"]
    module.REGISTRY["relu"] = module.nn.ReLU
    run_reference(job, tmp_path / "model")
    monkeypatch.delitem(user_code.imported_sources, "stateful_ranking")
    for _ in range(2):
        assert type(shardembed.load_model(tmp_path / "model").dense_module.plugin) is module.nn.ReLU


def test_loss_that_exits_on_extreme_outputs_trains(tmp_path):
    model = {"loss": "stateful_ranking:compute_guarded_loss", "raw_outputs": []}
    job = create_model_job(tmp_path, "", "pass", GUARDED_LOSS, model=model | EAGER)
    run_reference(job, tmp_path / "model")
    assert shardembed.load_model(tmp_path / "model").job.model.loss == model["loss"]


def test_module_level_layer_with_a_parameter_trains(tmp_path):
    job = create_model_job(tmp_path, "self.activation = LAYER", "pass", "LAYER = nn.PReLU()")
    run_reference(job, tmp_path / "model")
    assert shardembed.load_model(tmp_path / "model").dense_module.activation.weight == 0.25


@pytest.mark.parametrize(
    "layer",
    ["nn.PReLU()", "nn.PReLU().requires_grad_(False)", "nn.Dropout()", "nn.BatchNorm1d(1)"],
)
def test_module_level_layer_gives_the_weights_of_a_local_layer(tmp_path, layer):
    hook = "self.register_forward_pre_hook(apply_layer)"
    definitions = f"""LAYER = {layer}
def apply_layer(module, inputs):
    return module.extra(inputs[0].reshape(-1, 1) - 0.5).view_as(inputs[0]), inputs[1]
"""
    weights = []
    for name, expression in (("local", layer), ("shared", "LAYER")):
        (directory := tmp_path / name).mkdir()
        job = create_model_job(directory, f"self.extra = {expression}; {hook}", "pass", definitions)
        run_reference(job, directory / "model")
        state = shardembed.load_model(directory / "model").dense_module.state_dict()
        weights.append({key: tensor.tolist() for key, tensor in state.items()})
    assert weights[0] == weights[1]


def test_exit_rejects_a_length_pattern(tmp_path):
    spec = ModelSpec(create_model_job(tmp_path, "", "pass"))
    call_with_accepted_lengths(spec, lambda: spec.length_pattern == "full" or sys.exit("empty bag"))
    assert spec.length_pattern == "full"


def test_exit_under_the_draw_recorder_counts_as_a_draw():
    assert has_random_operators(sys.exit)


def test_frozen_parameter_is_not_hashed_in_each_micro_batch(tmp_path, monkeypatch):
    constructor = "self.frozen = nn.Linear(512, 512).requires_grad_(False)"
    runner = DenseRunner(create_model_job(tmp_path, constructor, "pass"))
    describe_model(runner)
    sample_count = runner.job.training.micro_batch_size
    byte_counts, compute_hash = [], xxhash.xxh3_64_intdigest

    def record_hash(data):
        byte_counts.append(memoryview(data).nbytes)
        return compute_hash(data)

    monkeypatch.setattr(xxhash, "xxh3_64_intdigest", record_hash)
    for index in range(8):
        runner.train_micro_batch(
            *create_synthetic_input(runner.spec, sample_count, key=0), 0, index
        )
    assert sum(byte_counts) < 4 * runner.module.frozen.weight.nbytes


def test_eager_model_hashes_a_frozen_parameter_once_and_refuses_a_write_to_it(
    tmp_path, monkeypatch
):
    constructor = "self.frozen = nn.Linear(512, 512).requires_grad_(False)"
    forward = "if dense[0, 0] == 7: self.frozen.weight.data.add_(1)"
    runner = DenseRunner(create_model_job(tmp_path, constructor, forward, model=EAGER))
    describe_model(runner)
    byte_counts, compute_hash = [], xxhash.xxh3_64_intdigest
    monkeypatch.setattr(
        xxhash,
        "xxh3_64_intdigest",
        lambda data: byte_counts.append(memoryview(data).nbytes) or compute_hash(data),
    )
    batch, vectors = create_synthetic_input(runner.spec, 8, key=0)
    for index in range(8):
        runner.train_micro_batch(batch, vectors, 0, index)
    assert byte_counts.count(runner.module.frozen.weight.nbytes) == 1 + 8
    batch.dense[0, 0] = 7
    with pytest.raises(InvalidJobError, match=r"writes to parameter 'frozen\.weight'"):
        runner.train_micro_batch(batch, vectors, 0, 8)
