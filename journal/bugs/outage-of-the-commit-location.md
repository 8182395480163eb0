# A hung mount at `commit.url` kept agents from a signal, and discarded their steps

Found by an independent model-run test of 0.5.0, with [the wait timeout that restarted](state-of-an-earlier-term.md#each-term-restarted-the-wait-timeout).

**Symptom.** With a blocked mount on all hosts, SIGTERM to all agents did not end them.

**Cause.** A coordinator whose driver ignored its abort resigned before any rule ran, and each successor began the same commit. And every stall
counted as possibly corrupt memory, so the next generation discarded the finished steps.

**Fix.** That resignation is a decision of the rules, which a signal, a stop and the wait timeout precede. A stall that is known to be at `commit.url`
keeps the members' rows, like any other failure of that storage.

**Cost.** None without a fault. A signal still waits for the progress timeout of the last commit.

**Test.** `tests/cluster/test_hung_storage.py`.
