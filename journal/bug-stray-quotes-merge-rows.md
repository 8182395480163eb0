# Stray quotes merged or split rows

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
