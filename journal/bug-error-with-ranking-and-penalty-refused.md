# An error plus a ranking loss was refused with a penalty or a transformed label

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Status 2 for a job that 0.4.0 served rightly.

**Cause.** The test for an error required a gradient of exactly 0 at the label.

**Fix.** That of [the weighted error](bug-weighted-error-with-ranking-served-with-sigmoid.md). The test
remains only where the loss may be a cross-entropy plus a penalty.

**Test.** `tests/models/test_output_types.py`.
