# A replaced coordinator deleted its successor's parts

**Found by** an independent model-run test of the exports.

**Symptom.** The successor had to export again.

**Cause.** Every unpublished attempt counted as failed.

**Fix.** Only a later generation [supersedes an attempt](publication.md#abandoned-attempts).

**Test.** `test_only_abandoned_attempts_are_deleted` in `tests/export/test_output_changes.py`.
