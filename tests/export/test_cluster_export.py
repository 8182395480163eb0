"""Export and warm start on real hosts."""

import json

import numpy as np

from shardembed.config.loader import load_job
from shardembed.export.inference.model import load_model
from shardembed.export_format.inspection import verify_export
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.jobs import write_job

ITEM = {"name": "item", "num_embeddings": 200, "embedding_dim": 64, "sharding": "row_column_wise"}
USER = {"name": "user", "num_embeddings": 50, "embedding_dim": 8, "hash": True}
CITY = {"name": "city", "num_embeddings": 2, "embedding_dim": 3}


def test_second_night_on_another_host_count_equals_the_reference(tmp_path):
    """The second night replaces the export that it starts from."""
    nights = [
        (2, {"tables": [ITEM, USER]}),
        (
            3,
            {
                "tables": [CITY, ITEM | {"num_embeddings": 333}, USER],
                "warm_start": {"path": "../model"},
            },
        ),
    ]
    for host_count, options in nights:
        directory = tmp_path / f"night-{host_count}"
        job_path = write_job(directory, optimizer={"sparse": {"name": "adam"}}, **options)
        expected = run_reference(load_job(job_path), directory / "reference")
        result = run_command(
            *("train", job_path, "--hosts", host_count, "--workers-per-host", 1),
            *("--state-dir", directory / "state", "--output", tmp_path / "model"),
        )
        assert json.loads(result.stdout)["model_digest"] == expected["model_digest"]
        assert verify_export(tmp_path / "model")["model_digest"] == expected["model_digest"]
        np.testing.assert_array_equal(
            load_model(tmp_path / "model").read_rows("item", range(200)),
            load_model(directory / "reference").read_rows("item", range(200)),
        )
    assert "'item' grown: from 200 to 333 rows" in result.stderr
    run_command("report", directory / "state", "--output", tmp_path / "report.html")
    assert expected["model_digest"] in (tmp_path / "report.html").read_text()
