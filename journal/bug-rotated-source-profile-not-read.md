# A role was renewed with the old keys of its `source_profile`

**Found by** a model that fixed [rotated keys](bug-rotated-credentials-file-not-read.md).

**Symptom.** After a rotation, STS denied each renewal, and requests failed once the role's credentials expired.

**Cause.** boto3 reads the keys of a `source_profile` once per session.

**Fix.** `register_source_key_reload` repeats a denied renewal with the current files, and keeps their keys only if they work.
It wraps botocore's private `_refresh_using`.

**Test.** `tests/data/test_assumed_role.py`, with a mock of STS. It was not tried on AWS.
