# A retry with a much smaller or larger input trained twice

**Found by** a model-run review of the records of 0.5.0.

**Symptom.** A first run covered a month or more. After a compaction, an unnamed night on its last day trained those rows again, and was published.

**Cause.** Only one in `n / m` of the 512 registers of a sketch of `n` samples can be among `m` of them, and the test needs 19.

**Fix.** An input of over 16,384 rows also records a subset of up to that many samples, in which the registers of a smaller one are looked up.
[The design](../design/publication.md#rewritten-files) has the costs.

**Open.** The limit is now a ratio of about 500, or more than a year to a day. No record of a fixed size has none.

**Tests.** `test_repeated_part_of_a_200_times_larger_input_is_found` and the three after it in `tests/export/test_repeated_samples.py`.
