# `verify` reported a missing head in a healthy job

**Found by** an independent model-run test of the changes to commits.

**Symptom.** `verify` of the state directory of a running job with `commit.url` sometimes exited with 1.

**Cause.** The new check of head files required the hosts' latest head at the URL, which gets it last.

**Fix.** The head may be absent while the URL still has the previous one: that commit is not yet
reported.

**Test.** `test_head_that_has_not_yet_reached_the_url_is_no_problem` in
`tests/checkpoint/test_verification.py`.
