# Bytes beside other types were read as text

**Found by** an independent model-run test of the clients.

**Symptom.** In `predict`, `b"US  "` had another score beside `""` than beside `b""`.

**Cause.** Values of several types were converted to text, which is trimmed and has null markers. Bytes
are verbatim.

**Fix.** `select_string_type` chooses text or binary so that each value keeps its key. If neither type
does, as for `[b"US  ", "None"]`, the request is refused with the remedy.

**Test.** `test_bytes_keep_their_row_beside_other_types` and the next test in
`tests/export/test_request_values.py`.
