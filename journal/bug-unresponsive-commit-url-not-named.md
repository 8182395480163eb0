# `status` did not name a `commit.url` that stopped answering

**Found by** an independent model-run test of the core.

**Symptom.** For minutes the phase was `planning`, with an empty `waiting_for` and no `waiting` event.

**Cause.** Each attempt cleared the reason and then blocked for a minute in a read of the URL.

**Fix.** The driver reports its calls to the URL. One that lasts two host timeouts, or a commit that does
not advance for as long, is named in `status` and logged.

**Test.** `test_commit_url_that_does_not_answer_is_named` in `tests/cluster/test_blocked_progress.py`.
