# A member of a `(str, Enum)` class selected another row

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** Beside a plain string, `Device.IOS` had the row of "Device.IOS". 0.4.0 was right.

**Cause.** The unreleased conversion of mixed types counted a subclass as another type, and formatted it with
`str`.

**Fix.** A subclass counts as its base type, and the text of a string is its value.

**Test.** The Enum case of `test_row_does_not_depend_on_the_other_values` in
`tests/export/test_request_values.py`.
