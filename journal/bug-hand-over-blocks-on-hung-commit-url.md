# A hand-over blocked on the coordinator's hung `commit.url`

**Found by** an independent model-run test of the core under faults. 0.4.0 has the bug.

**Symptom.** The URL's mount hung on the coordinator, and another member got SIGTERM. The job made no commit for 180 s,
and the coordinator did not resign.

**Cause.** The hand-over read the URL without a timeout, and every other decision waits for a hand-over. An error of the
URL ended it before any copy, so a new URL that was down kept the only copies on the leaving hosts.

**Fix.** A hand-over reads the URL through `OptionalStore`. After a failed listing, or two host timeouts without a reply,
the URL counts as empty, and the remaining hosts copy the cached files.

**Test.** `test_cached_files_are_copied_while_the_url_is_unreadable` in `tests/checkpoint/test_hand_over_storage.py`.

**Notes.** Cost: in an outage of the URL, a hand-over copies the leaving hosts' files although the URL has them.
