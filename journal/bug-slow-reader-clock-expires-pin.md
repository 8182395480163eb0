# The pin of a reader with a slow clock expired at once

**Found by** an independent model-run test of recovery.

**Symptom.** With the reader's clock an hour behind, every `verify` and `export` of a running job
failed.

**Cause.** The reader wrote its own expiry time into the pin's name, and the host compared it with
another clock.

**Fix.** A pin expires when the store's modification time of the latest head is 30 minutes after that of
the pin. Both come from one clock.

**Test.** `test_new_pin_of_a_reader_with_a_slow_clock_holds` in `tests/checkpoint/test_retention.py`.
`test_expired_pin_is_ignored` now ages the file instead of naming an old time, and also covers a fast
clock.

**Notes.** Counting from the time at which a host first saw the pin needs no clock either, but jobs
shorter than 30 minutes would never remove a killed reader's pin. The cost is two metadata requests per
pin and commit.
