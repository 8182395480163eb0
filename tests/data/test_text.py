import csv
import io
import json

import numpy as np
import pyarrow as pa
import pytest

from shardembed.config.loader import build_job
from shardembed.data.decoding.decode import decode_table
from shardembed.data.formats import text as text_module
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidInputError
from tests.support.samples import convert_to_lists, list_bags, read_split

CLEAN = "label,price,item,note\n1,2.5,623049e6,a\n0,,007,b\n1,-3,,c\n0,260,7,d\n"
HEADER, _, BODY = CLEAN.partition("\n")
EXPECTED = {
    "label": [1, 0, 1, 0],
    "price": [2.5, 0, -3, 260],
    "item": ["623049e6", "007", None, "7"],
}
COLUMN_NAMES = {"column_names": HEADER.split(",")}


def create_text_job(directory, content, name="log.csv", table=None, **data):
    with pa.output_stream(directory / name, compression="detect") as stream:
        stream.write(content.encode() if isinstance(content, str) else content)
    document = {
        "data": {"train": name, "dense_features": ["price"], **data},
        "training": {"batch_size": 16},
        "tables": [
            {"name": "item", "num_embeddings": 10**9, "embedding_dim": 4, "hash": True}
            | (table or {})
        ],
    }
    return build_job(document, str(directory))


@pytest.mark.parametrize(
    ("content", "options"),
    [
        (CLEAN, {}),
        (CLEAN.rstrip(), {}),
        ("\ufeff" + CLEAN.replace("\n", "\r\n"), {}),
        (CLEAN.replace("\n", "\r"), {}),
        ("\n,,,\n" + CLEAN.replace("\n", '\n\n \n"",,,\r\n'), {}),
        (CLEAN.replace(",", " , "), {}),
        (CLEAN.replace("\n", ",\n"), {}),
        ('\ufeff"' + CLEAN.replace(",", '","').replace("\n", '"\n"')[:-1], {}),
        (CLEAN.replace(",a", ',"x,""\n\n,,,\ny"').replace(",b", ',5" disk'), {}),
        (CLEAN.replace(",a", ',"open'), {"quoting": False}),
        (CLEAN.replace("260,7", "2.6E+02,7.0").replace("0,,", "0,NA,"), {}),
        (CLEAN.replace("\n1", "\nTRUE").replace("\n0", "\nFalse"), {}),
        (CLEAN.encode().replace(b",a", b",\xe9"), {}),
        (CLEAN.replace(",", ";"), {"delimiter": ";"}),
        (CLEAN.replace(",", "\t"), {"name": "log.tsv.gz"}),
        (CLEAN, {"name": "log.csv.zst"}),
        (CLEAN, {"name": "log.csv.lz4"}),
        (CLEAN, {"name": "log.bz2", "format": "csv"}),
        ("\ufeff" + BODY.replace(",", "\t"), {"name": "day_0", "format": "tsv"} | COLUMN_NAMES),
        ("a,b,c,d\n" + BODY, {"header": True} | COLUMN_NAMES),
    ],
)
def test_variants_equal_the_typed_table(tmp_path, content, options):
    job = create_text_job(tmp_path, content, **options)
    expected = decode_table(job, pa.table(EXPECTED))
    assert convert_to_lists(read_split(job)) == convert_to_lists(expected)


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        (CLEAN.replace(",", ";"), {}, 'set data.delimiter = ";"'),
        ("Clicks\n" + CLEAN, {}, "remove lines above"),
        (BODY, {}, "data.column_names"),
        (CLEAN, COLUMN_NAMES, r"row 0 \(line 1\), column 'price': 'price' is not a number"),
        (CLEAN.replace("note", "item"), {}, "2 columns named 'item'"),
        (CLEAN + "\n1,2\n", {}, "line 7: expected 4 fields delimited by ',', found 2"),
        (CLEAN + '1,2,"3,e\n1,2,3,e\n', {}, "line 6: a quote is not closed"),
        (CLEAN.replace("-3", '"3,5"'), {}, r"row 2 \(line 4\), column 'price': '3,5'"),
        (CLEAN.replace("\n0,260", "\n,260"), {}, r"\(line 5\), column 'label': null"),
        (CLEAN, {"table": {"hash": False}}, "feature 'item': '623049e6' is not an integer"),
        (CLEAN.encode().replace(b"007", b"\xe9"), {}, r"\(line 3\).*not UTF-8"),
        (CLEAN.encode("utf-16"), {}, "UTF-16"),
        ("", {}, "no train samples"),
        (HEADER, {}, "no train samples"),
    ],
)
def test_invalid_text_names_the_cause(tmp_path, content, options, message):
    with pytest.raises(InvalidInputError, match=f"log.csv.*{message}"):
        read_split(create_text_job(tmp_path, content, **options))


