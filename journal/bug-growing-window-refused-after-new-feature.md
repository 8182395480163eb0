# A growing window is refused after a new feature (open)

- **Found by** an independent model-run test of the clients.
- **Showed as** status 2 on the next night, which 0.4.0 trains.
- **Cause.** The hash of a large Parquet file covers only the used columns, so the night seems to share no file with its warm start.
- **Not fixed,** for lack of time.
- **Test.** `test_growing_directory_continues_after_a_new_feature`, which is expected to fail.
