"""A value gives the same ID whatever the layout of its file or request, and of the earlier ones."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import build_job
from shardembed.data.decoding.decode import SampleDecoder, decode_table
from shardembed.data.listing import check_same_listing, list_dataset
from shardembed.errors import InvalidInputError
from shardembed.export.inference.model import load_model
from shardembed.reference.trainer import run_reference
from tests.support.samples import list_bags, read_split

FEATURE_NAMES = ("clicked", "bought", "viewed")
ROW_COUNT = 100
INTEGER_TYPES = (pa.int64(), pa.int32(), pa.int8(), pa.uint8(), pa.uint64())
ELEMENT_TYPES = (*INTEGER_TYPES, pa.float64(), pa.string(), pa.large_string())
PRINTERS = (
    lambda bag: ",".join(map(str, bag)),
    lambda bag: str(bag).replace(" ", ""),
    lambda bag: str([str(value) for value in bag]).replace(" ", ""),
    lambda bag: f"array({bag})".replace(" ", ""),
)


def create_job(directory, names=FEATURE_NAMES, is_hashed=False, **data):
    table = {"name": list(names), "num_embeddings": ROW_COUNT, "embedding_dim": 4}
    document = {
        "data": {"train": "*.parquet", **data},
        "training": {"batch_size": 2048},
        "model": {"name": "mlp", "hidden_sizes": [4]},
        "tables": [table | {"hash": is_hashed}],
    }
    return build_job(document, str(directory))


def draw_bags(rng, sample_count):
    ids, lengths = rng.integers(ROW_COUNT, size=(sample_count, 3)), rng.integers(0, 4, sample_count)
    return [bag[:length] for bag, length in zip(ids.tolist(), lengths, strict=True)]


def choose(rng, values):
    return values[rng.integers(len(values))]


def encode_bags(rng, bags, encoding):
    """The offset width and the printed form vary between calls with one `encoding`."""
    if encoding == "text":
        return pa.array(map(choose(rng, PRINTERS), bags), pa.string())
    list_type = choose(rng, (pa.list_, pa.large_list))
    return pa.array(bags, pa.list_(pa.int64())).cast(list_type(encoding))


def iterate_tables(rng, sample_counts, encodings):
    """Yield tables with their bags. Most have the column types of the previous one."""
    names = [*FEATURE_NAMES, "unused"]
    for index, sample_count in enumerate(sample_counts):
        if index == 0 or rng.random() < 0.3:
            encoding = choose(rng, encodings)
        if rng.random() < 0.6:
            rng.shuffle(names)
        bags = {name: draw_bags(rng, sample_count) for name in names}
        columns = {name: encode_bags(rng, bags[name], encoding) for name in names}
        yield pa.table({"label": np.arange(sample_count) % 2, **columns}), bags


@pytest.mark.parametrize("seed", range(9))
def test_files_of_one_job_may_differ_in_layout(tmp_path, seed):
    rng = np.random.default_rng(seed)
    encodings = (INTEGER_TYPES, ("text",), (*ELEMENT_TYPES, "text"))[seed % 3]
    expected = {name: [] for name in FEATURE_NAMES}
    sample_counts = rng.choice([7, 4096, 4500, 8200], 6).tolist()
    for index, (table, bags) in enumerate(iterate_tables(rng, sample_counts, encodings)):
        pq.write_table(
            table,
            tmp_path / f"{index}.parquet",
            row_group_size=choose(rng, (1000, 4096, 4096, 10000)),
            use_dictionary=bool(rng.integers(2)),
            compression=choose(rng, ("none", "snappy", "snappy", "zstd")),
            use_compliant_nested_type=rng.random() < 0.8,
            store_schema=bool(rng.integers(2)),
        )
        for name in FEATURE_NAMES:
            expected[name] += bags[name]
    batch = read_split(create_job(tmp_path, list_separator=",", shuffle=False))
    for index, name in enumerate(FEATURE_NAMES):
        assert pa.array(list_bags(batch, index)).equals(pa.array(expected[name])), name


@pytest.mark.parametrize("encodings", [("text",), (*ELEMENT_TYPES, "text")])
def test_requests_to_one_model_may_differ_in_layout(tmp_path, encodings):
    rng = np.random.default_rng(0)
    job = create_job(tmp_path, list_separator=",")
    pq.write_table(next(iterate_tables(rng, [200], [pa.int64()]))[0], tmp_path / "a.parquet")
    run_reference(job, str(tmp_path / "model"))
    model, plain_model = (load_model(str(tmp_path / "model")) for _ in range(2))
    decoder = SampleDecoder(job)
    sample_counts = rng.integers(1, 4, 100).tolist()
    for table, bags in iterate_tables(rng, sample_counts, encodings):
        batch = decoder.decode_table(table)
        assert [list_bags(batch, index) for index in range(3)] == [*map(bags.get, FEATURE_NAMES)]
        plain_table = pa.table(
            {name: pa.array(bags[name], pa.list_(pa.int64())) for name in FEATURE_NAMES}
        )
        assert np.array_equal(model.predict(table), plain_model.predict(plain_table))


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_bracketed_value_in_one_batch_does_not_affect_another(tmp_path, order):
    job = create_job(tmp_path, ["tags"], is_hashed=True, list_separator=",")
    texts, lists = (
        (["a,b", "[]", "c"], ["['red']", "d,e"]),
        ([["a", "b"], [], ["c"]], [["red"], ["d", "e"]]),
    )
    decoder = SampleDecoder(job, has_labels=False)
    for index in order:
        expected = decode_table(job, pa.table({"tags": lists[index]}), has_labels=False)
        batch = decoder.decode_table(pa.table({"tags": texts[index]}))
        assert list_bags(batch) == list_bags(expected)


def test_content_checksum_covers_a_column_that_has_moved(tmp_path, monkeypatch):
    monkeypatch.setattr("shardembed.data.description.LISTING_THREAD_COUNT", 1)
    job, bags = create_job(tmp_path, ["clicked"]), [[index % 2] for index in range(50_000)]

    def write_file(name, column_names):
        columns = {"label": [1] * len(bags)} | dict.fromkeys(column_names, bags)
        pq.write_table(pa.table(columns), tmp_path / name, compression="none", use_dictionary=False)

    write_file("a.parquet", ["clicked", "unused"])
    write_file("b.parquet", ["unused", "clicked"])
    stored = list_dataset(job, "train", hashes_content=True)
    content = bytearray((tmp_path / "b.parquet").read_bytes())
    chunk = pq.read_metadata(tmp_path / "b.parquet").row_group(0).column(2)
    content[chunk.data_page_offset + chunk.total_compressed_size - 8] ^= 1
    (tmp_path / "b.parquet").write_bytes(content)
    with pytest.raises(InvalidInputError, match=r"b\.parquet has changed"):
        check_same_listing(stored, list_dataset(job, "train", hashes_content=True))


INVALID_TEXTS = [b"caf\xc3", b"\xa9 x", b"a\xe9b", b"\xf0\x9f"]


@pytest.mark.parametrize("separator", [None, ","])
@pytest.mark.parametrize("neighbor", [b"plain", b" padded\xc2\xa0", b"(not set)"])
@pytest.mark.parametrize("text", INVALID_TEXTS)
def test_string_that_is_not_utf8_is_hashed_as_its_bytes(tmp_path, text, neighbor, separator):
    job = create_job(tmp_path, ["tags"], is_hashed=True, list_separator=separator)
    plain_job = create_job(tmp_path, ["tags"], is_hashed=True)
    values = [text, neighbor, b"\t" + text + b"\xe2\x80\x83", None, *[b"[7]"] * bool(separator)]
    trimmed = [text, neighbor.decode().strip().encode(), text, None, *[b"7"] * bool(separator)]
    expected = decode_table(plain_job, pa.table({"tags": trimmed}), has_labels=False)
    strings = pa.array(values).view(pa.string())
    for column in (strings, strings.dictionary_encode(), strings.cast(pa.large_string())):
        if separator is None or not pa.types.is_dictionary(column.type):
            batch = decode_table(job, pa.table({"tags": column}), has_labels=False)
            assert list_bags(batch) == list_bags(expected)


@pytest.mark.parametrize("name", ["label", "item", "price", "vector"])
@pytest.mark.parametrize("text", INVALID_TEXTS)
def test_number_that_is_not_utf8_is_an_invalid_row(tmp_path, text, name):
    columns = dict.fromkeys(["label", "item", "price", "vector"], pa.array(["1", "1"]))
    columns[name] = pa.array([b"1", text]).view(pa.string())
    pq.write_table(pa.table(columns), tmp_path / "a.parquet")
    data = {"dense_features": ["price", "vector[0]"], "shuffle": False}
    with pytest.raises(InvalidInputError, match=rf"a\.parquet, row 1, \w+ '{name}'"):
        read_split(create_job(tmp_path, ["item"], **data))
    batch = read_split(create_job(tmp_path, ["item"], max_invalid_rows=1, **data))
    assert batch.sample_weights.tolist() == [1, 0]
