import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed.config.job import WarmStartConfig
from shardembed.data.filesystem import resolve_filesystem
from shardembed.errors import InvalidJobError
from shardembed.export.directory import ExportDirectory
from shardembed.export.index import InvalidExportError
from shardembed.export.inspection import is_export, verify_export
from shardembed.export.model import load_model
from shardembed.export.writer import check_output
from shardembed.training.reference import ReferenceTrainer
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job
from tests.support.s3 import start_s3


def test_export_replace_load_and_warm_start(tmp_path):
    table = {"name": "item", "num_embeddings": 200_000, "embedding_dim": 64}  # Multipart uploads.
    job = create_job(tmp_path, tables=[table])
    with start_s3(tmp_path / "s3") as bucket_url:
        url = f"{bucket_url}/models/nightly"
        with pytest.raises(InvalidExportError, match="not a complete export"):
            load_model(url)
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setenv("AWS_ACCESS_KEY_ID", "unknown")
            with pytest.raises(InvalidJobError, match="not writable"):
                check_output(url)
        check_output(url)
        write_sharded_export(url, job, seed=1)
        old_file_count = len(ExportDirectory(url).list_files())
        values = write_sharded_export(url, job, seed=2)

        report = verify_export(url)
        assert is_export(url) and report["model_digest"] == values.get_digest()
        assert len(ExportDirectory(url).list_files()) == report["file_count"] + 1 + old_file_count
        model = load_model(url)
        np.testing.assert_array_equal(model.read_rows("item", range(200_000)), values.weights[0])

        warm_job = msgspec.structs.replace(job, warm_start=WarmStartConfig(path=url))
        assert ReferenceTrainer(warm_job).get_digest() == values.get_digest()

        run_command("predict", url, tmp_path / "eval", "--output", f"{bucket_url}/scores.parquet")
        filesystem, path = resolve_filesystem(f"{bucket_url}/scores.parquet")
        scores = pq.read_table(path, filesystem=filesystem)["label_probability"]
        np.testing.assert_array_equal(scores, model.predict(pq.read_table(tmp_path / "eval")))
