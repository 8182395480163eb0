# `inf` in `model.kwargs` became None

**Found by** an independent model-run test of the models.

**Symptom.** `train` passed None to the factory, and the export of `agent` or `reference` could not be
loaded.

**Cause.** Jobs are sent and exported as JSON.

**Fix.** The loader replaces such floats by a table that any format keeps, and the factory's call
restores them. Dates were strings only after JSON, and now always are.

**Test.** `test_infinite_arguments_reach_the_factory_after_each_round_trip` in
`tests/models/test_model_state.py`.
