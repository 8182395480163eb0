# The gate did not say that it had not scored the export

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model that passed the weaker comparison was published without a message.

**Cause.** The reason was printed only in a refusal.

**Fix.** The run's last message has it too.

**Test.** `test_run_says_that_the_export_was_not_scored` in `tests/export/test_gate_inputs.py`.

**Notes.** The documented comparison with step 0 and the stored metrics is unchanged. Withholding instead
would block every night that follows the removal of a column from the data.
