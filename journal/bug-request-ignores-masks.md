# The masks of arrays in a list were ignored

**Found by** an independent model-run test of the clients.

**Symptom.** `predict` looked up the masked padding IDs in a list of the rows of a masked array.
`read_rows` ignored a mask too.

**Cause.** Arrow reads only the mask of the outermost array, and `np.asarray` drops it.

**Fix.** `replace_masked` makes masked elements null. `read_rows` refuses them like other nulls.

**Test.** `test_masked_elements_are_null` in `tests/export/test_request_values.py`.
