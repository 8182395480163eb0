# A removed table's penalty counted as a gain

**Found by** an independent model-run test of the clients.

**Symptom.** A model whose log loss rose from 0.570 to 0.639 was published, because its penalty was a sum over fewer embeddings.
A new table did the same to a penalty that is a mean: 0.506 to 0.561.

**Cause.** `has_same_module` exempted every change of features, so only the mean of `model.loss` was judged.

**Fix.** A removed or changed input makes it a changed loss. A moved or renamed one does not. After any other change of the inputs,
the model is also compared with step 0, which has the new penalty, and a label fails if its loss rose and its AUC fell. The full check would
[withhold good models](bug-gate-withholds-better-model-with-penalty.md) with a masked task.

**Test.** `test_removed_table_changes_a_penalty_of_the_embeddings` and the two tests after it in `tests/export/test_gate_inputs.py`.

**Notes.** These rules missed a worse calibration after initialized dense tensors, and small decreases of the AUC with several
labels. [The loss without penalties](bug-lower-penalty-hides-worse-predictions.md) shows both.

**Cost.** A night that removes a feature from a model with additional outputs is judged like one with a new loss, and may need a
higher limit if a task is masked.
