# Changed constants made step 0 a worse baseline

**Found by** an independent model-run test of models and scoring.

**Symptom.** A statistics file that the factory reads changed, and a log loss of 0.631 replaced one
of 0.553.

**Cause.** Step 0 stood for the export if the sources were equal.

**Fix.** The recorded constants must have the same paths and, within rounding, the same values.
Otherwise the export is scored, with its stored constants.

**Test.** `test_baseline_has_the_constants_of_the_export` and
`test_unchanged_night_needs_no_scoring_process` in `tests/export/test_gate_comparability.py`.

**Notes.** The model identity shares its list of settings with the gate, but its hash is too strict
here: a new learning rate, seed or CPU would cause scoring, which a large export on S3 does not
allow. An export of an earlier release records fewer constants, so the first night after an upgrade
may score it.
