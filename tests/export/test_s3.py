import errno
import threading

import boto3
import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from shardembed.config.job import WarmStartConfig
from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.export.inference.atomic_output import open_atomic_output
from shardembed.export.inference.model import load_model
from shardembed.export.publishing.attempts import delete_unused_exports
from shardembed.export.publishing.writer import check_output
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import InvalidExportError
from shardembed.export_format.inspection import is_export, verify_export
from shardembed.filesystems.s3 import upload as s3_upload
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job
from tests.support.s3 import connect_arrow_client, start_s3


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
        old_digest = write_sharded_export(url, job, seed=1).get_digest()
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
        filesystem, path = connect_arrow_client(f"{bucket_url}/scores.parquet")
        scores = pq.read_table(path, filesystem=filesystem)["label_probability"]
        np.testing.assert_array_equal(scores, model.predict(pq.read_table(tmp_path / "eval")))

        run_command("rollback", url)
        assert verify_export(url)["model_digest"] == old_digest


def test_abandoned_attempt_is_deleted_by_concurrent_requests(tmp_path, fault_handlers):
    names = [f"export-{'0' * 16}-{index}.weights.safetensors" for index in range(8)]
    barrier, tombstone_listings = threading.Barrier(len(names)), []

    def fail_one_deletion(name, file_name=None, **context):
        if name == "export.delete" and file_name == names[0]:
            raise OSError(errno.EIO, "injected")

    def record_deletion(name, file_name=None, **context):
        if name == "export.delete" and file_name in names:
            barrier.wait(30)
        elif name == "export.delete" and file_name.endswith(".tombstone"):
            tombstone_listings.append(directory.list_files())

    directory = ExportDirectory(tmp_path)
    directory.is_s3 = True  # The start of a server would take 15 s.
    for name in names:
        (tmp_path / name).touch()
    fault_handlers.append(fail_one_deletion)
    with pytest.raises(OSError, match="injected"):
        delete_unused_exports(directory, "1" * 16)
    assert any(name.endswith(".tombstone") for name in directory.list_files())

    for name in names:
        (tmp_path / name).touch()
    fault_handlers[:] = [record_deletion]
    delete_unused_exports(directory, "1" * 16)
    assert len(tombstone_listings) == 2
    assert all(set(names).isdisjoint(listing) for listing in tombstone_listings)
    assert not directory.list_files()


def test_part_sizes_reach_five_tebibytes_within_the_limits_of_s3():
    sizes = [s3_upload.get_part_size(index) for index in range(10_000)]
    assert sum(sizes) > 5 * 2**40 and min(sizes) >= 5 * 2**20 and max(sizes) <= 5 * 2**30


def test_upload_with_growing_parts_is_atomic(tmp_path, monkeypatch):
    monkeypatch.setattr(s3_upload, "EQUAL_PART_COUNT", 1)
    content = np.random.default_rng(0).bytes(55 * 2**20)
    with start_s3(tmp_path / "s3") as bucket_url:
        client, bucket = boto3.Session().client("s3"), bucket_url.removeprefix("s3://")
        with open_atomic_output(f"{bucket_url}/scores.csv") as stream:
            stream.write(content[:1000])
            stream.write(content[1000:])
        with pytest.raises(KeyError), open_atomic_output(f"{bucket_url}/scores.csv") as stream:
            stream.write(bytes(11 * 2**20))
            raise KeyError
        reply = client.get_object(Bucket=bucket, Key="scores.csv")
        assert reply["ETag"].endswith('-4"')  # Parts of 10, 20, 20 and 5 MiB.
        assert reply["Body"].read() == content
        assert not client.list_multipart_uploads(Bucket=bucket).get("Uploads")
        with pytest.MonkeyPatch.context() as environment:
            environment.setenv("AWS_ACCESS_KEY_ID", "unknown")
            with (
                pytest.raises(ShardembedError, match="cannot write"),
                open_atomic_output(f"{bucket_url}/scores.csv") as stream,
            ):
                stream.write(b"refused")
