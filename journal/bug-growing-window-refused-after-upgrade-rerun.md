# A growing window is refused after a rerun of a night of 0.4.0 (open)

- **Found by** an independent model-run test of the clients.
- **Showed as** status 2 on the next night.
- **Cause.** The new export has file hashes, but copies the default of `is_sliding_window` from the old commit.
- **Not fixed,** for lack of time.
- **Test.** `test_growing_directory_continues_after_a_rerun_of_an_earlier_release`, which is expected to fail.
