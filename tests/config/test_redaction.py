import json

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.reader import open_commit
from shardembed.config.identity import check_same_arithmetic, describe_arithmetic
from shardembed.config.job import CommitConfig, ModelConfig, WarmStartConfig
from shardembed.config.loader import load_job
from shardembed.config.redaction import (
    encode_redacted_json,
    redact_committed_job,
    redact_job,
    redact_text,
)
from shardembed.errors import InvalidJobError
from tests.support.checkpoints import CheckpointCluster, build_job
from tests.support.jobs import write_job


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Cannot open s3://key:se/cret+@bucket/a: denied", "Cannot open s3://bucket/a: denied"),
        ("http://root:p@ss@a:2379,http://root:pass@b:2379", "http://a:2379,http://b:2379"),
        ("https://token@host/a", "https://host/a"),
        ('"abfs://container@host/a?sv=1&sig=a%2F"', '"abfs://container@host/a?sv=1&sig=REDACTED"'),
        ("https://host/a?auth=1&db_pwd=2", "https://host/a?auth=REDACTED&db_pwd=REDACTED"),
        ("https://host/a?author=1&bypass=2", "https://host/a?author=1&bypass=2"),
        ("https://host/a?X-Amz-Signature=1&b=2", "https://host/a?X-Amz-Signature=REDACTED&b=2"),
        ("hdfs://host:8020/user@example/a", "hdfs://host:8020/user@example/a"),
        ("s3://bucket/day@1/a", "s3://bucket/day@1/a"),
    ],
)
def test_only_credentials_are_removed(text, expected):
    assert redact_text(text) == redact_text(expected) == expected
    assert json.loads(encode_redacted_json([text, "a@b"])) == [expected, "a@b"]


@pytest.mark.parametrize(
    "text", ["device=ios&signed_in=true", "?key=1", "s3://bucket/a: no column device=ios&key=1"]
)
def test_text_outside_the_query_of_a_url_is_unchanged(text):
    assert redact_text(text) == text


def test_query_after_a_path_with_spaces_is_redacted():
    assert redact_text("file:///my data/a?v=1&sig=2 b") == "file:///my data/a?v=1&sig=REDACTED b"


def test_only_the_urls_of_a_job_are_redacted(tmp_path):
    url, column = "file:///data?token=secret", "referrer=https://user@host/?key=1"
    job = load_job(write_job(tmp_path))
    data = replace(job.data, train=(url, "/a?key=1"), eval=url, dense_features=(column,))
    job = replace(
        job, data=data, commit=CommitConfig(url=url), warm_start=WarmStartConfig(path=url)
    )
    redacted = redact_job(job)
    assert "secret" not in repr(redacted)
    assert (redacted.data.train[1], redacted.data.dense_features) == ("/a?key=1", (column,))


def test_commit_has_no_credentials_of_model_kwargs(tmp_path):
    model = ModelConfig(factory="unused:Model", kwargs={"url": "https://user:hunter2@host/a"})
    with CheckpointCluster(tmp_path, replace(build_job(), model=model)) as cluster:
        cluster.begin_generation([0])
        cluster.train()
    with open_commit([str(tmp_path)]) as commit:
        assert "hunter2" not in repr(commit.manifest.job)


def build_url_job(query):
    model = ModelConfig(factory="unused:Model", kwargs={"url": f"https://host/a?{query}"})
    return replace(build_job(), model=model)


@pytest.mark.parametrize("name", ["tokenizer", "design", "partition_key", "text_tokenizer_name"])
def test_resume_refuses_another_url_parameter_that_is_no_credential(name):
    jobs = [build_url_job(f"{name}=v{version}") for version in (1, 2)]
    with pytest.raises(InvalidJobError, match="kwargs"):
        check_same_arithmetic(*map(describe_arithmetic, map(redact_committed_job, jobs)))
    assert redact_job(redact_committed_job(jobs[0])) == redact_job(jobs[1])  # As exports store it.


@pytest.mark.parametrize(
    "name",
    [
        *("sig", "apikey", "secret_design", "AccessKeyId", "token", "access_token", "api_key"),
        *("X-Amz-Signature", "X-Amz-Security-Token", "Signature", "db_pwd", "authtoken"),
    ],
)
def test_resume_accepts_another_credential(name):
    old, new = (build_url_job(f"tokenizer=v1&{name}=hunter{version}") for version in (1, 2))
    assert "hunter" not in repr(redact_committed_job(new))
    check_same_arithmetic(describe_arithmetic(old), describe_arithmetic(redact_committed_job(new)))


@pytest.mark.parametrize("name", ["key", "cache_key", "tokenizer_key", "pad_token", "second_pass"])
def test_resume_refuses_another_url_parameter_with_an_ambiguous_name(name):
    old, new = (build_url_job(f"{name}=hunter{version}&sig={version}") for version in (1, 2))
    committed = redact_committed_job(old)
    assert "hunter" not in repr(committed) and redact_committed_job(committed) == committed
    assert redact_job(committed) == redact_job(old)  # As exports store it.
    for stored in old, committed:  # Release 0.5.0 stored `old`.
        rotated = build_url_job(f"{name}=hunter1&sig=3")
        check_same_arithmetic(describe_arithmetic(stored), describe_arithmetic(rotated))
        with pytest.raises(InvalidJobError, match=f"'{name}' in model.kwargs") as error:
            check_same_arithmetic(describe_arithmetic(stored), describe_arithmetic(new))
        assert "hunter" not in str(error.value)
