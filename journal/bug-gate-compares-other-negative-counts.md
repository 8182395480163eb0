# In-batch losses with different numbers of negatives were compared

**Found by** an independent model-run test of models and scoring.

**Symptom.** Raising `micro_batch_size` from 64 to 256 withheld an equal model. Lowering it to 16
published a recall of 0.406 over 0.716.

**Cause.** The export was scored in its own micro-batches.

**Fix.** With `model.loss`, it is scored in the job's batches and micro-batches. A constant label is
not judged beside that objective.

**Test.** `test_in_batch_losses_have_the_same_number_of_negatives` in
`tests/export/test_gate_comparability.py`.

**Notes.** An export whose outputs depend on the other samples is then measured at the job's size
too, not at the one with which it serves.
