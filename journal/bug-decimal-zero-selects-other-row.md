# The text `0E-10` selected another row than the decimal zero

**Found by** an independent model-run test of the clients.

**Symptom.** With a hashed `decimal(38, 10)` column, 1,044 of 10,000 scores differed between Parquet and
CSV, and training gave two digests.

**Cause.** A decimal zero with a scale above 6 is printed with a negative exponent. Only columns of a
decimal type had a rule for that, so the text was hashed.

**Fix.** `normalize_zeros` reads `0E-7` to `0E-99` as 0, and the kernel leaves such strings to it.

**Test.** `test_decimal_zero_with_an_exponent_is_zero` in `tests/export/test_request_values.py`.

**Notes.** Earlier models keep their rules, as for [negative
zero](bug-negative-zero-selects-other-row.md). `0E-1` stays text, since no decimal is printed so.
