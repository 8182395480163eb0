import math

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import build_job, load_job
from shardembed.data.decoding.decode import decode_table
from shardembed.data.dense_vectors import expand_dense_vectors
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from shardembed.export.inference.requests import RequestDecoder
from tests.support.jobs import write_job_file
from tests.support.samples import list_bags, read_split


def create_job(directory="/", feature_name="item", **data):
    table = {"name": "t", "num_embeddings": 9, "embedding_dim": 4, "feature_names": [feature_name]}
    return build_job({"data": {"train": "a.*", **data}, "tables": [table]}, str(directory))


def decode_dense(values, dense_features):
    table = pa.table({"item": [1] * len(values), "x": values})
    job = create_job(dense_features=dense_features)
    return decode_table(job, table, has_labels=False).dense.tolist()


@pytest.mark.parametrize("data_type", [pa.float16(), pa.float32(), pa.float64(), pa.string()])
def test_dense_nan_is_null(data_type):
    values = pa.array([math.nan, None, 2.0]).cast(data_type)
    assert decode_dense(values, ["x"]) == [[0], [0], [2]]


@pytest.mark.parametrize(
    "values",
    [
        pa.array([[9, 9], [1, 2], None, [math.nan, 4]], pa.list_(pa.float32(), 2))[1:],
        pa.array([[1, 2], [], [None, 4]], pa.large_list(pa.int8())),
        pa.array(["[1.0, 2e0]", "NULL", "{NULL,4}"]),
    ],
)
def test_dense_vector_elements(values):
    assert decode_dense(values, ["x[1]", "item", "x[0]"]) == [[2, 1, 1], [0, 1, 0], [4, 1, 0]]


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([[1, 2], [1]], r"row 1, column 'x': \[1\] does not have the 2 elements"),
        ([[1, 2], [1, 2, 3]], "row 1, column 'x': .* does not have the 2 elements"),
        ([[1, 2], [1, math.inf]], r"row 1, column 'x\[1\]': inf"),
        ([1.5], "1.5 is not a list of numbers"),
    ],
)
def test_invalid_dense_vector(values, message):
    with pytest.raises(InvalidInputError, match=message):
        decode_dense(values, ["x[{0..1}]"])


def test_vector_width_is_that_of_the_first_non_empty_list(tmp_path):
    vector_type = pa.struct({"x": pa.list_(pa.float64())})
    for index, users in enumerate([[], [None], [{"x": []}, {"x": [1, 2, 3]}]]):
        ones = pa.array([1] * len(users), pa.int8())
        table = pa.table({"label": ones, "item": ones, "user": pa.array(users, vector_type)})
        pq.write_table(table, tmp_path / f"a.{index}.parquet")
    job = expand_dense_vectors(create_job(tmp_path, dense_features=["user.x", "item"]))
    assert job == create_job(tmp_path, dense_features=["user.x[{0..2}]", "item"])
    assert expand_dense_vectors(job) == job
    assert read_split(job).dense.tolist() == [[0, 0, 0, 1], [0, 0, 0, 1], [1, 2, 3, 1]]


def test_tensor_column_is_a_vector(tmp_path):
    tensors = pa.array([[1, 2]], pa.fixed_shape_tensor(pa.float32(), [2]))
    pq.write_table(pa.table({"label": [1], "item": [1], "x": tensors}), tmp_path / "a.parquet")
    job = expand_dense_vectors(create_job(tmp_path, dense_features=["x"]))
    assert read_split(job).dense.tolist() == [[1, 2]]


def test_vector_in_a_text_file_needs_its_width(tmp_path):
    (tmp_path / "a.csv").write_text('label,item,x\n1,1,"[0.5, 2]"\n')
    with pytest.raises(InvalidInputError, match=r"name the dense feature .NAME\[\{0\.\.7\}\]"):
        read_split(expand_dense_vectors(create_job(tmp_path, dense_features=["x"])))
    job = create_job(tmp_path, dense_features=["x[{0..1}]"])
    assert read_split(job).dense.tolist() == [[0.5, 2]]


def test_struct_fields(tmp_path):
    users = [{"name": "a", "history": {"items": [1, 2]}, "vector": [0.5, 1.5]}, None]
    table = pa.table({"user": users, "event": [{"click": 1}, {"click": 0}]})
    job = create_job(
        tmp_path, "user.history.items", label="event.click", dense_features=["user.vector[{0..1}]"]
    )
    pq.write_table(table, tmp_path / "a.parquet")
    for batch in (decode_table(job, table), read_split(job)):
        assert list_bags(batch) == [[1, 2], []]
        assert batch.dense.tolist() == [[0.5, 1.5], [0, 0]]
        assert batch.labels.tolist() == [[1], [0]]


def test_column_name_takes_precedence_over_a_nested_name():
    table = pa.table({"user": [{"item": 1, "age": 3}], "user.item": [2], "x[0]": [5], "x": [[6]]})
    job = create_job(feature_name="user.item", dense_features=["x[0]", "user.age"])
    batch = decode_table(job, table, has_labels=False)
    assert (list_bags(batch), batch.dense.tolist()) == ([[2]], [[5, 3]])


def test_missing_struct_field_suggests_the_nearest():
    with pytest.raises(InvalidInputError, match=r"no column 'user\.itme'.*'user\.item'"):
        table = pa.table({"user": [{"item": 1}]})
        decode_table(create_job(feature_name="user.itme"), table, has_labels=False)


def test_fields_of_a_list_of_structs_are_parallel_sequences(tmp_path):
    histories = [
        [{"item": 1, "shop": {"id": 5}}, None, {"item": None, "shop": {"id": 6}}],
        None,
        [],
        [{"item": 2, "shop": None}],
    ]
    rows = pa.table({"unused": [[{"a": 1, "b": 2}]] * 4, "history": histories, "label": [0] * 4})
    pq.write_table(rows, tmp_path / "train.parquet")
    names = ["history.item", "history.shop.id"]
    table = {"name": names, "num_embeddings": 9, "embedding_dim": 4, "pooling": "none"}
    document = {"data": {"train": "train.parquet"}, "tables": [table]}
    job = load_job(write_job_file(tmp_path / "job.toml", document))
    (requested,) = RequestDecoder(job).decode_request({"history": histories})
    (stored,) = iterate_batches(job, list_dataset(job, "train"), "train")
    for batch in (requested, stored):
        assert batch.ids.tolist() == [1, 2, 5, 6]
        assert np.diff(batch.sequence_masks[0]).tolist() == [3, 0, 0, 1] * 2
        assert batch.sequence_masks[1].tolist() == [1, 0, 0, 1, 1, 0, 1, 0]


@pytest.mark.parametrize("history", [None, [], [None, None]])
@pytest.mark.parametrize("convert", [dict, pa.table])
def test_request_without_any_struct_has_null_fields(history, convert):
    for name, request in {
        "history.item": {"history": [history]},
        "user.history.item": {"user": [{"history": history}]},
    }.items():
        (batch,) = RequestDecoder(create_job(feature_name=name)).decode_request(convert(request))
        assert list_bags(batch) == [[]]


def test_list_of_ids_has_no_fields():
    decoder = RequestDecoder(create_job(feature_name="history.item"))
    with pytest.raises(InvalidInputError, match=r"no column 'history\.item'"):
        list(decoder.decode_request({"history": [[], [3]]}))
