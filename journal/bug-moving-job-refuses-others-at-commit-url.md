# A job that moved to a shared `commit.url` blocked all new jobs there

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 2 for an unrelated `train`, with the advice to delete the files of the other job's running commit.
- **Cause.** `check_heads_exist` took any file of a later commit as proof of a lost head. The previous commit of a moving job is
  on its disks or at another URL, and its head is stored last.
- **Fix.** A coordinator that has a head, and finds no file of its job at the URL, first stores the marker `move-JOB` there. It is
  deleted with the obsolete files once the head is stored. Files of a job with a marker prove no commit.
- **Test.** `test_job_that_moves_to_the_url_blocks_no_other_job`, for `train` and for agents.
- **Failed attempt.** The first fix exempted jobs with a lease file. Agents have none, so their move still refused other jobs, and
  [a killed run's lease hid a lost head](bug-stale-lease-hides-lost-head.md). A second independent model-run test found both.
- **Cost.** One more kind of empty file, which earlier releases ignore.
