import shutil

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.data.overlap import check_held_out
from shardembed.errors import InvalidJobError
from tests.support.jobs import write_job_file


@pytest.fixture(params=[("parquet", False), ("parquet", True), ("csv", False)])
def check_patterns(tmp_path, request):
    """The three Parquet files have the same size and footer."""
    extension, hashes_content = request.param
    for index, name in enumerate(["logs/a", "logs/b", "logs/holdout/c"]):
        path = tmp_path / f"{name}.{extension}"
        path.parent.mkdir(exist_ok=True)
        table = pa.table({"item": [0, 9, index], "label": [0, 1, 1]})
        if extension == "csv":
            pyarrow.csv.write_csv(table, path)
        else:
            pq.write_table(table, path, compression="none", use_dictionary=False)
    (tmp_path / "link").symlink_to(tmp_path / "logs/holdout")
    shutil.copytree(tmp_path / "logs/holdout", tmp_path / "copy")

    def check_patterns(train, evaluation):
        tables = [{"name": "item", "num_embeddings": 10, "embedding_dim": 4}]
        document = {"data": {"train": train, "eval": evaluation}, "tables": tables}
        job = load_job(write_job_file(tmp_path / "job.toml", document))
        splits = ("train", "eval")
        check_held_out(job, *(list_dataset(job, split, None, hashes_content) for split in splits))

    return check_patterns


@pytest.mark.parametrize(
    ("train", "evaluation"),
    [
        ("logs", "logs/holdout"),
        ("logs", "link"),
        ("logs", "copy"),
        ("logs/a.*", "logs"),
        (["logs/a.*", "logs/b.*"], ["logs/b.*", "copy"]),
    ],
)
def test_shared_files_are_refused(check_patterns, train, evaluation):
    with pytest.raises(InvalidJobError, match=r"of data\.eval .* data\.train"):
        check_patterns(train, evaluation)


@pytest.mark.parametrize(
    ("train", "evaluation"),
    [("logs/*.*", "logs/holdout"), ("logs", "logs"), ("logs", ["link", "logs/*.*"])],
)
def test_disjoint_or_equal_files_are_accepted(check_patterns, train, evaluation):
    check_patterns(train, evaluation)
