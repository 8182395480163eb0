# Text had several interpretations

**Common cause.** One value had several notations, or two readers disagreed on whether text was valid. Its row then
depended on the file format or the reader.

**Current rule.** Known notations of a value have one key, ambiguous ones are invalid rows, and stored models keep their
notations. Stray quotes are still found by a heuristic. See [id-decoding.md](../design/id-decoding.md) and
[invalid-rows.md](../design/invalid-rows.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="decimal-zero-selects-other-row"></a>

## The text `0E-10` selected another row than the decimal zero

**Found by** an independent model-run test of the clients.

**Symptom.** With a hashed `decimal(38, 10)` column, 1,044 of 10,000 scores differed between Parquet and
CSV, and training gave two digests.

**Cause.** A decimal zero with a scale above 6 is printed with a negative exponent. Only columns of a
decimal type had a rule for that, so the text was hashed.

**Fix.** `normalize_zeros` reads `0E-7` to `0E-99` as 0, and the kernel leaves such strings to it.

**Test.** `test_decimal_zero_with_an_exponent_is_zero` in `tests/export/test_request_values.py`.

**Notes.** Earlier models keep their rules, as for [negative
zero](#negative-zero-selects-other-row). `0E-1` stays text, since no decimal is printed so.

<a id="invalid-row-in-group-column"></a>

## An invalid row in the group column could not be skipped

**Found by** an independent model-run test of the input.

**Symptom.** `validate --full` passed, and `train` exited with 2 after its last step.

**Cause.** The groups are read apart from the samples, and that reader skipped nothing.

**Fix.** The loader of evaluation rows also decodes the group, so the row is skipped, counted and found
by `validate --full`, whether or not the column is a feature. The reader of groups gives such a row no
group.

**Test.** `tests/data/test_invalid_groups.py`.

**Notes.** Evaluation with a group column that is not an integer decodes it twice, and does not use the
page decoder.

<a id="invalid-utf8-in-parquet-string"></a>

## One Parquet string that is not UTF-8 ended the job

**Found by** an independent model-run test of the input.

**Symptom.** A string that was cut inside a character gave status 1 without a file or row, even with
`max_invalid_rows`.

**Cause.** Nothing validates Parquet strings, and Arrow's functions for trimming and slicing by
character raise for some of them. The error message of an invalid value failed on them too.

**Fix.** `trim_text` trims such strings, and brackets are removed by byte. A hashed table hashes the
bytes. Where a number is expected, the row is invalid and is named.

**Test.** The two tests of strings that are not UTF-8 in `tests/data/test_mixed_layouts.py`.

**Notes.** Validating in `convert_text` was rejected: the kernel that reads strings in place hashes one
with an invalid byte in its middle, so the row would be valid or not depending on its batch, and jobs
that trained on such values would be refused. With `list_separator`, a binary column is text, so one of
digests is still refused. Deciding by value would split the digests that happen to be UTF-8.

<a id="negative-zero-selects-other-row"></a>

## The text `-0.0` selected another row than the float

**Found by** an independent model-run test of the clients.

**Symptom.** With a hashed table on rounded floats, 783 of 4,096 scores differed between Parquet and
CSV.

**Cause.** `-0` counted as a leading zero, so the text was hashed.

**Fix.** `convert_ids` reads `-0` and `-0.0` as 0, and the kernel leaves such strings to it.

**Test.** `test_negative_zero_is_zero` in `tests/export/test_request_values.py`.

**Notes.** A model that was trained on such text has a row for it, and commits and exports promise to
keep their rules. So the stored job and the serving index have the new field `id_notations`, which is
`unrecorded` for earlier releases. An old model that was trained on floats therefore still misreads the
text. The test of the hash's specification listed `-0` as text, and now has `-00` there: Arrow's CSV
writer prints the float as `-0`.

<a id="printed-list-of-objects-misread"></a>

## Printed lists of UUIDs and dates were hashed as source text

**Found by** an independent model-run test of the clients.

**Symptom.** `[UUID('...')]` and `[datetime.date(2024, 3, 1)]` in a CSV file scored 0.49 instead of 0 or
1. One date became three IDs.

**Cause.** Only NumPy's scalars were unwrapped, and nothing refused other constructors.

**Fix.** UUIDs, decimals and dates are replaced by their text before the list is split. Other
constructors with a quoted argument, and other types of `datetime`, are refused.

**Test.** The three tests of printed objects in `tests/export/test_request_values.py`.

**Notes.** `[Heat(1995)]` stays an ID. Earlier models keep their rules, as for [negative
zero](#negative-zero-selects-other-row).

<a id="printed-numpy-list-misread"></a>

## Printed NumPy lists with `nan` or booleans were hashed as text

**Found by** an independent model-run test of the clients.

**Symptom.** With `hash`, `[ 1. nan  3.]` was one ID unless `list_separator` was a space, although `[1.
3.]` is refused. `[np.True_, np.False_]` selected other rows than 1 and 0.

**Cause.** The patterns for lists that are separated by whitespace knew only digits, and that for
NumPy's scalars required parentheses.

**Fix.** `NUMPY_ELEMENTS` also matches missing values, booleans, exponents and quoted strings, so such
an array is refused with its remedy. `np.True_` and `np.False_` are booleans.

**Test.** The two tests `test_printed_numpy_*` in `tests/export/test_request_values.py`.

**Notes.** Earlier models keep their rules, as for [negative
zero](#negative-zero-selects-other-row).

<a id="quoted-date-refused-as-stray-quote"></a>

## A date in a quoted value of two lines was refused

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** Valid CSV with `2024-03-01` between a comma and a line break was reported as stray quotes. 0.4.0
read it.

**Cause.** The unreleased rule for signed labels accepted digits, signs, periods and `e` in any order.

**Fix.** The field must have the syntax of a number.

**Test.** `test_quoted_lines_with_digits_but_no_number_are_one_value` in `tests/data/test_quotes.py`.

<a id="stray-quotes-merge-rows"></a>

## Stray quotes merged or split rows

**Found by** an independent model-run test of the exports.

**Symptom.** Two stray quotes two rows apart merged three rows with boolean labels. `\"` before the last
line break of a block added a row.

**Cause.** A few lines in a quoted value counted as rows only with a field of digits. The scan forgot
the backslash at the end of a block.

**Fix.** Any number or boolean counts. The text between two stray quotes of one column always contains a
label, and a label has one of these forms. The scan passes its state to the next block. The parser also
no longer drops U+FEFF from the first value of a block.

**Test.** The last two tests of `tests/data/test_quotes.py`.

**Notes.** Input of `predict` that has neither a label nor any number can still lose up to three rows
this way. Such a value is valid CSV, and refusing it would refuse ordinary prose.
