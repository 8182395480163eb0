import os
from unittest import mock

import pytest
from pyarrow import fs

from shardembed.config.loader import load_job
from shardembed.data.input_files.files import InputUnavailableError
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from tests.support.jobs import write_job
from tests.support.s3 import connect_arrow_client, start_s3
from tests.support.samples import convert_to_lists, read_split


def test_s3_equals_local_files_and_an_outage_is_recoverable(tmp_path):
    directory = tmp_path / "job"
    tables = [{"name": "item", "num_embeddings": 9, "embedding_dim": 4}]
    path = write_job(directory, tables=tables, sample_counts=[300, 20], row_group_size=300)
    (directory / "train/log.csv").write_text("label,dense_0,dense_1,item\n1,2,3,4\n")
    local_job = load_job(path, ["data.train=train"])
    with start_s3(tmp_path / "s3") as bucket_url:
        filesystem, root = connect_arrow_client(f"{bucket_url}/day 1")
        fs.copy_files(str(directory / "train"), root, destination_filesystem=filesystem)
        for pattern in ("day 1", "day 1/", "day*/*.*", ""):
            job = load_job(path, [f"data.train={bucket_url}/{pattern}"])
            assert convert_to_lists(read_split(job)) == convert_to_lists(read_split(local_job))
        with pytest.raises(InvalidInputError, match="No input file matches"):
            list_dataset(load_job(path, [f"data.train={bucket_url}/absent/*"]), "train")
        batches = iterate_batches(job, list_dataset(job, "train"), "train")
        environment = {name: os.environ[name] for name in os.environ if name.startswith("AWS_")}
    with mock.patch.dict(os.environ, environment), pytest.raises(InputUnavailableError):
        next(batches)


def test_page_decoder_reads_from_s3(tmp_path):
    path = write_job(tmp_path / "job", sample_counts=[4096], row_group_size=4096)
    with mock.patch("shardembed.data.formats.page_decoder.MIN_ROW_COUNT", 10**9):
        expected = convert_to_lists(read_split(load_job(path)))
    with start_s3(tmp_path / "s3") as bucket_url:
        filesystem, root = connect_arrow_client(f"{bucket_url}/train")
        fs.copy_files(str(tmp_path / "job/train"), root, destination_filesystem=filesystem)
        job = load_job(path, [f"data.train={bucket_url}/train"])
        with mock.patch("shardembed.data.reading.extents.InputReader.read_raw_rows", None):
            assert convert_to_lists(read_split(job)) == expected


def test_keys_are_literal_and_tables_are_refused(tmp_path):
    path = write_job(tmp_path / "job", sample_counts=[20])
    with start_s3(tmp_path / "s3") as bucket_url:
        filesystem, root = connect_arrow_client(f"{bucket_url}/table")
        directory = f"{root}/data/time=10%3A00"
        fs.copy_files(str(tmp_path / "job/train"), directory, destination_filesystem=filesystem)
        job = load_job(path, [f"data.train={bucket_url}/table/data/time=10%3A00/*"])
        assert read_split(job).sample_count == 20
        (file,) = list_dataset(job, "train").files
        assert create_handle(f"s3://{directory}/{file.name}").change_time == file.change_time > 0
        filesystem.open_output_stream(f"{root}/metadata/v1.metadata.json").close()
        with pytest.raises(InvalidInputError, match="Iceberg table"):
            list_dataset(job, "train")
