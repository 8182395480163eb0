# HTTP status 408 of S3 ended the job

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** A gateway answered 408, and the job ended with status 2 instead of retrying.

**Cause.** The statuses of an outage were listed twice, for Arrow's messages and for boto3's responses.
Both lists lacked 408.

**Fix.** One list, `OUTAGE_HTTP_STATUSES`, serves both clients.

**Test.** `tests/data/test_outage_classification.py` sends each status to both clients from a local
server.
