# `status` reported a head that never reached `commit.url`

Found by an independent model-run test of the commits.

**Symptom.** An S3 outage began between the manifest and the head. `status` showed step 306, and the job resumed
at 205 after the loss of its machine.

**Cause.** `status` showed the head in the metadata store, except during the generation that had proposed it.

**Fix.** The `reported_head` record of [this entry](bug-status-reports-unconfirmed-head.md), which is written only
after the URL has the head.

**Test.** `test_status_omits_a_head_that_has_not_reached_the_url`.
