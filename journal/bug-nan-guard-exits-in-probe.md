# A probe triggered a guard that calls `sys.exit`

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The job ended before training.

**Cause.** The probes tolerated exceptions, but not `SystemExit`.

**Fix.** The probes of the loss, of constants, of other weights and of replaced numbers treat it as rejected arguments.

**Test.** `test_loss_that_exits_on_extreme_outputs_trains` in `tests/export/test_caller_modules.py`, and
`test_model_that_exits_on_extreme_inputs_trains_and_scores` in `tests/models/test_constant_identity.py`.
