# A denied S3 read was retried as an outage

**Found by** an independent model-run test of the input.

**Symptom.** HeadObject succeeded and GetObject gave 403. The job reported "Failed to flush response
stream" until the wait timeout.

**Cause.** Arrow writes the error body into the buffer of the read. If it does not fit, the SDK reports
INTERNAL_FAILURE.

**Fix.** Input is [read with boto3](bug-s3-truncated-reply-without-length.md), which reports the status.

Commits and exports had the same mistake in their small reads. After that message, `read_from_file` requests
one byte with boto3, and raises its error.

**Test.** `test_denied_read_is_named_and_is_no_outage` in `tests/data/test_s3_input.py`.
