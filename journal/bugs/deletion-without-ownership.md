# Deletion did not know the owner of a file

**Common cause.** Cleanup deleted everything that it did not recognize, or kept files because it could not show that
they were unused.

**Current rule.** A name, lock or pin identifies the owner, and only recognized files of the caller or of an ended owner
are deleted. See [publication.md](../design/publication.md#abandoned-attempts).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="commit-url-inside-state-directory"></a>

## `commit.url = STATE_DIRECTORY/commits` deleted each commit

Found by an independent model-run test of the commits.

**Symptom.** The agent exited 0 and left only a head.

**Cause.** The host deleted the piece meant for the URL, and the coordinator deleted the local one.

**Fix.** A host refuses a URL that is its `commits` or `snapshots` directory, also through a link or a bind mount.
Any other directory in the state directory worked, and still does.

**Tests.** `test_url_in_which_the_host_deletes_files_is_refused`, `test_host_refuses_its_commit_directory_as_the_url`.

<a id="foreign-files-in-snapshots-directory"></a>

## An agent deleted the user's files in `snapshots`

**Found by** an independent model-run test of commits and hand-overs.

**Symptom.** The state directory was the root of a volume that already had a `snapshots` directory. Its
files were gone after the first commit.

**Cause.** The store deleted its whole listing except the kept snapshots.

**Fix.** Its listing has only this job's segments, records and attempts, so other files are neither
deleted nor counted. The cache in `listing` had the same fault, and now touches only names that are
keys.

**Test.** `tests/cluster/test_foreign_files.py`. The test of the listing cache now uses keys of the real
form.

<a id="interrupted-copy-stays-at-commit-url"></a>

## An interrupted copy of a commit was never deleted

**Found by** an independent model-run review of the changes to commits, as a suspicion. No release had this bug.

**Symptom.** A copy for a job with another last step that ended before its head left up to a whole commit at `commit.url`.
This was shown in one process, not with a killed `train`.

**Cause.** A job deletes only files with its own ID, and the next run chooses another random one.

**Fix.** Copied files have the label `copy-`. Any job's deletion removes those of an ID that has no other file, if they are
30 minutes old, the URL has no valid pin and a second listing agrees. The copying process holds a pin. One that was
suspended for longer finds its files missing, and writes no head.

**Rejected.** An ID that is derived from the source would let two simultaneous runs write and delete the same names.

**Test.** `tests/checkpoint/test_interrupted_copies.py`.

<a id="interrupted-scoring-leaves-download"></a>

## An interrupted scoring left its download

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After SIGTERM, the weights of a warm start on S3 stayed in `TMPDIR`.

**Cause.** The agent kills the scoring process, which owned the directory.

**Fix.** The agent owns it.

**Test.** `test_killed_scoring_process_leaves_no_download` in `tests/export/test_gate_inputs.py`.

**SIGKILL** of the agent still left the directory, since no later run knew whether another job used it. The owner now holds a lock
on a file in it, and the gate's next download deletes each such directory whose lock is free. See `tests/cluster/test_killed_download.py`.

<a id="older-night-deletes-newer-export"></a>

## Overlapping nights deleted each other's parts

**Found by** an independent model-run test of the exports.

**Symptom.** Each attempt of two jobs deleted the other's parts. The newer job gave up, and its rerun left the
older model published.

**Cause.** Every unpublished attempt counted as failed, and a rerun compared the time of the export instead of
the order of the jobs.

**Fix.** Attempts name their owner, and only [abandoned ones](../design/publication.md#abandoned-attempts) are deleted.
A rerun replaces the model of a job that started earlier.

**Test.** `test_only_abandoned_attempts_are_deleted` in `tests/export/test_output_changes.py`, and
`test_rerun_replaces_the_model_of_an_earlier_job_that_ended_later` in `tests/export/test_model_order.py`.

<a id="paused-coordinator-deletes-live-attempt"></a>

## A replaced coordinator deleted its successor's parts

**Found by** an independent model-run test of the exports.

**Symptom.** The successor had to export again.

**Cause.** Every unpublished attempt counted as failed.

**Fix.** Only a later generation [supersedes an attempt](../design/publication.md#abandoned-attempts).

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

<a id="returning-disk-keeps-obsolete-files"></a>

## A returning host kept its obsolete files, and its disk stayed full

**Found by** an independent model-run test of recovery.

**Symptom.** A host returned while another was lost. Every commit failed with ENOSPC, although none of
its files was needed.

**Cause.** While any piece was missing, no host deleted anything, since it might have that piece without
having listed it.

**Fix.** A generation's first view then names the listed files that the manifest does not name, and the
host deletes those.

**Test.** `test_returning_host_deletes_its_obsolete_files_before_a_commit` in
`tests/checkpoint/test_late_corruption.py`.

**Notes.** Sending every host the names to keep was rejected: the message would grow with the cluster.
The first fix missed a host that had just taken part in a hand-over, which also stops all deletion.

<a id="undeletable-pin-stops-deletion"></a>

## An undeletable pin stopped all deletion

**Found by** an independent model-run test of recovery.

**Symptom.** Another user's expired pin in a sticky directory kept 60 of 60 commits, and nothing was
logged.

**Cause.** The first error ended the pass, and nobody read the result of its future.

**Fix.** A pass tries every file, except in an outage. Its first error is logged, once until it changes.

**Test.** `test_undeletable_file_does_not_stop_other_deletions` in `tests/checkpoint/test_retention.py`.
