# A lower penalty hid a worse calibration or AUC

**Found by** independent model-run tests of the clients and of nightly sequences.

**Symptom.** A new table lowered a mean penalty. A model that had lost a third of its positives was published, and so was
one with shuffled IDs, a class weight and two labels.

**Cause.** Each model computes its own penalty, and the gate saw only the total of `model.loss`. The labels' metrics cannot
replace it, because those of a masked task vary in valid nights.

**Fix.** An evaluation also sums the loss with the penalties set to 0, which keeps
masks and class weights. The additional outputs are penalties if setting them to 0 changes the loss by the same amount on the
real labels and outputs as on fixed ones. The test needs only the micro-batch, so any cluster gets the same bits.

**Test.** `test_new_table_that_lowers_a_mean_penalty_does_not_hide_a_worse_model` and
`test_class_weight_does_not_hide_a_lower_auc_after_a_new_table` in `tests/export/test_gate_inputs.py`, and
`tests/models/test_loss_probe.py`. Of 74 good nights that added a table to a masked task with a penalty, none was withheld.

**Rejected.** Setting every additional output to 0 would also remove a position bias, a mask or a variance.

**Cost.** With additional outputs, an evaluation calls the loss four more times per micro-batch. `LossSums` has
two more fields, with defaults, and hosts exchange four more sums per partition.

**Open.** Only [the earlier rules](bug-gate-counts-removed-table-as-gain.md) apply to these losses. The first four have
expected failures.

| Loss | Why its penalty stays |
|---|---|
| An additional output is in the main term | The remainder [depends on the model](bug-zeroed-outputs-withhold-better-model.md), as with a learned task weight |
| A label weights the penalty | The term looks like the fit of an additional output to that label |
| Negative without the penalty | In `rate - label * log_rate`, the output `rate` passes the test too, and the remainder is no loss |
| It ignores the labels | An in-batch softmax of two additional outputs passes the test too |
| The penalty at 0 differs between the models | The remainders are different functions |
