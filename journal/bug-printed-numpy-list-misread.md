# Printed NumPy lists with `nan` or booleans were hashed as text

**Found by** an independent model-run test of the clients.

**Symptom.** With `hash`, `[ 1. nan  3.]` was one ID unless `list_separator` was a space, although `[1.
3.]` is refused. `[np.True_, np.False_]` selected other rows than 1 and 0.

**Cause.** The patterns for lists that are separated by whitespace knew only digits, and that for
NumPy's scalars required parentheses.

**Fix.** `NUMPY_ELEMENTS` also matches missing values, booleans, exponents and quoted strings, so such
an array is refused with its remedy. `np.True_` and `np.False_` are booleans.

**Test.** The two tests `test_printed_numpy_*` in `tests/export/test_request_values.py`.

**Notes.** Earlier models keep their rules, as for [negative
zero](bug-negative-zero-selects-other-row.md).
