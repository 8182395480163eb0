# A run's identity and outcome were inferred

Independent model-run tests of 0.5.0 found these. [The design](../design/publication.md#one-identity-and-one-outcome) has the common fix.
It costs one more marker for each rollback, and one read of the kept indexes until an output of 0.5.0 is first changed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The retry of a withdrawn night was published after a compaction or late rows, and an old cold night replaced a newer one | Every marker and log entry covered the files' hash | They also record the name. Those of 0.5.0 get it from the exports that are still stored | `export/test_run_keys.py`, `compatibility/test_released_lineage.py` |
| After a deadline stop, each later night continued the old snapshot, or trained nothing, with status 0 | Any commit before the last step counted as unfinished | `has_run_ended` reads the recorded end | `cluster/test_table_nights.py` |
| A night without a step exited with the previous night's `completed` | Its digest was the published one | The result key decides. A model that the deadline ends at step 0 is withheld | The same |
| The rerun of a completed night reported `deadline`, and that of a stopped one its successor's `completed` | The reason came from the clock, or from the published export | Each ancestor records its `stop_reason` | `export/test_run_keys.py` |
| A retry of a night of 0.4.1 with a sequence trained twice, or undid a rollback | The reconstructed key had a setting that 0.4.1 lacked, and the current code | It omits that setting. A warm start also derives it from the code of its last ancestor of that release | `compatibility/test_released_lineage.py` |
| A withdrawn night exited with 0 under `agent` | A late agent changed only the message of the stored outcome | It decides as `train` does | `cluster/test_agents.py` |
| A retry saw no rows after they had arrived | `train` killed agents before they withdrew their snapshot proposals | A proposal counts [only while its agent runs](snapshot-of-a-killed-agent.md) | `cluster/test_table_nights.py` |
| An expired snapshot refused every new state directory | The commit was chosen by the current snapshot, and its agents read the stored one | Such a commit is not chosen. An outage is no longer taken for an expiry | The same |
| A rerun with `data.eval` added had no metrics | The run key does not cover the evaluation | The recorded hash of the evaluation data is compared too | `export/test_run_keys.py` |
