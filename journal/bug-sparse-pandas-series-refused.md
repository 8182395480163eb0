# `predict` refused a sparse pandas column

**Found by** an independent model-run test of the fixes.

**Symptom.** A frame with a `SparseDtype` column was refused: "Did not pass numpy.dtype object".

**Cause.** A regression of the fix for Polars list series. A pandas series also has
`__arrow_c_stream__`, which fails for a sparse one, so the conversion by cells was not reached.

**Fix.** `convert_values` converts the cells if the Arrow stream raises a conversion error.

**Test.** `test_sparse_series_is_decoded` in `tests/export/test_request_values.py`.
