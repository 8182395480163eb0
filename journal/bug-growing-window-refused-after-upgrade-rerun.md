# A growing window was refused after a rerun of a night of 0.4.0

- **Found by** an independent model-run test of the clients.
- **Showed as** status 2 on the next night.
- **Cause.** The new export had file hashes, but copied the default of `is_sliding_window` from the old commit.
- **Fix.** A resume of such a commit looks up its warm start in that location's history, for at most 3 s, and compares the
  files as a new job does. Without that export, `is_sliding_window` is null, and the next job is accepted as it is after an
  export of 0.4.0.
- **Cost.** In that last case a retry with a late file is accepted too, as 0.4.0 documented. Nothing stored separates the two:
  a job on days 1 to 3 after one on days 1 and 2 is a retry if the night before had day 0, and a window's next night if it
  had days 0 and 1. Release 0.4.0 stored one hash of that night's files, which cannot be recomputed without day 0.
- **Test.** `tests/compatibility/test_released_windows.py`, on state directories that 0.4.0 wrote. It replaces a test that
  imitated the resume. The accepted retry is an expected failure there.
