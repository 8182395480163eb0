# A leaving host exited with the last intact copy of a file that was corrupt at `commit.url`

**Found by** reading the hand-over, and reproduced with in-process hosts.

**Symptom.** One byte was wrong at the URL. The host that had cached the file left, and the commit could not be restored.

**Cause.** The agent, the hand-over and the running generation all compare the files at the URL only by size.

**Fix.** Whatever ends an agent that has a signal, it first reads back from the URL each file of the commit that it has
cached, and replaces a corrupt one from its verified copy. It retries a failed replacement until the wait timeout.

**Test.** `tests/checkpoint/test_cached_files.py` and `tests/cluster/test_exit_repair.py`. They replace an expected failure that ran only the hand-over.

**Notes.** A checksum inside the hand-over was rejected: training would pause for the read at each preemption, and the
other ways to exit would lack it. Cost: the agent exits later, by the time to read its committed rows from the URL. If the URL
gives an error, or no block for two host timeouts, [another agent verifies the files](bug-leaving-agent-cannot-read-commit-url.md).
