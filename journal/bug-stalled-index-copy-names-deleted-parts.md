# A stalled copy on S3 made the index name deleted files

**Found by** an independent model-run test of the exports.

**Symptom.** The copy of a replaced coordinator took effect after its successor had deleted its parts.

**Cause.** The protocol assumed that deleting the source makes the copy fail.

**Fix.** The [compare-and-swap](publication.md#compare-and-swap). The parts of an attempt whose request got no
reply also stay for two more changes, in case a store applies it long after checking its condition.

**Test.** `test_interleaved_commands_on_s3` in `tests/export/test_interleaving.py`.
