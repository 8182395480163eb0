# An incomplete copy at a new `commit.url` blocked a job with intact disks

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The new URL had the head of step 200 without its manifest, and the disks had step 300. Every start of the job,
whose ID was `local`, exited with 75.

**Cause.** `choose_job_id` required the manifest of the URL's head, although the job would not restore it.

**Fix.** `describe_conflict` requires it only if the state directory has no later head. The generation still compares the history IDs.

**Test.** `test_obsolete_head_without_its_manifest_blocks_no_intact_state_directory` in `tests/cluster/test_incomplete_jobs_at_url.py`.
