# An S3 key with `//` crashed the listing or was left out

**Found by** an independent model-run test of the input.

**Symptom.** `logs/day_2//part-0.parquet` gave a RecursionError, and `logs/*.parquet` omitted
`logs//b.parquet`.

**Cause.** Arrow normalizes the prefix `a//` to its parent.

**Fix.** Input is listed and read with boto3, which keeps keys literal. For wildcards, `a//b` is in `a`,
as in a local path.

**Test.** `test_keys_with_an_empty_component_are_read` in `tests/data/test_s3_input.py`.
