import contextlib

import pytest

from shardembed.calibration.kernels import measure_kernels, measure_new_workers
from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.errors import AbortedError
from shardembed.planner.statistics import collect_statistics, list_vector_rates
from shardembed.system.arena import Arena
from shardembed.system.prefaulted_block import PrefaultedBlock
from shardembed.workers.pool import WorkerPool
from tests.support.arenas import count_populated_bytes
from tests.support.jobs import DEFAULT_TABLES, write_job
from tests.support.stateful_models import create_model_job

SEQUENCE_TABLE = {
    "name": "history",
    "num_embeddings": 50,
    "embedding_dim": 8,
    "features": {"history": {"pooling": "none", "max_length": 3}},
}
MODEL_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.layer = torch.nn.Linear(spec.padded_width, 1)

    def forward(self, dense, embeddings):
        return self.layer(embeddings.get_padded())
"""


def load_inputs(directory, **options):
    if SEQUENCE_TABLE in options.get("tables", ()):
        (directory / "model.py").write_text(MODEL_SOURCE)
        options["model"] = {"factory": "model:Model"}
    job = load_job(write_job(directory, **options))
    return job, list_vector_rates(job, collect_statistics(job, list_dataset(job, "train")))


@pytest.mark.parametrize(
    ("optimizer", "tables"),
    [
        ("rowwise_adagrad", DEFAULT_TABLES),
        ("ftrl", DEFAULT_TABLES),
        ("adam", [*DEFAULT_TABLES, SEQUENCE_TABLE]),
    ],
)
def test_every_kernel_and_the_model_get_a_time(tmp_path, optimizer, tables):
    job, rates = load_inputs(tmp_path, tables=tables, optimizer={"sparse": {"name": optimizer}})
    times = measure_new_workers(job, 2, rates)
    assert min(*times.wide, *times.narrow, times.operation_seconds, times.model_seconds) > 0


def test_a_bag_is_one_vector_and_a_sequence_is_one_vector_per_id(tmp_path):
    _, rates = load_inputs(tmp_path, tables=[*DEFAULT_TABLES, SEQUENCE_TABLE])
    # Lengths are uniform in [0, 4], and the sequence is cut off at 3.
    assert rates == pytest.approx([0.8] * 4 + [1.8], abs=0.2)


def test_an_aborted_measurement_leaves_idle_workers(tmp_path):
    def raise_abort():
        raise AbortedError("the generation has ended")

    job, rates = load_inputs(tmp_path)
    with contextlib.closing(WorkerPool(job, Arena(), 1, lambda _: None)) as pool:
        pool.describe_model()
        with pytest.raises(AbortedError):
            measure_kernels(job, pool, rates, raise_abort)
        assert pool.is_idle
        assert measure_kernels(job, pool, rates).model_seconds > 0


def test_model_that_refuses_the_timed_lengths_has_no_measured_time(tmp_path):
    table = SEQUENCE_TABLE | {"features": {"history": {"pooling": "none"}}}
    forward = "assert embeddings.get_lengths('history').max() <= 4"
    job = create_model_job(tmp_path, "", forward, job_options={"tables": [table]})
    times = measure_new_workers(job, 1, [52.5])
    assert times.model_seconds is None
    assert min(*times.wide, *times.narrow) > 0


def test_measurement_uses_prefaulted_pages_and_frees_them(tmp_path):
    job, rates = load_inputs(tmp_path)
    prefaulted = PrefaultedBlock(arena := Arena())
    prefaulted.reserve_addresses(2**28)
    prefaulted.populate_pages(2**28, lambda: True)
    populated_bytes = count_populated_bytes(arena)
    with contextlib.closing(WorkerPool(job, arena, 1, lambda _: None)) as pool:
        pool.describe_model()
        assert measure_kernels(job, pool, rates, prefaulted=prefaulted).model_seconds > 0
    assert count_populated_bytes(arena) < populated_bytes + 2**25
    prefaulted.close()
    arena.release_free_memory()
    assert count_populated_bytes(arena) < 2**25
