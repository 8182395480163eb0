# One Parquet string that is not UTF-8 ended the job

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
