# `train` inferred its job from the commits that it found

**Common cause.** A new state directory chose its job with other comparisons than a resume, and depended on the files of
unrelated jobs at `commit.url`. It continued the wrong job or was refused.

**Current rule.** The choice uses the comparisons of a resume, and a job with another last step gets its own ID and a
copy. Another job's damaged commit blocks no intact one. See
[commit-histories.md](../design/commit-histories.md#what-the-record-omits) and
[coordination.md](../design/coordination.md#the-id-of-a-train-job).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="commit-url-ignores-new-warm-start"></a>

## With `commit.url`, a new warm start was ignored

Found by an independent model-run test of the operator's tools.

**Symptom.** A nightly job with fixed input and a new model at `warm_start.path` resumed the previous night's finished
job, and published its model again.

**Cause.** A new state directory chose its job ID with the check for a resume, which compares only the path.

**Fix.** It resumes a job only if the path has the export that the job loaded, the job's own result, or no export.

**Test.** `test_job_is_resumed_only_while_its_warm_start_or_result_is_at_the_path`.

<a id="corrupt-manifest-blocks-other-jobs"></a>

## One job's corrupt manifest blocked the resume of another

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** a failed resume from a shared `commit.url`, after a bit of an unrelated job's manifest was flipped.
- **Cause.** The fix for a [missing manifest](#unrelated-lost-manifest-blocks-commit-url) looked only at the listing.
- **Fix.** `read_intact_commits` reads each manifest, and omits a commit for any failure but an outage.
- **Test.** `test_corrupt_manifest_is_refused_with_its_files_and_blocks_no_resume`.

<a id="damaged-warm-start-index-refuses-resume"></a>

## A damaged index of the warm start refused a resume from `commit.url`

**Found by** an independent model-run review of the commits, as a lead that a test then reproduced.

**Symptom.** A new state directory exited with 2, although the job was past step 0. No release had this.

**Cause.** The choice of the job ID reads that index, to see whether [the path has a new export](#commit-url-ignores-new-warm-start).

**Fix.** If the index is damaged, the other files decide: the job resumes if its warm start is the only export there that
was never replaced. Otherwise the user may have meant a new job, and the error stays.

**Test.** `test_job_is_resumed_only_while_its_warm_start_or_result_is_at_the_path` in
`tests/cluster/test_commit_locations.py`.

<a id="longer-job-inherits-expired-deadline"></a>

## A longer job took over the expired deadline of the job whose commit it copied

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It trained nothing, and exited with 0.

**Cause.** The copy has the time that the original job fixed for its time of day.

**Fix.** A job that resumes a copy fixes its own time, and is refused like any new job if that has passed.

**Test.** `test_continuation_has_a_deadline_of_its_own` in `tests/cluster/test_continued_publication.py`.

<a id="moving-job-refuses-others-at-commit-url"></a>

## A job that moved to a shared `commit.url` blocked all new jobs there

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 2 for an unrelated `train`, with the advice to delete the files of the other job's running commit.
- **Cause.** `check_heads_exist` took any file of a later commit as proof of a lost head. The previous commit of a moving job is
  on its disks or at another URL, and its head is stored last.
- **Fix.** A coordinator that has a head, and finds no file of its job at the URL, first stores the marker `move-JOB` there. It is
  deleted with the obsolete files once the head is stored. Files of a job with a marker prove no commit.
- **Test.** `test_job_that_moves_to_the_url_blocks_no_other_job`, for `train` and for agents.
- **Failed attempt.** The first fix exempted jobs with a lease file. Agents have none, so their move still refused other jobs, and
  [a killed run's lease hid a lost head](#stale-lease-hides-lost-head). A second independent model-run test found both.
- **Cost.** One more kind of empty file, which earlier releases ignore.

<a id="new-code-refused-at-commit-url"></a>

## `train` in a new state directory was refused because of another job at its `commit.url`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After an edit of the model code, each new state directory was refused with the advice to use a new one. Other
evaluation data of the quality gate had the same effect.

**Cause.** The choice of the job ID compared less than the resume does.

**Fix.** The code is [compared already](#other-model-code-takes-job-id). `has_same_baseline` adds `data.eval`.

**Cost.** A new state directory lists `data.eval` once more if the URL has a matching job with a baseline.

**Test.** `tests/cluster/test_job_ids_of_evaluation_data.py`.

<a id="new-loss-constant-refused-at-commit-url"></a>

## A job with another constant in its loss took the ID of another job

**Found by** an independent model-run review of the changes to recovery.

**Symptom.** A loss read its weight from a file. After that file changed, each new state directory at the same `commit.url` was
refused with the advice to use a new state directory.

**Cause.** The [choice of the ID](#other-model-code-takes-job-id) compared the stored constants of the model. Those of a loss have only hashes.

**Fix.** It also compares the hashes, except those of the arrays and outputs that it compares with a tolerance.

**Cost.** If a loss computes a constant whose bits depend on the CPU type, a new state directory on another type starts at step 0.
It was refused. With `portable_arithmetic` newly enabled, it resumes.

**Test.** `test_other_constant_of_the_loss_is_another_job`.

<a id="obsolete-head-at-new-url-blocks-job"></a>

## An incomplete copy at a new `commit.url` blocked a job with intact disks

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The new URL had the head of step 200 without its manifest, and the disks had step 300. Every start of the job,
whose ID was `local`, exited with 75.

**Cause.** `choose_job_id` required the manifest of the URL's head, although the job would not restore it.

**Fix.** `describe_conflict` requires it only if the state directory has no later head. The generation still compares the history IDs.

**Test.** `test_obsolete_head_without_its_manifest_blocks_no_intact_state_directory` in `tests/cluster/test_incomplete_jobs_at_url.py`.

<a id="other-model-code-takes-job-id"></a>

## A job with other model code took the ID of another job

**Found by** an independent model-run review of the changes to commits, as a suspicion.

**Symptom.** Two `train` jobs at one `commit.url` differed only in the file of their `model.factory`. The second took the
first one's ID, and was refused for "other bits". A new state directory did not help. No wrong model was trained.

**Cause.** The choice of the ID compared settings, input and warm start, but the launcher never built the model.

**Fix.** If a job with its own code matches a commit otherwise, a worker template describes the model, and sources, tensors
and constants are compared. The fingerprint alone was rejected: it also differs on another CPU type, where the job would
then start at step 0 instead of being told about `portable_arithmetic`.

**Cost.** One more start of PyTorch, in the first run of a state directory that finds such a commit. A job that lost its
state directory and whose code was edited now starts at step 0, as it does with an edited setting.

**Test.** `tests/cluster/test_job_ids_of_model_code.py`.

<a id="pinned-job-restarts-at-step-zero"></a>

## With `--pin-cores`, a new state directory ignored its job's commit

**Found by** an independent model-run review of the changes to recovery. A regression of [the comparison of model code](#other-model-code-takes-job-id).

**Symptom.** A layer recorded the number of usable cores. The same command in a new state directory started at step 0 under a new ID.

**Cause.** The launcher built the model on all of its cores, and the hosts on theirs. The difference counted as other code.

**Fix.** The launcher builds it on the cores of the first host.

**Test.** `test_model_is_described_on_the_cores_of_a_host`.

<a id="resume-takes-job-id-of-branch"></a>

## A resuming `train` job took the ID of another job's copy

**Found by** an independent model-run review of the changes to commits. No release had this bug.

**Symptom.** Job B, with another `max_steps`, got a copy of A's commit at `commit.url` and was killed before its first
commit. A resumed with a new state directory and trained under B's ID, and B was then refused.

**Cause.** The copy's manifest had A's job, so both commits matched A equally, and the order of a set decided.

**Fix.** The copy has the `epochs` and `max_steps` of the job that it is made for. So B with a new state directory also
finds its copy, and makes no second one. Job IDs are sorted, so no choice depends on string hashes.

**Test.** `test_copy_without_later_commits_is_resumed_only_by_its_own_job`.
The reproduction that found it reads B's commit before B's rerun and expects B's last step, which a job that was killed before its
first commit cannot have. It passes with that read after the rerun.
A second model confirmed this with stricter checks: A resumes under its own ID, B's copy stays at A's first stop, and B's rerun
then commits B's last step.

<a id="retraining-after-upgrade-resumes-wrong-model"></a>

## The changelog's remedy for a wrongly trained job resumed that job

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.4.0 trained with swapped list features. As the changelog said, the job ran again in a new state directory.
It resumed the finished commit at `commit.url`, and exported the wrong model again (AUC 0.778; the reference has 0.798).

**Cause.** The upgrade step was incomplete. A new state directory resumes a job at its URL by design.

**Fix.** The step now names a new prefix for `commit.url` and a new job ID. The code is unchanged: a commit of 0.4.0 does not record
whether its steps were affected, and refusing all of them would break the resume of right jobs.

**Test.** None, since only the instruction changed. The original script follows the old instruction, and so still shows the resume.

<a id="shorter-job-at-shared-commit-url"></a>

## A job with another last step replaced a finished job's commit

Found by an independent model-run test of the commits.

**Symptom.** A `train` job of 200 steps took the ID of a finished one of 100 at the same URL, and deleted its commit.
One of 50 steps was refused, with the advice to use a new state directory, which it had.

**Cause.** The choice of the ID ignored `max_steps` and `epochs`.

**Fix.** Only a job that ends at the same step takes over an ID. Otherwise it gets a new one. If the other job's
commit is not past its last step, it starts from a copy of that commit.

**Rejected.** Starting at step 0 would have ended a documented use: more steps for a job whose machine is gone.
References to the other job's files would break when that job continues and deletes them.

**Cost.** One copy of the commit through the launcher, and its space. The URL then has two jobs, so its readers need
`--job-id`.

**Tests.** `test_jobs_that_end_at_other_steps_keep_their_own_commits`,
`test_copy_of_a_commit_needs_no_file_of_the_original`.

<a id="smoke-test-at-commit-url-disables-gate"></a>

## A test run at the same `commit.url` disabled the gate of a new job

**Found by** an independent model-run test of the operator's tools. 0.4.0 has the bug.

**Symptom.** After a run of 5 steps without `data.eval`, the real night in a new state directory published a model of
inverted labels (AUC 0.767 to 0.215) with status 0.

**Cause.** `has_same_baseline` accepted every commit without a baseline. The night continued a copy of that commit, and a
baseline can only be measured at step 0.

**Fix.** A gated job does not continue a job that had no `data.eval`. A commit without a baseline whose job has that
setting still resumes: it predates the gate, or got the setting at a resume, which says that no gate is active.

The first fix also copied a shorter job that had got the setting at a resume, which the next model-run test found.
Only a job with the same last step is now accepted.

**Test.** `tests/cluster/test_job_ids_of_evaluation_data.py`.

<a id="stale-lease-hides-lost-head"></a>

## The lease of a killed run hid its lost head

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** training from step 0 in a new state directory, after the head and the manifest of a killed `train` were deleted.
- **Cause.** The first fix for [moving jobs](#moving-job-refuses-others-at-commit-url) took any lease file for a move.
- **Fix.** That rule is deleted. A move has its own marker.
- **Test.** `test_lease_of_a_killed_run_hides_no_lost_head`.

<a id="train-ignores-agent-commit"></a>

## `train` started at step 0 in an agent's state directory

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

<a id="two-local-jobs-cannot-share-url"></a>

## Two jobs that began without `commit.url` cannot share one (open)

**Found by** an independent model-run test of the operator's tools. Release 0.4.0 has it too.

**Symptom.** Two `train` jobs were resumed with the same new `commit.url`. The second exited with status 2 before
training, although the manual says that any `train` jobs can share a URL. Nothing is lost, and another prefix works.

**Cause.** A job that begins without a URL has the ID `local`, and the ID determines the names of its commit files.

**Not fixed.** We considered two fixes and built neither. A random ID for every new job changes the documented ID that
scripts pass to `--job-id`, and does not help existing jobs. A new ID at the move must rewrite the identity and the
commit files of every host, so that a crash leaves one job and not two.

**Test.** `test_two_jobs_that_began_without_a_url_can_share_one` in `tests/cluster/test_shared_url.py`, which is
expected to fail.

<a id="unrelated-lost-manifest-blocks-commit-url"></a>

## One missing manifest at a shared `commit.url` made every new job exit with 75

- **Found by** an independent model-run test of the operator's tools. Release 0.4.0 has it too.
- **Showed as** a restart loop, also of jobs that had their own commit there. The message read as a loss of the new job.
- **Cause.** `choose_job_id` opened the commit of every head, outside of any handler.
- **Fix.** A job with an intact commit resumes. Any other is refused with status 2 and the files to delete, as for a missing head:
  only the manifest shows whether the damaged commit is its own, and it must not start at step 0 in that case.
- **Tests.** `test_missing_manifest_is_refused_with_its_files_and_blocks_no_resume`. `test_commit_locations.py` now expects the
  refusal instead of the resumable error.
- **The original script still fails,** because it requires the new job to train. Its report accepts the refusal.
- **Not tried.** The origin hash in the head could exclude some jobs. Heads of 0.4.0 lack it, and it differs after changes that a
  resume accepts, so a wrong exclusion would restart a job silently.
