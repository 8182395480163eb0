# EIO at `commit.url` ended the job

Found by an independent model-run test of the external services.

**Symptom.** `train` exited with status 1 after three attempts, instead of waiting for the storage.

**Cause.** The reader tries every piece of a file, and kept only the text of each error, so the errno was lost.

**Fix.** It chains an outage among those errors. Such a read no longer marks the piece at the URL as corrupt.

**Test.** `test_read_error_at_the_url_is_an_outage`.
