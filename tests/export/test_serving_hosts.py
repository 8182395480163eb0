"""The loaders score alike whatever their process does: forks, threads and PyTorch's settings."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

from shardembed import load_model
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from tests.export.test_serving_purity import train_model
from tests.support.exports import write_sharded_export
from tests.support.jobs import create_job

FORKING_SERVER = """
import faulthandler, os, threading
from concurrent.futures import ThreadPoolExecutor
import numpy as np, torch
from shardembed.export.serving import serving_model

def check_worker():
    if (process_id := os.fork()) == 0:
        faulthandler.dump_traceback_later(60, exit=True)
        is_equal = model.predict(request).allclose(expected, atol=1e-6)
        model.apply_update("serving")
        os._exit(0 if is_equal and torch.get_num_threads() in (1, 2) else 1)
    assert os.waitpid(process_id, 0)[1] == 0

torch.set_num_threads(2)
model, request = serving_model.ServingModel("serving"), {"item": np.arange(512)}
expected = model.predict(request)
check_worker()

# Another thread is inside a request, or an update, when the fork begins.
executor = ThreadPoolExecutor(1)
for name, method, argument in [
    ("run_program", model.predict, request), ("load_version", model.apply_update, "serving")
]:
    has_entered, is_forking = threading.Event(), threading.Event()
    os.register_at_fork(before=is_forking.set)

    def call_during_fork(*arguments, function=getattr(serving_model, name)):
        has_entered.set()
        is_forking.wait()
        return function(*arguments)

    setattr(serving_model, name, call_during_fork)
    future = executor.submit(method, argument)
    has_entered.wait()
    check_worker()
    future.result()

# Several new threads of the child begin their first operation at once.
torch.set_num_threads(8)
(values := torch.ones(512, 16, 32)).sum(1)
for _ in range(20):
    if (process_id := os.fork()) == 0:
        values.sum(1)
        os._exit(0)
    assert os.waitpid(process_id, 0)[1] == 0
"""
EXITING_THREADS = """
import faulthandler, os, sys, threading
import numpy as np, torch
import shardembed
from shardembed.export.serving.serving_model import ServingModel

def predict_in_threads(model, thread_count):
    barrier = threading.Barrier(thread_count)

    def predict_and_exit():
        model.predict({"item": np.arange(512)})
        barrier.wait()

    threads = [threading.Thread(target=predict_and_exit) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

torch.set_num_threads(2)
for model in (ServingModel("serving"), shardembed.load_model("model")):
    for _ in range(15):
        predict_in_threads(model, 6)
        if (process_id := os.fork()) == 0:
            faulthandler.dump_traceback_later(60, exit=True)
            predict_in_threads(model, 1)
            os._exit(0)
        assert os.waitpid(process_id, 0)[1] == 0
"""


def test_forked_worker_answers_and_updates(tmp_path):
    tables = [{"name": "item", "num_embeddings": 512, "embedding_dim": 64}]
    model = {"hidden_sizes": [256, 256]}
    job = create_job(tmp_path, tables=tables, dense_feature_count=0, model=model)
    write_sharded_export(tmp_path / "model", job)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    subprocess.run([sys.executable, "-c", FORKING_SERVER], cwd=tmp_path, check=True)
    subprocess.run([sys.executable, "-c", EXITING_THREADS], cwd=tmp_path, check=True)


@pytest.mark.parametrize("execution", ["auto", "eager"])
def test_default_dtype_and_device_change_no_score(tmp_path, execution):
    statement = "hidden = hidden + torch.full((8,), 0.1) + mask.sum(1, keepdim=True) / 3"
    samples = train_model(tmp_path, statement, 4, execution=execution)
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    for load, name in [(load_model, "model"), (ServingModel, "serving")]:
        expected = load(tmp_path / name).predict(samples).tolist()
        for dtype, device in [(torch.float64, "cpu"), (torch.bfloat16, "meta")]:
            torch.set_default_dtype(dtype)
            try:
                with torch.device(device), ThreadPoolExecutor(4) as executor:
                    model = load(tmp_path / name)
                    results = [model.predict(samples), *executor.map(model.predict, [samples] * 20)]
                    assert (torch.zeros(1).dtype, torch.zeros(1).device.type) == (dtype, device)
            finally:
                torch.set_default_dtype(torch.float32)
            assert all(scores.tolist() == expected for scores in results)


def test_request_that_the_model_rejects_raises_value_error(tmp_path):
    statements = (
        'assert (dense[:, 1] > -100).all(), "too low"\n'
        "hidden = hidden + self.decay[(dense[:, :1] / 100).long()]"
    )
    request = train_model(tmp_path, statements, 4)[:1].to_pydict()
    write_serving_export(tmp_path / "model", tmp_path / "serving")
    served = ServingModel(tmp_path / "serving")
    for changes in ({"dense_0": [400.0]}, {"dense_1": [-400.0]}):
        with pytest.raises(ValueError, match="The model rejects the request"):
            served.predict(request | changes)
    expected = served.predict(request | {"dense_0": np.ones(1)})
    for values in (torch.ones(1, requires_grad=True), [torch.ones((), requires_grad=True)]):
        assert served.predict(request | {"dense_0": values}).equal(expected)
