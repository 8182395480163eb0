"""The IDs of a dynamic table become 64-bit keys on every input path."""

import functools

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from shardembed.data.batch import remove_missing_rows
from shardembed.data.decoding.decode import decode_table
from shardembed.data.formats.page_decoder import MIN_ROW_COUNT
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.data.statistics.collector import CountCollector
from shardembed.errors import InvalidJobError
from tests.support.jobs import create_job, draw_samples
from tests.support.samples import convert_to_lists, list_bags, read_split

TABLE = {"name": "user", "num_embeddings": 3, "embedding_dim": 4, "dynamic": True}
INTEGERS = [0, -1, -(2**63), 2**63 - 1, 0x7FF8 << 48, 0x7FC00000, 5]


def hash_text(text):
    """FNV-1a, as a signed integer."""
    key = functools.reduce(
        lambda key, byte: (key ^ byte) * 0x100000001B3 % 2**64, text.encode(), 0xCBF29CE484222325
    )
    return key - 2**64 * (key >> 63)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (pa.array([*INTEGERS, None]), [*([key] for key in INTEGERS), []]),
        (pa.array([2**64 - 1, 7], pa.uint64()), [[-1], [7]]),
        (pa.array(["sku-1", "-12", "", "ü"]), [[hash_text("sku-1")], [-12], [], [hash_text("ü")]]),
    ],
)
def test_steps_have_the_keys_beside_the_rows_of_other_tables(
    tmp_path, values, expected, file_format
):
    repeat_count = -(-MIN_ROW_COUNT // len(values))
    users = pa.concat_arrays([values] * repeat_count)
    samples = pa.table({"user": users, "label": np.zeros(len(users), np.int8)})
    hashed = {"name": "hashed", "feature_names": ["user"], "dynamic": False, "hash": True}
    pa.csv.write_csv(samples, tmp_path / "samples.csv")
    job = create_job(
        tmp_path,
        tables=[TABLE, TABLE | hashed],
        train_data=[samples],
        data={"train": "samples.csv"} if file_format == "csv" else {},
        training={"batch_size": len(users)},
        dense_feature_count=0,
        eval_sample_count=0,
        row_group_size=len(users),
    )
    listing = list_dataset(job, "train")
    (counted,) = iterate_batches(job, listing, "train", 0, None, CountCollector(job))
    for batch in counted, read_split(job), decode_table(job, samples):
        assert list_bags(batch) == expected * repeat_count
        assert {row for bag in list_bags(batch, 1) for row in bag} <= {0, 1, 2}


@pytest.mark.parametrize("missing_ids", [(), (1,), (0, 2, 3), range(5)])
def test_id_without_a_row_is_like_a_null(tmp_path, missing_ids):
    overrides = {
        "a": {"pooling": "none", "max_length": 3},
        "b": {"weight_column": "w"},
        "d": {"pooling": "none"},
    }
    table = TABLE | {"num_embeddings": 5, "feature_names": list("abcde"), "features": overrides}
    static_job = create_job(tmp_path, tables=[table | {"dynamic": False}])
    job = create_job(tmp_path, tables=[table])
    samples = draw_samples(static_job, 70, np.random.default_rng(0))
    samples = samples.set_column(samples.column_names.index("c"), "c", [[[9]] * 70])
    with_nulls = samples.to_pydict()
    for name in "abde":
        bags = with_nulls[name]
        with_nulls[name] = [[None if id in missing_ids else id for id in bag] for bag in bags]
    batch = decode_table(job, samples)
    batch.ids[np.isin(batch.ids, missing_ids)] = -1
    expected = decode_table(job, pa.table(with_nulls, samples.schema))
    assert convert_to_lists(remove_missing_rows(job, batch)) == convert_to_lists(expected)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"hash": True}, "add `hash = false`"),
        ({"dynamic": False, "ttl_steps": 5}, "ttl_steps applies only to a dynamic table"),
        ({"dynamic": False, "eviction_policy": "none"}, "Add `dynamic = true`"),
        ({"admission_threshold": 17}, "admission_threshold = 17: Expected int <= 16"),
        ({"eviction_policy": "lfu"}, "eviction_policy = 'lfu': Invalid choice"),
    ],
)
def test_invalid_settings_are_refused(tmp_path, settings, expected):
    with pytest.raises(InvalidJobError, match=expected):
        create_job(tmp_path, tables=[TABLE | settings])
