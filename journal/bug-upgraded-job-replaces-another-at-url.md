# A job that 0.4.0 began deleted another job's commit at `commit.url`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.4.0 trained two `train` jobs without a URL, with different `max_steps` or loss code. After the upgrade both
added one URL. The second exited with 0 and deleted the first's files, and `export` of the first's state gave the second's
model. The first's rerun was refused, and then failed without the URL too.

**Cause.** Both had the ID `local` and an empty `history_id`, so the head with the higher sequence counted as a successor.
A generation also stored the URL's head in the metadata store before it had checked that the job can resume it.

**Fix.** `has_other_start` compares `Provenance.start_time`, which every commit since 0.4.0 inherits. Generations and readers use
it for heads without an ID. A head that only the URL has is stored after the check. A state directory with the ID `local` that
has no commit, or one before 0.4.0, cannot identify its run, so it resumes the URL's commit only with that job's last step.

**Tests.** `tests/cluster/test_runs_without_history_id.py`, and
`test_released_job_moves_to_a_url_and_replaces_no_other_run_there` in `tests/compatibility/test_released_formats.py`.

**Limits.** The second job is refused, not given a new ID: `copy_commit` makes a job that starts now, so the rerun of an old job would get a
new deadline and could publish over a newer model.
Lost manifests and leaving hosts have [their own fix](bug-other-run-at-url-counts-as-successor.md).
