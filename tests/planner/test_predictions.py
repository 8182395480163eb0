"""Predicted traffic against that of the real exchange, on the planner's own plans."""

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.job import PlanConfig
from shardembed.config.loader import load_job
from shardembed.data.generator.synthetic import generate_workload
from shardembed.data.listing import list_dataset
from shardembed.planner.cost.estimate import COUNTER_NAMES
from shardembed.planner.search import create_plan
from shardembed.planner.statistics import collect_statistics
from tests.support.hosts import ThreadCluster, train_reference
from tests.support.planning import build_cluster

HOST_COUNT = 3
STEP_COUNT = 8
# The error of one host's counter with relocation, as a fraction of the hosts' mean.
RELOCATION_TOLERANCES = {"served_row_count": 0.12, "updated_row_count": 0.22}
GRID_RELOCATION_TOLERANCES = {"served_row_count": 0.22, "updated_row_count": 0.5}


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    sizes = {"files": 1, "samples_per_file": 512 * STEP_COUNT, "embedding_dim": 128}
    job = load_job(generate_workload("demo", tmp_path_factory.mktemp("job"), **sizes))
    return replace(job, data=replace(job.data, eval=None))


@pytest.fixture(scope="module")
def cluster(job):
    with ThreadCluster(job, [2] * HOST_COUNT) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def reference_digest(job):
    return train_reference(job)[0]


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"relocation": False},
        {"sharding": "row_wise", "scheme": "pooled"},
        {"sharding": "row_column_wise", "scheme": "dedup"},
        {"sharding": "column_wise", "packing": False},
        {"sharding": "replicated"},
        {"hot_rows": 16},
        {"route": "direct"},
        {"route": "grid"},
        {"route": "grid", "sharding": "row_wise", "scheme": "pooled"},
    ],
    ids=str,
)
def test_bytes_and_counters_match_the_prediction(job, cluster, reference_digest, settings):
    forced_job = replace(job, plan=PlanConfig(round_count=2, **settings))
    statistics = collect_statistics(forced_job, list_dataset(job, "train"))
    description = build_cluster(HOST_COUNT, 2, gigabits=1)
    plan, estimate = create_plan(forced_job, cluster.layouts, statistics, description)
    assert cluster.train(plan)[0] == reference_digest
    if not plan.tables[0].is_replicated:  # Building the replicas is not part of a step.
        sent_bytes = cluster.sent_bytes / (STEP_COUNT * estimate.batch_size)
        assert estimate.exchange_bytes_per_sample == pytest.approx(sent_bytes, rel=0.08)
    for name in COUNTER_NAMES:
        measured = [np.mean([getattr(r, name) for r in hooks.reports]) for hooks in cluster.hooks]
        predicted = [getattr(host, name) for host in estimate.hosts]
        if plan.relocation_pool_row_count:  # The running job decides which host holds a row.
            is_grid = settings.get("route") == "grid"
            tolerances = GRID_RELOCATION_TOLERANCES if is_grid else RELOCATION_TOLERANCES
            max_error = tolerances.get(name, 0.05) * np.mean(measured)
            assert predicted == pytest.approx(measured, abs=max_error), name
            predicted, measured = [sum(predicted)], [sum(measured)]
        assert predicted == pytest.approx(measured, abs=0.05 * np.mean(measured)), name
