import pytest

from tests.support.checkpoints import CheckpointCluster


@pytest.fixture
def cluster(tmp_path):
    with CheckpointCluster(tmp_path) as cluster:
        yield cluster
