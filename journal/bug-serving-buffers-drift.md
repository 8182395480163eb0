# A server's scores drifted with its traffic

**Found by** an independent model-run test of models and scoring.

**Symptom.** A model counted its calls in a buffer, in evaluation mode too. Each request changed the
served model.

**Cause.** The traced program kept the mutation, while `predict` resets the buffers for each
micro-batch.

**Fix.** One call before the tracing finds the buffers that change. The program works on copies of
those, so it has no state, also among threads.

**Test.** `test_buffer_that_changes_in_evaluation_is_reset_for_each_request` in
`tests/export/test_serving_purity.py`.

**Notes.** Copying all buffers would be simpler, but would copy a large constant one for each request.
Only the update in place had drifted; the test also pins an assignment.
