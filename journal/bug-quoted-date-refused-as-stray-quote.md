# A date in a quoted value of two lines was refused

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** Valid CSV with `2024-03-01` between a comma and a line break was reported as stray quotes. 0.4.0
read it.

**Cause.** The unreleased rule for signed labels accepted digits, signs, periods and `e` in any order.

**Fix.** The field must have the syntax of a number.

**Test.** `test_quoted_lines_with_digits_but_no_number_are_one_value` in `tests/data/test_quotes.py`.
