# A new table made the loss of a model with a penalty count as changed

**Found by** an independent model-run review of the quality gate and the publication. No release had this.

**Symptom.** The objective fell from 0.698 to 0.662, but the model was withheld for the log loss of a masked task on all samples.

**Cause.** The fix for [a lowered penalty](bug-gate-counts-removed-penalty-as-gain.md) applied whenever step 0 was not the export.

**Fix.** It applies only if the factory, its `kwargs`, its code or its constants differ. If the features have changed, integers
and the probes' logits are not compared, because they follow from the width of the input.

**Test.** `test_new_table_alone_does_not_change_a_penalty` in `tests/export/test_gate_inputs.py`.

**Notes.** An integer coefficient from a file or the environment that changes in the same night as the features goes unnoticed.
A list of sizes among the attributes still counts as a change, which only makes the gate stricter.
