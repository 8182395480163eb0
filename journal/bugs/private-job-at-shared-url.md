# Another user's job blocked a shared `commit.url`

Found by an independent model-run test of 0.5.0.

**Symptom.** In a directory with mode 1777, every new `train` job exited with status 2, since it could not read the head of another user's job.

**Cause.** The choice of a job ID reads the heads of all jobs, and commit files give other users no access.

**Fix.** In a sticky directory, it omits the jobs that have unreadable files of another user, and `location.json` is readable by all. Other directories
keep the refusal: there the files may be this job's under an earlier user ID, and it would silently start at step 0.

**Cost.** One `access` call for each file, in sticky directories only.

**Test.** `test_private_job_of_another_user_blocks_no_job_in_a_sticky_directory`.
