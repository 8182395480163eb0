# A leaving agent that could not read `commit.url` exited with the last intact copy of a file

**Found by** a model's reading of the [exit check](bug-corrupt-file-at-commit-url.md), and reproduced with real agents.

**Symptom.** Reads of the URL failed on the leaving host alone, and one of its files was corrupt there. The coordinator
released it by the files' sizes, the agent exited with a warning, and the commit could not be restored.

**Cause.** Only the leaving agent verified checksums at the URL.

**Fix** (`verify_before_exit`). An agent whose own check fails, stalls or finds no head asks up to 16 others whether they
can read the head. One of them runs the same check, and reads the cached copies from the leaving agent.

**Test.** `tests/cluster/test_delegated_url_check.py`.

**Costs and limits.** Two more methods. If the URL hangs on all hosts, the exit takes one more host timeout. If no other agent
can read the URL at that moment, or the job has ended, the agent still exits unverified. The loss then needs a file that the
URL's storage has corrupted.

**Not built.**

- Staying until the URL is readable would keep every host without the mount until the wait timeout.
- Copies of the cached files on other hosts would be deleted by the running generation's next commit, whose manifest lacks them.
