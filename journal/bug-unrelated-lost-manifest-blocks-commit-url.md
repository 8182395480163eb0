# One missing manifest at a shared `commit.url` made every new job exit with 75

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
