# A blocked deletion kept an agent from exiting

**Found by** an independent model-run test of 0.5.0.

**Symptom.** One `unlink` at `commit.url` did not return. The agent logged `agent_stopped`, and still ran and held its directory's lock 120 s later.

**Cause.** Closing the checkpointer joined its three deletion threads without a timeout.

**Fix.** It waits only while files are being deleted, and gives up after 10 s without one. A deletion is safe however late it runs, and the next commit repeats it.

**Cost.** With storage that takes over 10 s per deletion, obsolete files of the last commit remain.

**Tests.** `test_blocked_deletion_does_not_prevent_the_close` and `test_close_waits_for_deletions_that_advance` in `tests/checkpoint/test_verified_pieces.py`.

The original reproduction holds the `unlink` with strace, which then keeps any process from being reaped, even a three-line program that calls `os._exit`. With strace
killed after the agent's main thread had exited, the status was 75 and the file was still there.
