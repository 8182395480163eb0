"""Models that read `[[data.sequences]]` train and score as in plain PyTorch."""

import gc
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import torch
from torch.nn import functional

import shardembed
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.initialization.input_order import check_input_order
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.models.specification import ModelSpec
from shardembed.reference.trainer import run_reference
from tests.models.compilation.test_updates import check_updates, read_model, train_reference
from tests.support import hosts, sequence_groups
from tests.support.sequence_groups import (
    BATCH_SIZE,
    ID_NAMES,
    NUMBER_NAMES,
    PlainEmbeddings,
    create_group_job,
)

SCORING_SCRIPT = """
import json, runpy, sys
sys.modules["shardembed"] = None
model = runpy.run_path(sys.argv[1] + "/serving_model.py")["ServingModel"](sys.argv[1])
print(model.predict(json.load(sys.stdin)).tolist())
"""


def train_plain_model(job, initial):
    """Return the float64 weights after SGD, and a function that scores rows."""
    module = getattr(sequence_groups, job.model.factory.split(":")[1])(ModelSpec(job)).double()
    module.load_state_dict({name: torch.tensor(initial[name]) for name in module.state_dict()})
    tables = {x.name: torch.tensor(initial[x.name]).double().requires_grad_() for x in job.tables}
    tensors = tables | dict(module.named_parameters())
    optimizer = torch.optim.SGD(tensors.values(), 1.0)

    def compute_logits(rows):
        return module(None, PlainEmbeddings(tables, rows, job.data.sequences[0].features))

    rows = pq.read_table(job.data.train).to_pylist()
    for start in range(0, len(rows), BATCH_SIZE):
        batch = rows[start : start + BATCH_SIZE]
        labels = torch.tensor([[row["label"]] for row in batch]).double()
        optimizer.zero_grad()
        functional.binary_cross_entropy_with_logits(compute_logits(batch), labels).backward()
        optimizer.step()
    return {name: x.detach().numpy() for name, x in tensors.items()}, compute_logits


@pytest.mark.parametrize("execution", ["eager", "traced", "compiled"])
@pytest.mark.parametrize("model", ["PaddedModel", "UnpaddedModel", "SharedModel"])
def test_updates_equal_those_of_pytorch(tmp_path, model, execution):
    request_column = "request" if model == "SharedModel" else None
    job = create_group_job(tmp_path, model, execution, request_column=request_column)
    trainer, initial = train_reference(job)
    check_updates(initial, read_model(trainer), train_plain_model(job, initial)[0], 1e-4)


@pytest.mark.parametrize(
    ("model_name", "execution", "features"),
    [
        ("PaddedModel", "traced", ID_NAMES),
        ("PaddedModel", "eager", ID_NAMES),
        ("UnpaddedModel", "traced", ID_NAMES),
        ("BranchingModel", "traced", ID_NAMES),
        ("PaddedModel", "compiled", ()),
    ],
)
def test_scores_equal_those_of_pytorch(tmp_path, model_name, execution, features):
    job = create_group_job(tmp_path, model_name, execution, {"features": features})
    compute_logits = train_plain_model(job, train_reference(job)[1])[1]
    run_reference(job, tmp_path / "model")
    write_serving_export(tmp_path / "model", tmp_path / "serving", code_directory=tmp_path)
    table = pq.read_table(job.data.eval).select(["user", "history"])
    expected = compute_logits(table.to_pylist()).sigmoid().detach().numpy().ravel()
    request = table.to_pydict()
    loaded_model = shardembed.load_model(tmp_path / "model", code_directory=tmp_path)
    lists = {"user": [1], **dict.fromkeys([*ID_NAMES, *NUMBER_NAMES], ([1, 2],))}
    serving_model = ServingModel(tmp_path / "serving")
    for model, error_type in ((loaded_model, InvalidInputError), (serving_model, ValueError)):
        np.testing.assert_allclose(model.predict(table), expected, atol=1e-5)
        for index in range(0, len(table), 3):
            row = {name: values[index : index + 1] for name, values in request.items()}
            np.testing.assert_allclose(model.predict(row), expected[index : index + 1], atol=1e-5)
        with pytest.raises(error_type, match=r"'history.dwell' has 2, '\S+price' has 1"):
            model.predict(lists | {"history.price": [[0.5]]})
    if model_name == "UnpaddedModel":
        command = [sys.executable, "-c", SCORING_SCRIPT, tmp_path / "serving"]
        output = subprocess.check_output(command, input=json.dumps(request), text=True)
        np.testing.assert_allclose(json.loads(output), expected, atol=1e-5)


@pytest.mark.parametrize(
    ("model", "execution", "data"),
    [
        ("SharedModel", "compiled", {"request_column": "request"}),
        ("PaddedModel", "traced", {"shuffle": True, "shuffle_buffer_size": 50}),
    ],
)
def test_digest_does_not_depend_on_the_plan(tmp_path, monkeypatch, model, execution, data):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    job, rng = create_group_job(tmp_path, model, execution, **data), np.random.default_rng(0)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with hosts.ThreadCluster(job, worker_counts=[1, 2, 1]) as cluster:
        expected = hosts.train_reference(job)
        for host_count in (1, 2, 3):
            assert cluster.train(hosts.draw_plan(rng, cluster.layouts, host_count)) == expected


@pytest.mark.parametrize(
    ("group", "message"),
    [
        ({"name": "clicks"}, r"group 'history', but data.sequences has: \['clicks'\]"),
        ({"dense_features": ["history.price"]}, r"dense sequence 'history.dwell', but"),
    ],
)
def test_unknown_names_are_refused(tmp_path, group, message):
    with pytest.raises(InvalidJobError, match=message):
        run_reference(create_group_job(tmp_path, group=group))


@pytest.mark.parametrize(
    ("key", "names"), [("features", ID_NAMES), ("dense_features", NUMBER_NAMES)]
)
def test_warm_start_refuses_another_order(tmp_path, key, names):
    stored_job = create_group_job(tmp_path)
    check_input_order(stored_job, stored_job, ["encoder.weight"])
    job = create_group_job(tmp_path, group={key: names[::-1]})
    with pytest.raises(InvalidJobError, match=f"index 0 of data.sequences.history.{key} is"):
        check_input_order(job, stored_job, ["encoder.weight"])
