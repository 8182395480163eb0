# An export to S3 exceeded the planned memory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A job with 1 GiB of tables had a cgroup limit 10 MiB above the least that the planner accepts. It trained, and was
killed in every export to S3. That export needed about 350 MiB more than one to a directory.

**Cause.** Each of an export's 4 writers had up to 4 parts of 10 MiB in flight per file, and each part was copied twice.

**Fix.** A part is filled once and sent without a copy. All uploads of a process send at most 3 parts in the background. A writer
that finds none free waits for its own part, and not for another upload, whose store may be down. A term in the planner was
rejected: it would refuse jobs that ran.

**Result.** Under a limit of 1,945 MiB, the same job peaks at 1,850 MiB. With `commit.url` and the warm start on S3 too, it peaks at
1,894 MiB (one run each).

**Cost.** An export has at most 7 concurrent requests per host instead of 12 or more. Its speed on a remote store was not measured.

**Test.** `tests/data/test_s3_upload_memory.py`.
