# A replaced coordinator deleted its successor's parts

**Found by** an independent model-run test of the exports.

**Symptom.** The successor had to export again.

**Cause.** Every unpublished attempt counted as failed.

**Fix.** Only a later generation [supersedes an attempt](publication.md#abandoned-attempts).

**Test.** `test_only_abandoned_attempts_are_deleted` in `tests/export/test_output_changes.py`.

**Later set-up errors of the reproduction.** In 5 of 8 reruns, the remaining agent waited at step 0 for `--min-hosts`, as
documented for a first start. The script pauses the first agent that requests `model.json`. Each agent's `check_output`
writes probe files and then lists the output. If the listing has the other agent's probe, whose name has an export ID, it
reads the index, and the script pauses it before training. Otherwise the first read is the coordinator's, after training.

A copy that pauses at the first read after the last commit passed 6 of 6 runs with one attempt. One with the original
trigger, in which the agents check the output one after the other, passed 5 of 5. The product is unchanged.

**Wrong guess.** `_start_job` reads `model.json` only if the output lists it, and this output is new.

On the final code, such a copy counted two attempts in 3 of 83 runs. The request log of one shows that the second was the replaced
coordinator's own, which wrote its parts before it learned of its successor. It deleted nothing, and the successor exported once.
One more run, on an overloaded machine, had not ended after 120 s and left no log. That did not recur in the next 64.
