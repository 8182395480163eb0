# A slow link to an http:// S3 endpoint failed every large upload

**Found by** an independent model-run test of the core.

**Symptom.** At 30 Mbit/s, every commit and export ended after 15 s with a closed connection.

**Cause.** botocore streams only `bytes` and `str`. A part was a `bytearray`, so one `sendall` sent its 10 MiB,
and the timeout of 5 s limited the duration of the whole call.

**Fix.** The body is a stream, which costs one copy of each part.

**Test.** `test_body_is_sent_in_blocks_that_each_have_their_own_timeout` in `tests/data/test_s3_replies.py`.
