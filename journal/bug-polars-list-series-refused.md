# A Polars list series in a dictionary was refused

**Found by** an independent model-run test of the clients.

**Symptom.** `predict({"item": frame["item"]})` was refused for a list column, and `predict(frame)` was
not.

**Cause.** `pa.array` iterates over a series, whose lists are series too.

**Fix.** `convert_values` then reads the series' Arrow stream.

**Test.** `test_polars_list_series_in_a_dictionary_is_decoded` in `tests/export/test_request_values.py`.
