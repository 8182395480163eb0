# A better ranker is withheld after a removed feature (open)

**Found by** an independent model-run test of nightly sequences.

**Symptom.** Status 3 for a BPR model whose AUC rose from 0.7921 to 0.7943. Release 0.4.0 published it.

**Cause.** A [removed input can lower a penalty](bug-gate-counts-removed-table-as-gain.md), so the log loss is judged too.
A pairwise loss leaves the offset of the scores arbitrary, and the initialized input layer moved it.

**Not fixed.** The metrics equal those of a click model that lost its calibration. Telling them apart needs a probe of
whether the loss depends on the offset, which was not tried. The earlier fix stays, because publishing a worse model is worse.

**Test.** `test_pairwise_ranker_is_published_after_a_removed_table_shifts_its_scores`, which is expected to fail.
