# An S3 store that ignores `If-None-Match` was accepted

**Found by** an independent model-run test of 0.5.0.

**Symptom.** `train` published to MinIO 2024-02-06, which overwrites an object despite `If-None-Match: *`. Two first publications can then replace each other.

**Cause.** The probe tested only that a wrong `If-Match` fails.

**Fix.** It tests that each condition fails when it is false and succeeds when it is true. It judges by the object's contents, since a write whose reply was lost fails when the client
repeats it. A failed probe is repeated once, because another job's publication may delete the object.

**Cost.** 6 small requests instead of 3 for each check of the output.

**Test.** `test_output_is_accepted_only_if_each_condition_works` in `tests/data/test_s3_replies.py`.
