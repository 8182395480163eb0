import os
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import safetensors.torch
import torch
import torch.distributed.checkpoint as distributed_checkpoint
from msgspec.structs import replace

from shardembed.config.job import WarmStartConfig
from shardembed.config.loader import load_job
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.inference.model import load_model
from shardembed.export.initialization.torchrec import flatten_tensors, import_checkpoint
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.export_format.inspection import verify_export
from shardembed.models.execution.runner import DenseRunner
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from tests.support.etcd import reserve_addresses
from tests.support.exports import run_command
from tests.support.jobs import create_job
from tests.support.stateful_models import create_model_job

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "torchrec"
ITEM_KEY = "sparse.embedding_bags.item.weight"
BUFFERED_MODEL = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.register_buffer("scale", torch.zeros(1, dtype=torch.{dtype}))
        self.weight = torch.nn.Parameter(torch.zeros(1))

    def forward(self, dense, embeddings):
        return embeddings["user"].sum(1) * self.weight + (self.scale % 7).float()
"""


def draw_checkpoint():
    """The keys that train_with_torchrec.py saves."""
    torch.manual_seed(0)
    model = {
        "sparse.embedding_bags.user.weight": torch.randn(1000, 16).half(),
        "sparse.embedding_bags.retired.weight": torch.randn(4, 16),
        ITEM_KEY: torch.randn(5000, 32) / 100,
        "dense.hidden.weight": torch.randn(32, 80),
        "dense.hidden.bias": torch.randn(32),
        "dense.output.weight": torch.randn(1, 32),
        "dense.output.bias": torch.randn(1),
    }
    state = {ITEM_KEY: {"item.momentum1": torch.rand(5000)}}
    return {"model": model, "optimizer": {"state": state}}


def load_warm_trainer(directory):
    overrides = [f"warm_start.path={directory / 'model'}"]
    return ReferenceTrainer(load_job(EXAMPLE_DIRECTORY / "job.toml", overrides))


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("file_name", ["checkpoint", "state.pt", "state.safetensors"])
def test_import_from_each_format(tmp_path, file_name):
    state, path = draw_checkpoint(), tmp_path / file_name
    if path.suffix == ".pt":
        torch.save(state, path)
    elif path.suffix:
        safetensors.torch.save_file(dict(flatten_tensors(state)), path)
    else:
        distributed_checkpoint.save(state, checkpoint_id=path, no_dist=True)
    job = load_job(EXAMPLE_DIRECTORY / "job.toml")
    entries = import_checkpoint(job, path, str(tmp_path / "model"), "model.dense")
    assert [(entry.kind, entry.name) for entry in entries if entry.action != "loaded"] == [
        ("optimizer state", "user"),
        ("table", "retired"),
    ]
    model = load_model(tmp_path / "model")
    rows = model.read_rows("item", range(5000))
    np.testing.assert_allclose(rows, state["model"][ITEM_KEY], rtol=0, atol=2.0**-32)
    assert torch.equal(model.dense_module.hidden.weight, state["model"]["dense.hidden.weight"])
    trainer = load_warm_trainer(tmp_path)
    assert trainer.get_digest() == verify_export(tmp_path / "model")["model_digest"]
    chunk = trainer.get_chunks()[1]
    accumulators = state["optimizer"]["state"][ITEM_KEY]["item.momentum1"]
    np.testing.assert_array_equal(chunk.state[:, 0], accumulators[chunk.row_ids])


def test_import_follows_the_optimizer_of_each_table(tmp_path):
    torch.save(state := draw_checkpoint(), tmp_path / "state.pt")
    overrides = [
        "optimizer.sparse.name=ftrl",
        "tables.item.optimizer={name='rowwise_adagrad', initial_accumulator_value=0.25}",
    ]
    job = load_job(EXAMPLE_DIRECTORY / "job.toml", overrides)
    entries = import_checkpoint(job, tmp_path / "state.pt", str(tmp_path / "model"))
    assert [(entry.name, entry.detail) for entry in entries if entry.kind == "optimizer state"] == [
        ("user", "the source has no matching ftrl state")
    ]
    trainer = ReferenceTrainer(replace(job, warm_start=WarmStartConfig(path=f"{tmp_path}/model")))
    user, item = trainer.get_chunks()[:2]
    assert user.state.shape == (1000, 32) and not user.state.any()
    accumulators = state["optimizer"]["state"][ITEM_KEY]["item.momentum1"].clamp(min=0.25)
    np.testing.assert_allclose(item.state[:, 0] + 0.25, accumulators[item.row_ids], rtol=1e-6)


@pytest.mark.parametrize(
    ("overrides", "prefix", "value", "message"),
    [
        (["tables.item.hash=true"], None, 0, "would select other rows"),
        (["tables.item.num_embeddings=7"], None, 0, r"shape \[7, 32\]"),
        ([], "dense", 0, "no dense tensor 'dense.hidden.weight'"),
        ([], None, np.nan, "row 9 of table 'item'"),
        ([], None, 1e6, "row 9 of table 'item'"),
    ],
)
def test_mismatched_checkpoint_is_refused(tmp_path, overrides, prefix, value, message):
    state = draw_checkpoint()
    state["model"][ITEM_KEY][9, 3] = value
    torch.save(state, tmp_path / "state.pt")
    job = load_job(EXAMPLE_DIRECTORY / "job.toml", overrides)
    with pytest.raises(InvalidJobError, match=message):
        import_checkpoint(job, tmp_path / "state.pt", str(tmp_path / "model"), prefix)
    assert not (tmp_path / "model" / "model.json").exists()


def import_state(directory, state, job=None, prefix="model.dense"):
    """Return the kind and name of each entry that is not loaded."""
    torch.save(state, directory / "state.pt")
    job = job or load_job(EXAMPLE_DIRECTORY / "job.toml")
    entries = import_checkpoint(job, directory / "state.pt", str(directory / "model"), prefix)
    return {(entry.kind, entry.name): entry.action for entry in entries if entry.action != "loaded"}


def start_from_import(directory, job):
    return ReferenceTrainer(replace(job, warm_start=WarmStartConfig(path=str(directory / "model"))))


def test_dense_tensor_that_the_model_lacks_is_reported(tmp_path):
    state = draw_checkpoint()
    state["model"] |= {"dense.norm.weight": torch.ones(32), "dense_teacher.bias": torch.ones(1)}
    entries = import_state(tmp_path, state)
    assert [name for kind, name in entries if kind == "dense tensor"] == ["norm.weight"]
    assert entries["dense tensor", "norm.weight"] == "unused"


@pytest.mark.parametrize(("sign", "has_second_moment"), [(-1, False), (1, True)])
def test_moments_of_other_optimizers_are_no_adagrad_state(tmp_path, sign, has_second_moment):
    state = draw_checkpoint()
    moments = state["optimizer"]["state"][ITEM_KEY]
    moments["item.momentum1"][-1] *= sign
    if has_second_moment:
        moments["item.momentum2"] = torch.rand(5000)
    assert import_state(tmp_path, state)["optimizer state", "item"] == "initialized"
    assert not load_warm_trainer(tmp_path).get_chunks()[1].state.any()


@pytest.mark.parametrize(
    ("dtype", "value", "is_refused"),
    [
        ("int64", 2654435761, True),
        ("int64", 65599, False),
        ("float64", 1.7e9 + 0.5, True),
        ("float64", 0.1, False),
    ],
)
def test_wide_buffer_is_imported_exactly_and_never_rounded(tmp_path, dtype, value, is_refused):
    name = f"buffered_{dtype}_{is_refused}"
    (tmp_path / f"{name}.py").write_text(BUFFERED_MODEL.format(dtype=dtype))
    job = create_job(tmp_path, model={"factory": f"{name}:Model"})
    state = {
        "embedding_bags.user.weight": torch.zeros(50, 8),
        "scale": torch.tensor([value], dtype=getattr(torch, dtype)),
        "weight": torch.ones(1),
    }
    assert "dense tensor" not in {kind for kind, _ in import_state(tmp_path, state, job, "")}
    verify_export(tmp_path / "model")
    module = load_model(tmp_path / "model").dense_module
    assert module.weight.item() == 1
    if is_refused:
        assert module.scale.item() == value
        with pytest.raises(InvalidJobError, match=r"'scale'.*float32"):
            start_from_import(tmp_path, job)
    else:
        assert module.scale.item() == pytest.approx(value)
        start_from_import(tmp_path, job)


def test_time_origin_beside_another_dense_feature_is_not_rounded(tmp_path):
    constructor = "self.register_buffer('origin', torch.zeros(1, dtype=torch.float64))"
    forward = "return dense[:, 0] + ((dense[:, 1] - self.origin) / 3600).float()"
    job = create_model_job(tmp_path, constructor, forward)
    state = {"embedding_bags.user.weight": torch.zeros(50, 8)}
    state |= DenseRunner(job).module.state_dict()
    state["origin"] = torch.tensor([1.7e9 + 60], dtype=torch.float64)
    import_state(tmp_path, state, job, "")
    assert load_model(tmp_path / "model").dense_module.origin.item() == 1.7e9 + 60
    with pytest.raises(InvalidJobError, match=r"'origin'.*float32"):
        start_from_import(tmp_path, job)


def test_large_counter_of_a_batch_normalization_is_a_valid_warm_start(tmp_path):
    job = create_model_job(tmp_path, "self.norm = nn.BatchNorm1d(2)", "dense = self.norm(dense)")
    state = {"embedding_bags.user.weight": torch.zeros(50, 8)}
    state |= DenseRunner(job).module.state_dict()
    state["norm.num_batches_tracked"] = torch.tensor(20_000_001)
    import_state(tmp_path, state, job, "")
    warm_start = WarmStartConfig(path=str(tmp_path / "model"))
    assert np.isfinite(run_reference(replace(job, warm_start=warm_start))["eval_log_loss"])


def test_warm_start_refuses_infinity_in_a_buffer_that_is_now_finite(tmp_path):
    constructor, forward = (
        "self.register_buffer('mask', torch.tensor({}))",
        "extra = self.mask.exp()",
    )
    job = create_model_job(tmp_path / "first", constructor.format("-math.inf"), forward)
    run_reference(job, tmp_path / "model")
    job = create_model_job(tmp_path / "second", constructor.format("-1e9"), forward)
    with pytest.raises(InvalidJobError, match=r"'mask'.*not finite"):
        start_from_import(tmp_path, job)


def import_statistics(directory, mean, deviation, initial_mean=0.0):
    """Return the job of the import."""
    values = f"torch.full([2], {initial_mean}, dtype=torch.float64)"
    forward = f"return ((dense - self.mean) / {deviation}).float().sum(1)"
    job = create_model_job(directory, f"self.register_buffer('mean', {values})", forward)
    state = {"embedding_bags.user.weight": torch.zeros(50, 8)}
    state |= DenseRunner(job).module.state_dict()
    state["mean"] = torch.full([2], mean, dtype=torch.float64)
    import_state(directory, state, job, "")
    return job


def test_float64_statistics_are_a_valid_warm_start(tmp_path):
    start_from_import(tmp_path, import_statistics(tmp_path, 1234.5678, 100, 1234.5678))


def test_float64_statistics_that_the_factory_lacks_need_a_setting(tmp_path):
    job = import_statistics(tmp_path, 1234.5678, 100)
    with pytest.raises(InvalidJobError, match=r'`exact_buffers = \["mean"\]` to \[model\]'):
        start_from_import(tmp_path, job)
    with pytest.raises(InvalidJobError, match=r"exact_buffers.*'means'"):
        DenseRunner(replace(job, model=replace(job.model, exact_buffers=("means",))))
    model, warm_start = (
        replace(job.model, exact_buffers=("mean",)),
        WarmStartConfig(path=str(tmp_path / "model")),
    )
    run_reference(replace(job, model=model, warm_start=warm_start), tmp_path / "next")
    assert load_model(tmp_path / "next").dense_module.mean.tolist() == [1234.5678] * 2


@pytest.mark.parametrize(
    ("mean", "deviation"), [(1234.5, 100), (1234.5678, 100), (1.7e9 + 60, 3e7), (1.7e9 + 60, 1000)]
)
def test_float64_statistics_keep_their_scores(tmp_path, mean, deviation):
    import_statistics(tmp_path, mean, deviation)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    columns = pq.read_table(tmp_path / "eval").slice(0, 3).to_pydict()
    values = np.float32(mean + deviation * np.array([-1, 0, 0.5])).tolist()
    columns |= {"dense_0": values, "dense_1": values}
    expected = torch.sigmoid(2 * (torch.tensor(values, dtype=torch.float64) - mean) / deviation)
    for model in (load_model(tmp_path / "model"), ServingModel(tmp_path / "serving")):
        np.testing.assert_allclose(model.predict(columns).ravel(), expected, rtol=0, atol=1e-6)


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_directory_is_read_with_the_arguments_of_torch_2_6(tmp_path, monkeypatch):
    distributed_checkpoint.save(draw_checkpoint(), checkpoint_id=tmp_path / "checkpoint")
    load = distributed_checkpoint.load

    def load_as_torch_2_6(
        state_dict, *, checkpoint_id=None, storage_reader=None, planner=None, process_group=None
    ):
        load(state_dict, checkpoint_id=checkpoint_id, storage_reader=storage_reader)

    monkeypatch.setattr(distributed_checkpoint, "load", load_as_torch_2_6)
    job = load_job(EXAMPLE_DIRECTORY / "job.toml")
    import_checkpoint(job, tmp_path / "checkpoint", str(tmp_path / "model"))
    rows = load_model(tmp_path / "model").read_rows("item", range(5000))
    np.testing.assert_allclose(rows, draw_checkpoint()["model"][ITEM_KEY], rtol=0, atol=2.0**-32)


def test_unreadable_checkpoint_is_refused(tmp_path):
    job = load_job(EXAMPLE_DIRECTORY / "job.toml")
    torch.save(torch.nn.Linear(1, 1), tmp_path / "module.pt")
    for name in ("text.pt", "text.safetensors"):
        (tmp_path / name).write_text("not a checkpoint")
    for path in (*tmp_path.iterdir(), tmp_path, tmp_path / "missing.pt"):
        with pytest.raises(InvalidInputError, match=path.name):
            import_checkpoint(job, path, str(tmp_path / "model"))


def test_other_file_format_is_refused_with_the_accepted_ones(tmp_path):
    job = load_job(EXAMPLE_DIRECTORY / "job.toml")
    np.save(tmp_path / "item.npy", np.zeros((4, 4), np.float32))
    with pytest.raises(InvalidInputError, match=r"item\.npy as .* a \.safetensors file"):
        import_checkpoint(job, tmp_path / "item.npy", str(tmp_path / "model"))


@pytest.mark.skipif(
    "TORCHREC_PYTHON" not in os.environ, reason="set TORCHREC_PYTHON to a Python with torchrec"
)
def test_predictions_equal_those_of_sharded_torchrec(tmp_path):
    shutil.copytree(EXAMPLE_DIRECTORY, tmp_path, dirs_exist_ok=True)
    host, port = reserve_addresses(1)[0].split(":")
    launcher = [os.environ["TORCHREC_PYTHON"], "-m", "torch.distributed.run", "--nproc-per-node=2"]
    subprocess.run(
        [
            *launcher,
            f"--master-addr={host}",
            f"--master-port={port}",
            "train_with_torchrec.py",
            ".",
        ],
        cwd=tmp_path,
        env=os.environ | {"GLOO_SOCKET_IFNAME": "lo"},
        check=True,
    )
    paths = (tmp_path / "job.toml", tmp_path / "checkpoint", "--output", tmp_path / "model")
    output = run_command("import-torchrec", *paths, "--dense-prefix", "model.dense").stdout
    assert "initialized" not in output
    samples = pq.read_table(tmp_path / "samples.parquet")
    actual = load_model(tmp_path / "model").predict(samples)
    np.testing.assert_allclose(actual, samples["torchrec_probability"], rtol=0, atol=1e-6)
    assert np.ptp(actual) > 0.1
    assert all(chunk.state.any() for chunk in load_warm_trainer(tmp_path).get_chunks()[:2])


def test_dynamic_table_is_imported_empty_and_never_from_rows(tmp_path):
    torch.save({ITEM_KEY: torch.ones(128, 8)}, path := tmp_path / "state.pt")
    table = {"name": "item", "num_embeddings": 128, "embedding_dim": 8}
    job = create_job(tmp_path, tables=[table | {"name": "user", "dynamic": True}, table])
    import_checkpoint(job, path, url := str(tmp_path / "model"))
    assert not len(load_model(url).list_keys("user"))
    assert load_model(url).read_rows("item", [5]).all()
    summary = run_reference(replace(job, warm_start=WarmStartConfig(path=url)))
    assert summary["dynamic_tables"]["user"]["key_count"] > 0
    with pytest.raises(InvalidJobError, match="'item' has dynamic = true"):
        import_checkpoint(create_job(tmp_path, tables=[table | {"dynamic": True}]), path, url)


@pytest.mark.parametrize("execution", ["auto", "eager"])
def test_import_of_an_exact_buffer_keeps_the_graph_or_the_file_checks(tmp_path, execution):
    constructor = "self.register_buffer('mean', torch.zeros(1).double())\nself.cap = read_setting()"
    forward = "extra = (dense[:, 0].double().clamp(max=self.cap) - self.mean + 1234.5).float()"
    options = {"model": {"execution": execution}, "setting": 1e9}
    job = create_model_job(tmp_path, constructor, forward, **options)
    state = {
        "embedding_bags.user.weight": torch.zeros(50, 8),
        "mean": torch.tensor([1234.56789], dtype=torch.float64),
        "head.weight": torch.zeros(1, 34),
        "head.bias": torch.zeros(1),
    }
    import_state(tmp_path, state, job, "")
    samples = pq.read_table(tmp_path / "eval")
    (tmp_path / "setting.json").write_text("2e9")
    if execution == "eager":
        with pytest.raises(InvalidJobError, match=r"setting\.json"):
            load_model(tmp_path / "model").predict(samples)
        return
    (tmp_path / "stateful_ranking.py").unlink()
    expected = 1 / (1 + np.exp(0.06789 - samples["dense_0"].to_numpy()))
    np.testing.assert_allclose(load_model(tmp_path / "model").predict(samples), expected, atol=1e-6)


def test_tied_tensors_must_be_equal_in_the_checkpoint(tmp_path):
    constructor = "self.twin = nn.Linear(34, 1, bias=False)\nself.twin.weight = self.head.weight"
    job, weight = create_model_job(tmp_path, constructor), torch.ones(1, 34)
    state = {"embedding_bags.user.weight": torch.zeros(50, 8), "head.bias": torch.zeros(1)}
    with pytest.raises(InvalidJobError, match=r"ties 'head\.weight' and 'twin\.weight'"):
        import_state(tmp_path, state | {"head.weight": weight, "twin.weight": -weight}, job, "")
    for names in (["head.weight", "twin.weight"], ["twin.weight"]):
        import_state(tmp_path, state | dict.fromkeys(names, weight), job, "")
        assert load_model(tmp_path / "model").dense_module.state_dict()["head.weight"].equal(weight)


@pytest.mark.parametrize("value", [float("nan"), float("inf")])
def test_accumulator_must_be_finite(tmp_path, value):
    state = draw_checkpoint()
    state["optimizer"]["state"][ITEM_KEY]["item.momentum1"][-1] = value
    with pytest.raises(InvalidInputError, match=r"momentum1.*NaN or infinity"):
        import_state(tmp_path, state)
