# A repeated copy on S3 replaced and deleted a newer model

**Found by** an independent model-run test of the exports.

**Symptom.** After a lost reply, the client copied its index over that of a later job.

**Cause.** The copy had no condition.

**Fix.** The [compare-and-swap](publication.md#compare-and-swap). The repetition is refused, and the writer
finds its change ID in the newer index.

**Test.** `test_interleaved_commands_on_s3` in `tests/export/test_interleaving.py`.
