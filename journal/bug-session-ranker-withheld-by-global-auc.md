# A better per-session ranker is withheld by its global AUC (open)

**Found by** an independent model-run test of the fixes, with one of four seeds.

**Symptom.** A night removes a noise feature. The per-session AUC rises from 0.727 to 0.748, the global
AUC falls from 0.679 to 0.650, and the job exits with 3. 0.4.0 publishes this model.

**Cause.** The model returns the session ID, so `has_additional_outputs` is true, and with the changed
module the loss counts as changed. The gate then judges the global AUC, which depends on offsets per
session that the loss ignores.

**Tried.** Counting only floating-point outputs in `has_additional_outputs` makes the test pass. It was
not kept: an integer or boolean output can be a count or a mask that rescales the loss. The gate would then
compare incomparable losses, and could publish a worse model. This risk was not tested.

**Test.** `test_session_ranker_is_published_after_its_offsets_per_session_change` in
`tests/export/test_gate_inputs.py` is expected to fail.
