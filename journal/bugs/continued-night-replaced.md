# The next night replaced the further steps of a continued night

**Found by** an independent model-run test of 0.5.0, from the code.

**Symptom.** A night was published at its deadline, and the next one started from it. The first was then continued and published again. The
next night replaced that model with status 0, so the further steps were lost.

**Cause.** Both exports of the first night have one result key, which was the key that the next night expected to replace.

**Fix.** If a deadline had stopped the warm start, only that model itself may be replaced. The next night exits with 3, like any overlapping one.

**Cost.** That night must be retried.

**Test.** `test_next_night_does_not_replace_the_further_steps_of_its_warm_start` in `tests/export/test_run_keys.py`.