def test_lists_and_their_weights(tmp_path):
    content = "label,price,item,w\n1,0,1|2,0.5|2\n1,0,,\n1,0,[3 | 4||5],[1|2||3]\n1,0,[],[]\n"
    table = {"hash": False, "features": {"item": {"weight_column": "w"}}}
    batch = read_split(create_text_job(tmp_path, content, table=table, list_separator="|"))
    assert list_bags(batch) == [[1, 2], [], [3, 4, 5], []]
    assert list_bags(batch, 0, "id_weights") == [[0.5, 2], [], [1, 2, 3], []]


@pytest.mark.parametrize("seed", range(12))
def test_block_boundaries_and_resuming(tmp_path, monkeypatch, seed):
    rng = np.random.default_rng(seed)
    monkeypatch.setattr(text_module, "BLOCK_BYTES", int(rng.integers(30, 90)))
    output = io.StringIO()
    writer = csv.writer(
        output, lineterminator=["\n", "\r\n", "\r"][seed % 3], quoting=csv.QUOTE_NONNUMERIC
    )
    writer.writerow(["note", "label", "price", "item"])
    for index in range(200):
        writer.writerow(["".join(rng.choice([*'x,"\n\r '], rng.geometric(0.05))), 1, 0, index])
        writer.writerows([[]] * rng.integers(2))
    name = "log.csv.gz" if seed % 2 else "log.csv"
    job = create_text_job(tmp_path, output.getvalue(), name, {"hash": False})
    batches = iterate_batches(job, list_dataset(job, "train"), "train", seed)
    assert np.concatenate([batch.ids for batch in batches]).tolist() == [*range(16 * seed, 200)]


def test_edit_of_the_same_size_is_detected(tmp_path):
    job = create_text_job(tmp_path, CLEAN)
    listing = list_dataset(job, "train")
    create_text_job(tmp_path, CLEAN.replace("260", "261"))
    assert list_dataset(job, "train").fingerprint != listing.fingerprint
    with pytest.raises(InvalidInputError, match=r"log\.csv has changed"):
        next(iterate_batches(job, listing, "train"))


def test_truncated_compressed_file_is_refused(tmp_path):
    job = create_text_job(tmp_path, CLEAN, "log.csv.gz")
    path = tmp_path / "log.csv.gz"
    path.write_bytes(path.read_bytes()[:-12])
    with pytest.raises(InvalidInputError, match=r"log\.csv\.gz.*Truncated"):
        list_dataset(job, "train")


def test_known_text_file_is_scanned_again_only_if_it_was_written(tmp_path, monkeypatch):
    job = create_text_job(tmp_path, CLEAN, eval_fraction=0.25)
    train, expected = list_dataset(job, "train"), list_dataset(job, "eval")
    with monkeypatch.context() as patch:
        patch.delattr("shardembed.data.formats.text.TextSource.list_blocks")
        assert list_dataset(job, "eval", known=train) == expected
    create_text_job(tmp_path, CLEAN + BODY)
    assert list_dataset(job, "eval", known=train).sample_count == 2


@pytest.mark.parametrize("delimiter", [";", "\t", "|", "\x01", " "])
@pytest.mark.parametrize("quote", ["", '"'])
def test_wrong_delimiter_without_a_header_is_named(tmp_path, delimiter, quote):
    rows = [[f"{quote}{field}{quote}" for field in line.split(",")] for line in BODY.split()]
    content = "".join(delimiter.join(row) + "\n" for row in rows)
    job = create_text_job(tmp_path, content, max_invalid_rows=10, **COLUMN_NAMES)
    with pytest.raises(InvalidInputError) as raised:
        list_dataset(job, "train")
    assert str(raised.value).endswith(f"Set data.delimiter = {json.dumps(delimiter)}.")
