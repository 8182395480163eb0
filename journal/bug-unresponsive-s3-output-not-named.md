# An output that stopped answering was not named

**Found by** an independent model-run test of the external services.

**Symptom.** For 150 s the job reported only that it made no progress.

**Cause.** Aborting the uploads and deleting the parts each waited through three timeouts before the error was
reported.

**Fix.** In an outage an upload is aborted by one request with a timeout of 5 s, and the parts are left to the
next attempt. In a repeat of that test, the job named the output after 71 s. A stall of the export names the output too.

**Test.** `test_outage_is_reported_without_further_requests` in `tests/export/test_output_changes.py`, and
`test_upload_is_aborted_without_retries_in_an_outage` in `tests/data/test_s3_replies.py`.
