"""Commands in one process touch only the used buckets of a dynamic table."""

import json

from tests.support.exports import run_command
from tests.support.jobs import write_job


def test_dynamic_table_beyond_the_memory_is_validated_planned_and_trained(tmp_path):
    table = {"name": "user", "num_embeddings": 2 * 10**10, "embedding_dim": 4}  # 270 GB of keys.
    columns = {"label": [0, 1] * 32, "user": list(range(8)) * 8}
    path = write_job(
        tmp_path,
        tables=[table | {"dynamic": True, "ttl_steps": 1000}],
        train_data=[columns],
        dense_feature_count=0,
        eval_sample_count=0,
    )
    run_command("validate", path)
    run_command("plan", path, "--hosts=64", "--set=plan.hot_rows=4")
    summary = json.loads(run_command("reference", path).stdout.splitlines()[-1])
    assert summary["dynamic_tables"]["user"]["key_count"] == 8
