# A short outage ended a long listing

**Found by** an independent model-run test of the input.

**Symptom.** After a listing of 32 s with a wait timeout of 30 s, the first HTTP 503 ended the job.

**Cause.** The timeout counted from the start of the operation.

**Fix.** It counts from the first failure, and again from each failure at which the listing had come
further than ever.

**Test.** `tests/data/test_outage_timeout.py`.

**Notes.** Any activity between two failures would not do: every attempt searches the directories again,
so a file that always fails would be retried forever.
