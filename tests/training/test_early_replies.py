import gc

import pytest

from shardembed.config.tables import build_table_layouts
from shardembed.training.passes.early_replies import has_early_replies
from tests.support.hosts import ThreadCluster, build_plan, train_reference
from tests.support.jobs import create_job


@pytest.mark.parametrize(
    ("setting", "host_count", "table_options", "expected"),
    [
        ("auto", 8, {}, True),
        ("auto", 7, {}, False),
        ("auto", 8, {"is_relocated": True}, False),
        ("auto", 8, {"is_replicated": True}, False),
        ("auto", 8, {"scheme": "pooled"}, False),
        ("auto", 8, {"route": "grid"}, True),
        ("auto", 8, {"route": "direct"}, False),
        (False, 8, {}, False),
        (True, 2, {"is_relocated": True}, True),
        (True, 1, {}, False),
    ],
)
def test_setting_is_resolved_from_the_plan(tmp_path, setting, host_count, table_options, expected):
    job = create_job(tmp_path, plan={"early_replies": setting})
    plan = build_plan(build_table_layouts(job, 1), host_count, table_options=table_options)
    assert has_early_replies(job, plan) is expected


def test_default_on_eight_hosts_equals_the_reference(tmp_path):
    job = create_job(tmp_path)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, [1] * 8) as cluster:
        plan = build_plan(cluster.layouts, 8, row_blocks=8, round_count=2)
        assert has_early_replies(job, plan)
        assert cluster.train(plan) == train_reference(job)
