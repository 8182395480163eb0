# A run after `export` or `rollback` published or reported the wrong thing

An independent model-run test of the operator's commands found these in 0.5.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A named night was stopped, exported and rolled back. Its retry after the deadline published the same model | An intermediate commit has no marker of its name, because its run may go on, and a name overrides the marker of the digest | It gets a marker of its name and digest together | `test_named_retry_does_not_publish_its_withdrawn_intermediate_commit` |
| A corrected day with a new name and the same `--job-id` published the withdrawn model, and never read the corrected rows | The job resumed its commit with that commit's snapshot, and a new name lifts a rollback | A commit is resumed under another name only if the current snapshot has the same files and deletes. Plain files need no such rule, since a resume refuses changed ones | `test_new_name_does_not_publish_the_withdrawn_snapshot_again` |
| After `export` had overridden the gate, the retry exited with 3 and "not published" | The gate, and an agent's stored outcome, preceded the read of the output | A withheld result is looked up in the output by its key and digest | `test_gate_withholds_a_worse_model_until_it_is_exported` |
| A rollback after a cold start's last step withheld it | The last step recorded the published export, but kept the earlier ones of the start | One function records both | `test_rollback_after_the_last_step_does_not_withhold_a_cold_start` |

**Cost.** A withheld model reads the output once more. A resume under another name lists the current snapshot once.

The first fix for a corrected day refused only withdrawn runs. The scheduler's state-machine test showed that a published or withheld day
ignored its corrected rows too. That fix also refused the documented way to publish unchanged rows again, which is a new name.

That test also found that the retry of a stopped night exited with 3 although `export` had published its commit, which has a result key
of its own. It is now matched by run key and digest. And the marker of an intermediate commit missed a run that got its first name
at the retry, so without a name it has the run key: `test_first_name_does_not_publish_a_withdrawn_intermediate_commit`.

With any one of the four fixes removed, `test_retries_respect_the_commands_of_an_operator` fails.

**Limit.** A run without a name may get its first one until it has ended, and keeps its snapshot.
