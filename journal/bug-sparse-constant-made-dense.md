# A sparse constant was made dense

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The check allocated 4 TB for a graph of 10^6 nodes. Conjugated and quantized tensors crashed it
too.

**Cause.** Every tensor went through `to_dense().numpy()`.

**Fix.** `read_arrays` reads a sparse or broadcast array of more than 2^22 elements in its stored form, and
skips a tensor without plain values. Smaller ones keep the record of 0.4.0.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

**Cost.** In an export of 0.4.0, such a large attribute is checked only through the outputs on fixed samples.
