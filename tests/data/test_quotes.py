"""Quotes in text files never merge or split rows without an error."""

import csv
import io

import numpy as np
import pytest

from shardembed.config.loader import build_job
from shardembed.data.formats import text as text_module
from shardembed.data.listing import list_dataset
from shardembed.errors import InvalidInputError
from tests.support.samples import list_bags, read_split

ROW_COUNT = 20
REMEDIES = {"quoting": False, "backslash_escapes": True, "check_quotes": False}


def create_job(directory, content, **data):
    (directory / "log.csv").write_bytes(content.encode())
    table = {"name": "item", "num_embeddings": 1000, "embedding_dim": 4}
    return build_job({"data": {"train": "log.csv", **data}, "tables": [table]}, str(directory))


@pytest.mark.parametrize(("delimiter", "line_end"), [(",", "\n"), ("\t", "\r\n"), ("|", "\r")])
@pytest.mark.parametrize("title_index", range(3))
@pytest.mark.parametrize(
    ("titles", "remedy"),
    [
        ({3: '"Best of', 15: '12" single'}, "quoting"),
        ({3: '"Best of', 15: 'single 12"'}, "quoting"),
        ({3: '"Best of', 4: 'single 12"'}, "quoting"),
        ({3: '"', 15: '"'}, "quoting"),
        ({3: '"Best of" album'}, "quoting"),
        ({3: '"Best of'}, "quoting"),
        ({3: r'"12\""', 15: r'"7\""'}, "backslash_escapes"),
        ({3: r'"12\" single"'}, "backslash_escapes"),
        ({3: '"a,1,2\nd"'}, "check_quotes"),
    ],
)
def test_misleading_quotes_are_refused_with_a_working_remedy(
    tmp_path, monkeypatch, titles, remedy, title_index, delimiter, line_end
):
    monkeypatch.setattr(text_module, "BLOCK_BYTES", 32)
    rows = [["label", "item"], *(["1", str(index)] for index in range(ROW_COUNT))]
    for index, row in enumerate(rows, -1):
        row.insert(title_index, titles.get(index, "title").replace(",", delimiter))
    content = "".join(delimiter.join(row) + line_end for row in rows)
    value = REMEDIES[remedy]
    with pytest.raises(InvalidInputError, match=f"line 5: .*data.{remedy} = {str(value).lower()}"):
        list_dataset(create_job(tmp_path, content, delimiter=delimiter), "train")
    job = create_job(tmp_path, content, delimiter=delimiter, **{remedy: value})
    assert read_split(job).ids.tolist() == list(range(ROW_COUNT))


def test_escaped_quote_before_a_line_break_adds_no_row(tmp_path):
    content = 'label,item,title\n1,0,"12\\"\n1,2,single"\n1,1,title\n'
    with pytest.raises(InvalidInputError, match=r"line 2: .*backslash escapes"):
        list_dataset(create_job(tmp_path, content), "train")
    job = create_job(tmp_path, content, backslash_escapes=True, check_quotes=False)
    assert read_split(job).ids.tolist() == [0, 1]


def test_valid_backslashes_and_line_breaks_need_no_setting(tmp_path):
    content = 'label,item,title\n1,0,"C:\\"\n1,1,"a, b\nc"\n1,2,5" disk\n1,3,"\\""x\\""" \n'
    assert read_split(create_job(tmp_path, content)).ids.tolist() == [0, 1, 2, 3]


def test_null_marker_remains_null_with_backslash_escapes(tmp_path):
    job = create_job(tmp_path, "label,item\n1,\\N\n1,2\n", backslash_escapes=True)
    assert list_bags(read_split(job)) == [[], [2]]


@pytest.mark.parametrize("seed", range(12))
def test_random_escaped_values_keep_their_rows(tmp_path, monkeypatch, seed):
    rng = np.random.default_rng(seed)
    monkeypatch.setattr(text_module, "BLOCK_BYTES", int(rng.integers(30, 90)))
    output = io.StringIO()
    quoting = [csv.QUOTE_MINIMAL, csv.QUOTE_ALL, csv.QUOTE_NONE][seed % 3]
    writer = csv.writer(output, quoting=quoting, escapechar="\\", doublequote=bool(seed % 2))
    writer.writerow(["title", "label", "item", "note"])
    for index in range(300):
        title, note = ("".join(rng.choice([*'N,"\n\r \\'], rng.integers(6))) for _ in range(2))
        writer.writerow([title, 1, index, note])
    job = create_job(tmp_path, output.getvalue(), backslash_escapes=True, check_quotes=False)
    assert read_split(job).ids.tolist() == list(range(300))


@pytest.mark.parametrize("label", ["true", "FALSE", "-1", " 1", "1e0", "+.5"])
@pytest.mark.parametrize("distance", [1, 2, 3])
@pytest.mark.parametrize("row_format", ["{label},i,{title}\n", "{title},i,{label}\n"])
def test_close_stray_quotes_are_refused_for_any_form_of_label(
    tmp_path, row_format, distance, label
):
    titles = ['"Best shirt', *["plain"] * (distance - 1), 'Monitor 27"']
    header = row_format.format(label="label", title="title").replace(",i,", ",item,")
    content = header + "".join(row_format.format(label=label, title=title) for title in titles)
    with pytest.raises(InvalidInputError, match=r"line 2: .*look like separate rows"):
        list_dataset(create_job(tmp_path, content), "train")


@pytest.mark.parametrize("block_bytes", range(20, 50))
def test_results_do_not_depend_on_block_boundaries(tmp_path, monkeypatch, block_bytes):
    monkeypatch.setattr(text_module, "BLOCK_BYTES", block_bytes)
    content = 'label,item,title\n1,0,a\n1,0,"12\\"\n1,2,single"\n1,1,title\n'
    with pytest.raises(InvalidInputError, match=r"line 3: .*backslash escapes"):
        list_dataset(create_job(tmp_path, content), "train")
    content = 'label,item,a,b\n1,0,a,b\n1,1,5" disk,"C:\\"\n1,2,"a",b\n1,3,5" disk,b\n'
    assert read_split(create_job(tmp_path, content)).ids.tolist() == [0, 1, 2, 3]
    job = create_job(tmp_path, "item,label\n" + "1,1\n" * 5 + "\ufeff2,1\n")
    with pytest.raises(InvalidInputError, match=r"row 5 .*is not an integer"):
        read_split(job)


@pytest.mark.parametrize("text", ["2024-03-01", "+1-555-0100", "1.2.3", "3-4", "e4", "5e", "18+"])
def test_quoted_lines_with_digits_but_no_number_are_one_value(tmp_path, text):
    content = f'label,item,review\n1,0,fine\n1,1,"Arrived on time, {text}\nThanks, Bob"\n'
    assert read_split(create_job(tmp_path, content)).ids.tolist() == [0, 1]
