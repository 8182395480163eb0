"""The page decoder must agree with Arrow on every file that it accepts, and never crash."""

from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.config.job import MAX_BAG_LENGTH
from shardembed.config.loader import build_job
from shardembed.data.decoding.decode import SampleDecoder, decode_table
from shardembed.data.formats import page_decoder
from shardembed.data.formats.page_decoder import PageDecoder
from shardembed.data.formats.parquet import ParquetSource
from shardembed.data.kernels.snappy import SLACK_BYTES, decompress_snappy
from shardembed.data.listing import list_dataset
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.reader import iterate_loader
from shardembed.errors import InvalidInputError
from tests.support.samples import convert_to_lists, read_split

GUARD_BYTE = 0xA5
INTEGER_TYPES = [pa.type_for_alias(f"{sign}int{8 << n}") for sign in ("", "u") for n in range(4)]


@pytest.fixture(autouse=True)
def accept_small_row_groups(monkeypatch):
    monkeypatch.setattr(page_decoder, "MIN_ROW_COUNT", 256)


@pytest.fixture
def acceptances(monkeypatch):
    """Whether the page decoder accepted each row group that it was given."""
    results = []
    decode_row_group = PageDecoder.decode_row_group

    def record_result(*arguments):
        bags = decode_row_group(*arguments)
        results.append(bags is not None)
        return bags

    monkeypatch.setattr(PageDecoder, "decode_row_group", record_result)
    return results


def write_input(directory, table, row_count=100, is_hashed=False, settings=(), **options):
    pq.write_table(table, directory / "a.parquet", **options)
    names = [name for name in table.column_names if name.startswith("id")]
    tables = [{"name": names, "num_embeddings": row_count, "embedding_dim": 4, "hash": is_hashed}]
    tables[0].update(settings)
    return build_job(
        {"data": {"train": "a.parquet", "eval": "a.parquet"}, "tables": tables}, str(directory)
    )


def draw_table(rng, row_count, is_hashed):
    fields, arrays = [pa.field("label", pa.int8())], [rng.integers(0, 2, row_count, np.int8)]
    for index in range(8):
        value_type = rng.choice(INTEGER_TYPES)
        limits = np.iinfo(value_type.to_pandas_dtype())
        lengths = (rng.random(row_count) < rng.choice([0, 0.1, 0.9, 1])) * rng.choice([1, 1, 3, 40])
        lengths = rng.integers(0, lengths + 1) if rng.integers(2) else lengths
        is_list, is_nullable, has_null_elements = rng.integers(0, 2, 3).astype(bool).tolist()
        count = lengths.sum() if is_list else row_count
        low, high = (limits.min, limits.max) if is_hashed else (0, rng.choice([0, 2, 99]))
        ids = rng.integers(low, high, count, limits.dtype, endpoint=True)
        ids = np.sort(ids) if rng.integers(2) else ids
        is_null = (rng.random(row_count) < rng.choice([0.02, 0.5, 1])) & is_nullable
        if is_list:
            elements = pa.array(ids, mask=(rng.random(count) < 0.2) & has_null_elements)
            array = pa.ListArray.from_arrays(
                np.append(0, np.cumsum(lengths)),
                elements,
                pa.list_(pa.field("element", value_type, has_null_elements)),
                mask=pa.array(is_null & (lengths == 0)),
            )
        else:
            array = pa.array(ids, mask=is_null)
        fields.append(pa.field(f"id_{index}", array.type, is_nullable))
        arrays.append(array)
    fields.insert(3, pa.field("unused", pa.string()))
    arrays.insert(3, [rng.bytes(200).hex() for _ in range(row_count)])
    return pa.table(arrays, schema=pa.schema(fields))


def draw_writer_options(rng):
    return {
        "compression": str(rng.choice(["none", "snappy"])),
        "use_dictionary": bool(rng.integers(2)),
        "dictionary_pagesize_limit": int(rng.choice([100, 10**6])),
        "data_page_version": str(rng.choice(["1.0", "2.0"])),
        "data_page_size": int(rng.choice([50, 10**6])),
        "write_batch_size": int(rng.choice([7, 1024])),
        "row_group_size": 300,
    }


