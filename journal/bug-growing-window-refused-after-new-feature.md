# A growing window was refused after a new feature

- **Found by** an independent model-run test of the clients.
- **Showed as** status 2 on the next night, which 0.4.0 trains.
- **Cause.** The hash of a large Parquet file covers only the used columns, so the night seemed to share no file with its warm start.
- **Fix.** The provenance also has a hash of each file's size and footer. These hashes decide only between jobs that read
  different columns. Uncompressed files can have equal footers, so one that several files of a job have counts only if the
  warm start's job already repeated files.
- **Rejected.** Hashing the files again with the old columns is exact, but the coordinator would read whole input files
  before the first generation. Hashing all columns would read the unused ones in every job.
- **Cost.** 8 more bytes per training file in each commit and export. If the columns change, and exactly one file of each night
  has the same size and footer but other rows, that night counts as a window, and its retry with a late file is not refused.
- **Test.** `test_growing_directory_continues_after_a_new_feature` and the four tests after it in
  `tests/export/test_night_sequences.py`.
