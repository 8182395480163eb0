# The default of a struct's field read a timestamp, or filled NaN

All were found by an independent model-run test of the fixes to 0.5.0. The tests are in `tests/data/test_cell_values.py`.

## An ORC struct with only timestamps

**Symptom.** With a default for `user.tier`, a struct `user` with only the date 9999-12-31 ended the job with status 2. Release 0.5.0 trained it.

**Cause.** A default fills only structs that are not null. Arrow reads those nulls only with a leaf, and a timestamp only in nanoseconds.

**Fix.** Arrow reads the file with another footer appended, in which that leaf is an integer. A timestamp has the same null stream, and
its seconds have the same encoding. This replaces the preference for other leaves.

**Cost.** Such a file is read through a Python object. `protobuf`, which TensorBoard needs anyway, is now a direct dependency.

## An unused ORC map with timestamps

**Symptom.** The same failure, with 9999-12-31 among the values of an unused map in `user`.

**Cause.** The leaf for the struct's nulls was the map's key. Arrow reads a map whole, but only selected leaves became integers.

**Fix.** Every unused timestamp in the columns that Arrow reads becomes an integer, at the cost above.

## A struct that pandas wrote as numbers

**Symptom.** A file in which `user` was NaN or a null float in every row gave each row the default of `user.tier`.

**Cause.** The default followed only columns of a struct type or the null type.

**Fix.** A floating-point column without a number in the whole file counts as null structs, as it already did without a default. A rule per row or
per batch would also apply to a column `price.tier` beside the number `price`.

**Cost.** In that case, a reader decodes the column up to its first number when it opens a file.
