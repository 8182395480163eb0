# `train` started at step 0 in an agent's state directory

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** It took the job's ID, ignored the commit, and trained again. `export` of that directory
then published the agent's older model.

**Cause.** `train` reads only `host-N/commits`, and an agent only `commits`.

**Fix.** Each refuses the other's directory with status 2, and says how to move or name the directories
in order to resume.

**Test.** `test_directory_of_an_agent_is_not_taken_for_that_of_train` in
`tests/cluster/test_state_backups.py`, which also applies the remedy.

**Notes.** `commits` alone does not identify an agent's directory: a `train` job may have its
`commit.url` there. Only an agent writes `events.jsonl` beside it.