@pytest.mark.parametrize("seed", range(60))
def test_equals_arrow(tmp_path, acceptances, seed):
    rng = np.random.default_rng(seed)
    table = draw_table(rng, 600 + seed % 3, is_hashed=seed % 2 == 0)
    settings = [{}, {"padding_idx": 2}, {"max_length": 2}, {"padding_idx": 0, "max_length": 3}]
    job = write_input(
        tmp_path, table, 100, seed % 2 == 0, settings[seed // 2 % 4], **draw_writer_options(rng)
    )
    assert convert_to_lists(read_split(job)) == convert_to_lists(decode_table(job, table))
    assert acceptances[:2] == [True, True]


@pytest.mark.parametrize(
    "options",
    [
        {"compression": "zstd"},
        {"write_page_checksum": True},
        {"use_dictionary": False, "column_encoding": {"id": "DELTA_BINARY_PACKED"}},
    ],
)
def test_other_encodings_are_left_to_arrow(tmp_path, acceptances, options):
    job = write_input(tmp_path, pa.table({"label": [0] * 300, "id": range(300)}), 300, **options)
    assert read_split(job).ids.tolist() == list(range(300))
    assert acceptances == [False]


@pytest.mark.parametrize(
    ("bag", "message"),
    [([100], "ID 100 is"), ([-1], "ID -1 is"), ([0] * (MAX_BAG_LENGTH + 1), "the bag has")],
)
def test_invalid_ids_are_reported_with_their_row(tmp_path, bag, message):
    table = pa.table({"label": [0] * 600, "id": [[1]] * 599 + [bag]})
    with pytest.raises(InvalidInputError, match=f"row 599, feature 'id': {message}"):
        read_split(write_input(tmp_path, table, row_group_size=300))


def test_unsupported_row_groups_are_rarely_read_twice(tmp_path):
    table = pa.table({"label": [0] * 256 * 31, "id": [7] * 256 * 31})
    job = write_input(tmp_path, table, row_group_size=256, write_page_checksum=True)
    source, decoder = ParquetSource(str(tmp_path / "a.parquet")), PageDecoder(SampleDecoder(job))
    with mock.patch.object(page_decoder, "read_chunks", wraps=page_decoder.read_chunks) as read:
        assert not any(decoder.decode_row_group(source, group) for group in range(31))
    assert read.call_count == 5


def test_evaluation_skips_and_counts_unseen_ids(tmp_path, acceptances):
    job = write_input(tmp_path, pa.table({"label": [0] * 300, "id": [[100, 1, -1]] * 300}))
    loader = SampleLoader(job, list_dataset(job, "eval"), "eval", 0, 1, 0)
    assert np.concatenate([batch.ids for batch in iterate_loader(loader)]).tolist() == [1] * 300
    assert (loader.unseen_id_count, acceptances) == (600, [True])


@pytest.mark.parametrize("seed", [0, 1, 3, 4, 15, 19, 30, 55])
def test_corrupt_file_gives_the_samples_or_the_error_of_arrow(tmp_path, monkeypatch, seed):
    rng = np.random.default_rng(seed)
    table = draw_table(rng, 300, is_hashed=False).drop_columns("unused")
    job = write_input(tmp_path, table, **draw_writer_options(rng), store_schema=False)
    original = np.fromfile(tmp_path / "a.parquet", np.uint8)
    intact, error_count = [array.tobytes() for array in read_split(job)[:6]], 0
    for _ in range(100):
        content = original.copy()
        content[rng.integers(len(content))] = rng.integers(256)
        content.tofile(tmp_path / "a.parquet")
        outcomes = []
        for min_row_count in (256, 10**9):
            monkeypatch.setattr(page_decoder, "MIN_ROW_COUNT", min_row_count)
            try:
                outcomes.append([array.tobytes() for array in read_split(job)[:6]])
            except InvalidInputError as error:
                outcomes.append(str(error))
        error_count += isinstance(outcomes[0], str)
        # Arrow also refuses corruption of fields that do not affect the values.
        assert outcomes[0] in (outcomes[1], intact), outcomes[1][:300]
    assert error_count > 0


def decompress(compressed, size):
    source = np.frombuffer(compressed + bytes(SLACK_BYTES), np.uint8)
    output = np.full(size + 3 * SLACK_BYTES, GUARD_BYTE, np.uint8)
    address, output_address = source.ctypes.data, output.ctypes.data + SLACK_BYTES
    is_valid = decompress_snappy(
        address, address + len(compressed), output_address, output_address + size
    )
    assert {*output[:SLACK_BYTES], *output[-SLACK_BYTES:]} == {GUARD_BYTE}
    return output[SLACK_BYTES : SLACK_BYTES + size].tobytes() if is_valid else None


@pytest.mark.parametrize("seed", range(10))
def test_snappy_equals_the_library_on_valid_and_corrupt_input(seed):
    rng = np.random.default_rng(seed)
    parts = [rng.bytes(rng.geometric(0.1)) * int(rng.choice([1, 2, 50])) for _ in range(30)]
    parts += [rng.bytes(70000 if seed == 0 else 300), rng.integers(0, 1000, 200).tobytes()]
    content = b"".join(parts[index] for index in rng.permutation(2 * len(parts)) // 2)
    compressed = pa.compress(content, "snappy", asbytes=True)
    assert decompress(compressed, len(content)) == content
    for _ in range(300):
        corrupt = bytearray(compressed[: None if rng.integers(9) else rng.integers(4, 400)])
        corrupt[rng.integers(3, len(corrupt))] = rng.integers(256)
        try:
            expected = pa.decompress(corrupt, len(content), "snappy", asbytes=True)
        except OSError:
            expected = None
        assert decompress(bytes(corrupt), len(content)) == expected
