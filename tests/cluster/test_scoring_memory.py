"""The plan of a warm start leaves memory for the process that scores the export."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shardembed.cluster.coordinator.generation.model_publisher import ModelPublisher
from shardembed.cluster.coordinator.plans.planning import Planning
from shardembed.config.loader import load_job
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model
from shardembed.planner.search import InfeasiblePlanError
from shardembed.system.cancellation import Cancellation
from tests.cluster.test_planning import HARDWARE, build_heartbeat
from tests.support.candidates import read_index
from tests.support.nights import JobSequence
from tests.support.planning import (
    SMALL_TABLES,
    build_access_profile,
    build_cluster,
    build_job,
    draw_statistics,
)


def create_host(job, **prepared):
    return SimpleNamespace(job=job, get_prepared_job=lambda: SimpleNamespace(**prepared))


def test_only_a_job_that_scores_the_export_reserves_memory(tmp_path):
    nights = JobSequence(tmp_path)
    nights.run_night()
    job_path, byte_counts = nights.write_job(), []
    changed, off = "data.dense_transform=signed_log1p", "export.max_log_loss_increase=off"
    for overrides in ([], [changed, off], [changed]):
        job = load_job(job_path, overrides)
        layout, listing = describe_model(DenseRunner(job)).layout, SimpleNamespace(sample_count=1)
        publisher = ModelPublisher(
            create_host(job, dense_layout=layout, eval_listing=listing), None
        )
        assert publisher.get_scoring_bytes() == 0  # As on a resume.
        publisher._warm_start = read_index(nights.output_directory)
        byte_counts.append(publisher.get_scoring_bytes())
    assert byte_counts == [0, 0, 256 * 2**20]


def test_plan_does_not_use_the_reserved_memory():
    job, statistics, cluster = (
        build_job(SMALL_TABLES),
        draw_statistics(SMALL_TABLES),
        build_cluster(1),
    )
    host = create_host(job, layouts=build_access_profile(job, statistics, cluster).layouts)
    members = [replace(build_heartbeat("a"), description=cluster.hosts[0])]

    def choose_placement(reserved_bytes):
        planning = Planning(host)
        planning.reserved_bytes, planning._get_statistics = reserved_bytes, lambda _: statistics
        return planning.choose_placement(members, HARDWARE, None, None, Cancellation())

    assert choose_placement(0).result.plan.host_count == 1
    with pytest.raises(InfeasiblePlanError, match="does not fit"):
        choose_placement(cluster.hosts[0].memory_bytes - 2**29)
