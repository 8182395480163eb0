import json

import pytest

from shardembed.config.redaction import encode_redacted_json, redact_text


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Cannot open s3://key:se/cret+@bucket/a: denied", "Cannot open s3://bucket/a: denied"),
        ("http://root:p@ss@a:2379,http://root:pass@b:2379", "http://a:2379,http://b:2379"),
        ("https://token@host/a", "https://host/a"),
        ('"abfs://container@host/a?sv=1&sig=a%2F"', '"abfs://container@host/a?sv=1&sig=REDACTED"'),
        ("https://host/a?X-Amz-Signature=1&b=2", "https://host/a?X-Amz-Signature=REDACTED&b=2"),
        ("hdfs://host:8020/user@example/a", "hdfs://host:8020/user@example/a"),
        ("s3://bucket/day@1/a", "s3://bucket/day@1/a"),
    ],
)
def test_only_credentials_are_removed(text, expected):
    assert redact_text(text) == redact_text(expected) == expected
    assert json.loads(encode_redacted_json([text, "a@b"])) == [expected, "a@b"]
