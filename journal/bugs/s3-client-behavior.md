# S3 clients behaved differently than assumed

**Common cause.** Arrow's client hid HTTP statuses, normalized keys and read an object in two requests. It also differed
from the two boto3 clients in its settings, and each client cached credentials.

**Current rule.** One boto3 client sends every request, and a read is one GET whose length is checked. See
[s3-client.md](../design/s3-client.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="denied-s3-read-treated-as-outage"></a>

## A denied S3 read was retried as an outage

**Found by** an independent model-run test of the input.

**Symptom.** HeadObject succeeded and GetObject gave 403. The job reported "Failed to flush response
stream" until the wait timeout.

**Cause.** Arrow writes the error body into the buffer of the read. If it does not fit, the SDK reports
INTERNAL_FAILURE.

**Fix.** Input is [read with boto3](#s3-truncated-reply-without-length), which reports the status.

Commits and exports had the same mistake in their small reads. After that message, `read_from_file` requests
one byte with boto3, and raises its error.

**Test.** `test_denied_read_is_named_and_is_no_outage` in `tests/data/test_s3_input.py`.

<a id="empty-aws-profile-refuses-input"></a>

## An empty `AWS_PROFILE` refused S3 input

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** The job ended with status 2 although the keys were in the environment, also with an unknown
profile, an empty `AWS_MAX_ATTEMPTS` or a repeated key in the config file. 0.4.0 read the input.

**Cause.** Input is now read with boto3, which is stricter than Arrow's client.

**Fix.** `data/s3_session.py` creates every session. Empty variables are unset. For reads, an unknown profile or
invalid file is logged and left out, as Arrow's client leaves it out.

**Test.** `test_unusable_aws_setting_is_ignored` and `test_unknown_profile_does_not_write_with_other_credentials` in
`tests/data/test_s3_input.py`.

**Notes.** The first fix applied this to writes too, so a mistyped profile wrote under another identity. 0.4.0 refused
those writes, and they are refused again.

<a id="index-replaced-during-read-deletes-kept-exports"></a>

## A truncated read of the index deleted all kept exports

**Found by** an independent model-run test of the exports.

**Symptom.** A rollback between a job's HeadObject and GetObject left only that job's model.

**Cause.** Arrow read the old size of the new object, and an invalid index was taken for none.

**Fix.** An invalid index is read again, and is an error if the bytes are the same.

**Test.** `test_index_that_is_truncated_by_its_replacement_is_read_again` in
`tests/export/test_output_changes.py`.

<a id="rotated-credentials-file-not-read"></a>

## A running job did not read rotated keys

**Found by** an independent model-run test of the clients and connectors, as a lead that a test then reproduced.

**Symptom.** A job ended with status 2 when the keys expired that `~/.aws/credentials` had at its start, although the
file had new ones. Release 0.4.0 did the same.

**Cause.** boto3 reads that file once per client. Arrow's client, which reads commits and exports, also kept the old keys
in the test.

**Fix.** Both repeat a failed request if the file has changed: boto3 in a handler of its retry event, and Arrow with a new
client in `call_with_current_keys`.

**Test.** `tests/cluster/test_s3_credentials.py`. It replaces an expected failure that required new keys before any denial.

**Rejected.** Reading the file for each request. `aws configure set` writes the key and the secret separately, so a job
whose old keys still work would fail between the two.

The `source_profile` of an assumed role has [its own fix](#rotated-source-profile-not-read).

<a id="rotated-source-profile-not-read"></a>

## A role was renewed with the old keys of its `source_profile`

**Found by** a model that fixed [rotated keys](#rotated-credentials-file-not-read).

**Symptom.** After a rotation, STS denied each renewal, and requests failed once the role's credentials expired.

**Cause.** boto3 reads the keys of a `source_profile` once per session.

**Fix.** `register_source_key_reload` repeats a denied renewal with the current files, and keeps their keys only if they work.
It wraps botocore's private `_refresh_using`.

**Test.** `tests/data/test_assumed_role.py`, with a mock of STS. It was not tried on AWS.

<a id="s3-directory-marker-hides-files"></a>

## A directory marker on S3 hid the files below it

**Found by** an independent model-run test of the input.

**Symptom.** With a 0-byte key `logs/day=2/country=DE`, the pattern `logs/day=*/country=DE/*.parquet`
lost that day.

**Cause.** Arrow reports a path as either a file or a directory, and the file won.

**Fix.** `S3DirectoryReader` reports both, and drops a 0-byte object that has the name of a directory.
The search for transaction logs uses it too.

**Test.** `test_directory_markers_hide_no_files` in `tests/data/test_s3_input.py`.

<a id="s3-head-deleted-during-read"></a>

## Another job's deletion of its head refused a starting job

Found by an independent model-run test of the external services.

**Symptom.** `train` exited with status 2 and NO_SUCH_KEY.

**Cause.** Arrow raises FileNotFoundError for its HeadObject request, but a plain OSError if the object is gone at
GetObject.

**Fix.** After a failed read, `ObjectStore.read_range` checks whether the object still exists.

**Failed attempt.** Matching NO_SUCH_KEY in the message. If the error reply is longer than the requested range, Arrow
reports INTERNAL_FAILURE instead, which the test showed.

**Test.** `test_head_that_is_deleted_while_it_is_read_is_absent`.

A suspicion of the same test was also confirmed: `s3://bucket//x` gave a raw Arrow error. It is now refused with the cause
(`test_s3_url_with_an_empty_component_is_refused`).

<a id="s3-index-replaced-during-read"></a>

## A reader on S3 failed during a publication

**Found by** an independent model-run test of the external services.

**Symptom.** `evaluate` exited with 2: "Input data was truncated".

**Cause.** Arrow read the old size of the new `model.json`.

**Fix.** The index is read again. One GetObject through boto3 was rejected: readers would pay for its import,
and it needs credentials for a public bucket.

**Test.** `test_index_that_is_truncated_by_its_replacement_is_read_again` in
`tests/export/test_output_changes.py`.

<a id="s3-key-with-double-slash"></a>

## An S3 key with `//` crashed the listing or was left out

**Found by** an independent model-run test of the input.

**Symptom.** `logs/day_2//part-0.parquet` gave a RecursionError, and `logs/*.parquet` omitted
`logs//b.parquet`.

**Cause.** Arrow normalizes the prefix `a//` to its parent.

**Fix.** Input is listed and read with boto3, which keeps keys literal. For wildcards, `a//b` is in `a`,
as in a local path.

**Test.** `test_keys_with_an_empty_component_are_read` in `tests/data/test_s3_input.py`.

<a id="s3-truncated-reply-without-length"></a>

## A truncated S3 reply changed the model or dropped files

**Found by** an independent model-run test of the input.

**Symptom.** Behind a gateway that omits Content-Length, half a column chunk gave another digest, and an
empty page of a listing lost 15,000 of 25,000 samples.

**Cause.** Arrow reports the requested length for a short body, and takes an empty reply for the last
page.

**Fix.** `data/input_files/s3_input.py` lists and reads input with boto3. A body must have the requested length and
the first ETag, and a page must have `IsTruncated`. A truncated reply is requested again, and after
three attempts it is an outage.

**Test.** The two tests of truncated replies in `tests/data/test_s3_input.py`.

**Notes.** A checksum per extent was rejected: a streamed row group cannot be verified before its rows
are used, and `predict` has no checksums. Listing twice was rejected as only a probable fix. Costs: a
job with input on S3 imports boto3, and its requests use the agent's GIL. Arrow serializes the reads of
a Python file, so the column chunks are fetched in parallel beforehand. Throughput on a real object
store was not measured.

<a id="slow-link-fails-every-s3-upload"></a>

## A slow link to an http:// S3 endpoint failed every large upload

**Found by** an independent model-run test of the core.

**Symptom.** At 30 Mbit/s, every commit and export ended after 15 s with a closed connection.

**Cause.** botocore streams only `bytes` and `str`. A part was a `bytearray`, so one `sendall` sent its 10 MiB,
and the timeout of 5 s limited the duration of the whole call.

**Fix.** The body is a stream, which costs one copy of each part.

**Test.** `test_body_is_sent_in_blocks_that_each_have_their_own_timeout` in `tests/data/test_s3_replies.py`.

<a id="truncated-index-skips-rollback-check"></a>

## A truncated read of the index skipped the check for rollbacks

**Found by** an independent model-run test of the exports.

**Symptom.** The descendant of a withdrawn model was published with status 0.

**Cause.** That of [the deleted exports](#index-replaced-during-read-deletes-kept-exports).

**Fix.** The same. A job now reads the index less often, so the rollback in the test that found the bug comes after
the publication. The tests below have both halves of its trigger.

**Test.** `test_index_that_is_truncated_by_its_replacement_is_read_again` in
`tests/export/test_output_changes.py`, and `test_rollback_just_before_the_swap_withholds_the_descendant` in
`tests/export/test_model_order.py`.
