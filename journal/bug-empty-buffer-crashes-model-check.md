# An empty buffer crashed the model check

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `register_buffer("tracker", torch.empty(0))` gave status 75 without a cause.

**Cause.** The check for hidden state had its own conversion of tensors, which viewed one with the stride 0 as
bytes.

**Fix.** It uses `read_arrays`, as the search for constants does.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.
