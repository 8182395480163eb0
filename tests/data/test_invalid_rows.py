import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import build_job
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.invalid_rows import SkippedRows, SkippedSampleQueue
from shardembed.errors import InvalidInputError
from tests.support.samples import list_bags, read_split


def create_job(directory, train, **data):
    document = {
        "data": {"train": train, "dense_features": ["price"], **data},
        "training": {"batch_size": 512, "epochs": 2},
        "tables": [{"name": "item", "num_embeddings": 10000, "embedding_dim": 4}],
    }
    return build_job(document, str(directory))


@pytest.mark.parametrize(
    "line", [b"2,1,1", b",1,1", b"1,x,1", b"1,inf,1", b"1,1,10000", b"1,\xc5", b"1,1,1,1"]
)
def test_each_kind_of_invalid_row_is_skipped_by_the_named_remedy(tmp_path, line):
    (tmp_path / "log.csv").write_bytes(b"label,price,item\n%b\n0,3,7\n%b" % (line, line))
    for limit, line_number in ((0, 2), (1, 4)):
        message = f"line {line_number}.*raise data.max_invalid_rows, which is {limit}"
        with pytest.raises(InvalidInputError, match=message):
            read_split(create_job(tmp_path, "log.csv", max_invalid_rows=limit))
    batch = read_split(create_job(tmp_path, "log.csv", max_invalid_rows=2))
    assert list_bags(batch) == [[], [7], []] * 2
    assert batch.sample_weights.tolist() == [0, 1, 0] * 2
    assert batch.dense.tolist() == [[0], [3], [0]] * 2


def test_file_with_only_a_truncated_row(tmp_path):
    (tmp_path / "log.csv").write_text("label,price,item\n1,")
    batch = read_split(create_job(tmp_path, "log.csv", max_invalid_rows=1))
    assert batch.sample_weights.tolist() == [0, 0]


@pytest.mark.parametrize("shuffle", [False, True])
def test_skipped_samples_have_their_step_and_position_after_any_resume(tmp_path, shuffle):
    invalid_rows = {0, 1, 699, 700, 4095, 4096, 5000, 8999}
    items = [10**6 if row in invalid_rows else row for row in range(9000)]
    table = pa.table({"label": [1] * 9000, "price": [0] * 9000, "item": items})
    pq.write_table(table, tmp_path / "log.parquet", row_group_size=4096)
    job = create_job(
        tmp_path, "log.parquet", max_invalid_rows=8, shuffle=shuffle, shuffle_buffer_size=700
    )
    listing = list_dataset(job, "train")
    for start_step in (20, 9, 1, 0):
        queue = SkippedSampleQueue(job)
        batches = list(iterate_batches(job, listing, "train", start_step, skipped_samples=queue))
        samples = sorted(queue.take_samples())
        assert [(sample.step, sample.position) for sample in samples] == [
            (step, position)
            for step, batch in enumerate(batches, start_step)
            for position, weight in enumerate(batch.sample_weights)
            if weight == 0
        ]
    skipped = SkippedRows().add_samples(samples, job)
    assert (skipped.sample_count, skipped.row_count) == (16, 8)
    assert {int(text.split(", row ")[1].split(",")[0]) for text in skipped.messages} == invalid_rows
    ids = [row_id for batch in batches for row_id in batch.ids.tolist()]
    assert sorted(ids) == sorted(list(set(range(9000)) - invalid_rows) * 2)
