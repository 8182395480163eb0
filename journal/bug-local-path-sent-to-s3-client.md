# A local path was sent to an S3 client

**Found by** a run of CI.

**Symptom.** An export to a directory failed once with "Path cannot start with a separator".

**Cause.** The [client with rotated keys](bug-rotated-credentials-file-not-read.md) is found by the object ID of the first
client. That one was collected after it had left the cache of `connect_s3`, and a local file system got its ID.

**Fix.** The entry ends with the first client.

**Test.** `tests/data/test_s3_client_lifetime.py`.
