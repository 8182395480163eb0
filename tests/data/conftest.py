import pyarrow.parquet as pq
import pytest

from shardembed.data.dense_vectors import load_expanded_job
from shardembed.reference.trainer import run_reference
from tests.support.jobs import write_job_file
from tests.support.warehouse import create_rows, create_table


@pytest.fixture(params=["delta", "iceberg"])
def create_writer(request, tmp_path, monkeypatch):
    def create_writer(partition_names=("dt",), url=tmp_path / "a table", rows=None):
        schema = (rows or create_rows(1, 0)).schema
        return create_table(request.param, url, schema, partition_names, tmp_path, monkeypatch)

    return create_writer


@pytest.fixture
def load_table_job(tmp_path):
    def load_table_job(source, features=("item", "user.country", "dt"), **data):
        document = {
            "data": {"train": source, "dense_features": ["row"], **data},
            "training": {"batch_size": 16},
            "tables": [{"name": features, "num_embeddings": 97, "embedding_dim": 4, "hash": True}],
        }
        return load_expanded_job(write_job_file(tmp_path / "job.toml", document))

    return load_table_job


@pytest.fixture
def check_digest(load_table_job, tmp_path):
    def check_digest(source, expected_rows, **options):
        pq.write_table(expected_rows, tmp_path / "plain.parquet")
        jobs = [load_table_job(each, **options) for each in (source, "plain.parquet")]
        digest, expected_digest = (run_reference(job, None)["model_digest"] for job in jobs)
        assert digest == expected_digest

    return check_digest
