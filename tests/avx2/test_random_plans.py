"""LLVM unrolls differently for AVX2, which has once made it delete a load of packed gradients.

This test compiles all kernels again. Its directory sorts first, so other tests run meanwhile.
"""

import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from shardembed.models.kernels import tiles
from tests.support.hosts import ThreadCluster, draw_plan, train_reference
from tests.support.jobs import create_job

# That CPU's tuning, without its extension that Intel lacks.
AVX2_VARIABLES = {"NUMBA_CPU_NAME": "znver3", "NUMBA_CPU_FEATURES": "+avx,+avx2,+fma,-sse4a"}
WIDTHS = (1, 3, 8, 16, 33, 64, 128)
PLAN_COUNT = 8


def check_random_plans():
    assert not tiles.HAS_AVX512
    rng = np.random.default_rng(0)
    for job, expected in pickle.load(sys.stdin.buffer):
        with ThreadCluster(job, worker_counts=[1, 2, 1]) as cluster:
            for index in range(PLAN_COUNT):
                plan = draw_plan(rng, cluster.layouts, host_count=2 + index % 2)
                assert cluster.train(plan) == expected, plan


@pytest.mark.skipif("avx2" not in Path("/proc/cpuinfo").read_text(), reason="No AVX2")
def test_random_plans_with_avx2_kernels_equal_the_native_reference(tmp_path):
    tables = [
        {"name": f"{dtype}_{width}", "num_embeddings": 300, "embedding_dim": width}
        | {"weight_dtype": dtype}
        for dtype in ("float32", "block16")
        for width in WIDTHS
    ]
    jobs = [
        create_job(
            tmp_path / name,
            tables=tables,
            training={"exchange_bits": exchange_bits},
            optimizer={"sparse": {"name": name, "lr": 0.05}},
        )
        for name, exchange_bits in [("rowwise_adagrad", None), ("adam", 8)]
    ]
    paths = {"PYTHONPATH": os.pathsep.join(sys.path), "NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    subprocess.run(
        [sys.executable, "-c", f"import {__name__} as tests; tests.check_random_plans()"],
        input=pickle.dumps([(job, train_reference(job)) for job in jobs]),
        env=os.environ | AVX2_VARIABLES | paths,
        check=True,
    )
