"""A malformed URL in any argument gets status 2, and creates no local file."""

import os

import pytest
from typer.testing import CliRunner

from shardembed.cli.main import app
from shardembed.outages import get_exit_status

JOB = """data.train = "train.csv"
tables = [{ name = "item", num_embeddings = 20, embedding_dim = 8 }]
"""
MALFORMED_URLS = [
    *(
        "s3://",
        "s3:/bucket/a",
        "S3://bucket/a",
        "s3://[bucket/a",
        "s3://a b/c",
        "s3://bucket/\udcff",
    ),
    *("://a", "file:///%ff", "file:///%00"),
]
URL_COMMANDS = [
    *(f"validate job.toml --set {key}=URL" for key in ("data.train", "data.eval", "commit.url")),
    "reference job.toml --set warm_start.path=URL",
    "reference job.toml --output URL",
    "train job.toml --state-dir ../state --output URL",
    *(f"{command} URL" for command in ("inspect", "verify", "rollback", "evaluate")),
    *(f"{command} URL --output model" for command in ("export", "export-serving")),
    "predict URL train.csv --output scores.parquet",
]
PATH_COMMANDS = [
    "train job.toml --state-dir URL",
    "generate demo URL",
    "demo --directory URL",
    "report . --output URL",
]


@pytest.mark.parametrize("command", URL_COMMANDS + PATH_COMMANDS)
def test_argument_is_refused(tmp_path, monkeypatch, command):
    (directory := tmp_path / "job").mkdir()
    monkeypatch.chdir(directory)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setattr(
        "shardembed.filesystems.s3.client.create_client", None
    )  # No request is sent.
    (directory / "job.toml").write_text(JOB)
    (directory / "train.csv").write_text("label,item\n0,1\n1,2\n")
    for url in MALFORMED_URLS + ["s3://bucket/a"] * (command in PATH_COMMANDS):
        arguments = [argument.replace("URL", url) for argument in command.split()]
        error = CliRunner().invoke(app, arguments).exception
        assert get_exit_status(error) == 2 and "URL" in str(error), ascii((url, error))
        assert sorted(os.listdir()) == ["job.toml", "train.csv"]
