# A leaving disk of another run hands over nothing (open)

**Found by** reading the limits in the manual of 0.5.0.

**Symptom.** An agent whose state directory has a commit of another run exits with status 2, also after a signal. If its disk is then deleted, that commit may be lost.
The commits of the job's own run are unaffected.

**Cause.** Every agent with a disk of that run is refused and exits, so the only receivers are agents of the job's run.

**Attempts.** Each placed the other run's files on a spare, as a hand-over would, in the in-process cluster of the checkpoint tests. The leaving disk was then deleted.

| The spare receives | Result |
|---|---|
| The pieces and the head | The head has the same name as the job's own, `c000000-g1-head`, and replaces it. The next generation refuses the spare, so the job loses a host and the pieces on it |
| Only the pieces | The job's next commits delete both as unreferenced |
| Both, in a subdirectory | They survive commits. But when the spare leaves, it is released without a copy of them |

The last one is the archive of 0.4.1. Making it safe took 655 lines and [still lost commits](merged-commit-chains.md), so [0.5.0 removed it](../design/commit-histories.md).

An archive would not suffice either. The refusal comes at the agent's start, or when the next generation begins, and a notice usually comes later, when no process is left to copy anything.
So a refused agent would have to keep running until its notice, while the manual promises that it exits with status 2, which is how an operator learns of the conflict.

**Test.** `test_leaving_host_hands_over_the_commit_of_another_run` in `tests/checkpoint/test_hand_over_histories.py` is the expected failure.
