# The coordinator deleted an export one request at a time

**Found by** [a whole night on 16 machines](../design/whole-night.md).

**Symptom.** With an export of 134 GB on S3, all hosts waited 25 s for the deletion of an abandoned attempt before they repeated it. A publication that evicted an export, as
each does once the output has `export.keep_count` of them, ended 18 s after its swap instead of 2 s. At that rate, an export of 2 TB takes 4 to 6 minutes, however many hosts wrote it.

**Cause.** `delete_unused_exports` sent one request per file, and waited for each. The files grow with the model: two per 256 MiB.

**Fix.** `ExportDirectory.delete_files` keeps 32 requests pending on S3. Tombstones are still deleted only after all other files. On the same store, from another machine than its filer,
168 files took 4.3, 4.0 and 6.2 s before, and 0.6, 0.8 and 1.2 s after, in alternating runs. `DeleteObjects` would need fewer requests, but not every compatible store has it.
Directories and Arrow's file systems still delete in order.

**Test.** `test_abandoned_attempt_is_deleted_by_concurrent_requests` in `tests/export/test_s3.py`.

**Cost.** Up to 32 threads and connections during the deletion.
