# An agent of another release was not told why it could not join

**Found by** an independent model-run test of the operator's tools. A new agent beside a running job of 0.3.0
waited for "a coordinator" until status 75.

**Cause and fix.** Those of [the wrong token](bug-wrong-token-not-reported.md): the handshake raises the same error
for another protocol version. The message names the release. An agent of an earlier release that joins a newer job
still only waits.

**Test.** `test_second_run_with_another_token_or_release_is_refused` in `tests/cluster/test_host_exclusions.py`, with the
protocol version as its second case.
