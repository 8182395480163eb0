import contextlib
import shutil

import pytest

from tests.support.clusters import JobHarness
from tests.support.etcd import start_etcd


@pytest.fixture
def harness(tmp_path):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        yield harness


@pytest.fixture
def etcd(tmp_path):
    if not shutil.which("etcd"):
        pytest.skip("etcd is not installed")
    with start_etcd(tmp_path / "etcd") as cluster:
        yield cluster
