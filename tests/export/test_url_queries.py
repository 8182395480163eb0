"""Exports at URLs with a query, and jobs in directories whose names have wildcard characters."""

import io
import traceback

import numpy as np
import pytest
from rich.table import Table

import shardembed
from shardembed.cli.console import RedactingConsole, output_console, print_json
from shardembed.config.error_redaction import redact_exceptions
from shardembed.errors import ShardembedError
from shardembed.export.serving.writer import write_serving_export
from shardembed.export_format.directory import ExportDirectory
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job

SIGNATURE = "c2lnbmF0dXJl"
QUERY = f"?sv=2022-11-02&sig={SIGNATURE}"


def test_serving_export_at_a_url_with_a_query_has_the_same_files(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    write_serving_export(tmp_path / "model", tmp_path / "expected?")
    write_serving_export(tmp_path / "model", f"file://{tmp_path}/actual{QUERY}")
    actual, expected = (
        {path.relative_to(tmp_path / name) for path in (tmp_path / name).rglob("*")}
        for name in ("actual", "expected?")
    )
    assert actual == expected and any(len(path.parts) > 2 for path in expected)


def test_name_of_a_file_precedes_the_query(tmp_path):
    url = ExportDirectory(f"file://{tmp_path}/{QUERY}").get_url("model.json")
    assert url == f"file://{tmp_path}/model.json{QUERY}"


@pytest.mark.parametrize("has_invalid_index", [False, True])
def test_error_of_load_model_omits_the_signature(tmp_path, has_invalid_index):
    if has_invalid_index:
        (tmp_path / "model.json").write_text("{")
    with pytest.raises(ShardembedError, match="sig=REDACTED") as failure:
        shardembed.load_model(f"file://{tmp_path}{QUERY}")
    assert SIGNATURE not in "".join(traceback.format_exception(failure.value))


def test_causes_of_an_error_omit_the_signature():
    url = f"https://example.com/model{QUERY}"
    with pytest.raises(ShardembedError) as failure, redact_exceptions():
        raise ShardembedError("cannot read the export") from OSError(5, f"at {url}", url)
    text = "".join(traceback.format_exception(failure.value))
    assert text.count("sig=REDACTED") == 2 and SIGNATURE not in text


def test_standard_output_omits_the_signature(capsys):
    url, table = f"https://example.com/model{QUERY}", Table()
    output_console.print(f"Wrote {url}", soft_wrap=True)
    print_json({"output": url})
    table.add_column(overflow="fold")
    table.add_row(url)
    RedactingConsole(file=(file := io.StringIO()), width=200).print(table)
    text = capsys.readouterr().out + file.getvalue()
    assert text.count("sig=REDACTED") == 3 and SIGNATURE not in text


def test_code_directory_does_not_move_the_input(tmp_path):
    directory = tmp_path / "run[1]"
    write_sharded_export(tmp_path / "model", create_job(directory))
    path = next(directory.glob("*/*.parquet"))
    expected = run_command("predict", tmp_path / "model", path).stdout
    actual = run_command("predict", tmp_path / "model", path, "--code-directory", tmp_path).stdout
    assert actual == expected and len(np.unique(expected.split())) > 2
