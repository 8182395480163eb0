# `import-torchrec` rounded a time origin

**Found by** an independent model-run review of recent changes.

**Symptom.** A float64 buffer of 1,700,000,060 beside a second dense feature was imported with status 0, and scores
changed by 5.6e-4.

**Cause.** To accept [harmless rounding](bug-import-rounds-wide-buffers.md), the import compared logits on probes. One
probe gave every dense feature the buffer's value. Its logits were so large that the relative tolerance hid the change.

**Fix.** The probes are removed: no fixed samples show that the scores of all inputs stay. A buffer that would change by
more than 1e-6 is [stored exactly](bug-import-rounds-wide-buffers.md).

**Test.** `test_time_origin_beside_another_dense_feature_is_not_rounded` in `tests/export/test_torchrec.py`.
