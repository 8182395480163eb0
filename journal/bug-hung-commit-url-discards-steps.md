# SIGTERM to two members discarded steps while `commit.url` hung

**Found by** an independent model-run test of the core. No release has it.

**Symptom.** S3 did not answer for 22 s. Training resumed at step 0 instead of 252, although the leaving agents were still
running. With a hung URL, `status` also named only the signal. The reported commit stayed restorable at the URL.

**Cause.** The [pause of a stalled stop](bug-stalled-stop-blocks-hand-over.md) was a `peer` failure, after which the
members get one attempt to commit their steps. In `status`, the reason of a stop replaced that of the storage wait.

**Fix.** With `commit.url` that pause is a `storage` failure, so the members retry after the hand-over. `status` shows both
reasons, during a stop after one host timeout.

**Test.** `test_signal_to_two_members_replays_no_step_while_the_url_hangs` in `tests/cluster/test_signal_during_outage.py`.
