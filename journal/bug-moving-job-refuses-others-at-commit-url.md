# A job that moved to a shared `commit.url` blocked all new jobs there

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 2 for an unrelated `train`, with the advice to delete the files of the other job's running commit.
- **Cause.** `check_heads_exist` took any file of a later commit as proof of a lost head. The previous commit of a moving job is
  on its disks or at another URL, and its head is stored last.
- **Fix.** Segments of a job with a lease file prove nothing. If such a job has a manifest, its head is awaited for 12 s.
- **Test.** `test_job_that_moves_to_the_url_blocks_no_other_job`.
- **Limit.** A job that is killed between its manifest and its head looks like one whose head was lost. New jobs are refused until
  it is resumed.
