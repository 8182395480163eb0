# Two jobs that began without `commit.url` cannot share one (open)

**Found by** an independent model-run test of the operator's tools. Release 0.4.0 has it too.

**Symptom.** Two `train` jobs were resumed with the same new `commit.url`. The second exited with status 2 before
training, although the manual says that any `train` jobs can share a URL. Nothing is lost, and another prefix works.

**Cause.** A job that begins without a URL has the ID `local`, and the ID determines the names of its commit files.

**Not fixed.** We considered two fixes and built neither. A random ID for every new job changes the documented ID that
scripts pass to `--job-id`, and does not help existing jobs. A new ID at the move must rewrite the identity and the
commit files of every host, so that a crash leaves one job and not two.

**Test.** `test_two_jobs_that_began_without_a_url_can_share_one` in `tests/cluster/test_shared_url.py`, which is
expected to fail.
