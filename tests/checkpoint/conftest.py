import threading

import pytest

from tests.support.checkpoints import CheckpointCluster, inject_faults


@pytest.fixture
def cluster(tmp_path):
    with CheckpointCluster(tmp_path) as cluster:
        yield cluster


class WriterBarrier:
    """Blocks the writers of full copies before their first row."""

    def __init__(self):
        self.is_open = threading.Event()

    def __call__(self, name, path=None, **context):
        if name == "commit.create" and path.suffix == ".full":
            self.is_open.wait()


@pytest.fixture
def gate():
    gate = WriterBarrier()
    with inject_faults(gate):
        yield gate
        gate.is_open.set()
