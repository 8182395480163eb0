# A retry with a much smaller or larger input trained twice

**Found by** a model-run review of the records of 0.5.0.

**Symptom.** A first run covered a month or more. After a compaction, an unnamed night on its last day trained those rows again, and was published.

**Cause.** Only one in `n / m` of the 512 registers of a sketch of `n` samples can be among `m` of them, and the test needs 19.

**Fix.** An input of over 16,384 rows also records a subset of up to that many samples, in which the registers of a smaller one are looked up.
[The design](../design/publication.md#rewritten-files) has the costs.

**Open.** The limit is now a ratio of about 500, or more than a year to a day. No record of a fixed size has none.
Larger subsets were tried on an input of a million distinct samples, with 10 parts of it at each ratio:

| Subset | Bytes in every manifest | Found at a ratio of 500 | 2,000 | 8,000 |
|---|---|---|---|---|
| 2^14 samples (kept) | 131 KB | 10 | 0 | 0 |
| 2^16 | 522 KB | 10 | 9 | 0 |
| 2^18 | 2.1 MB | 10 | 10 | 10 |

The limit grows only in proportion to every manifest and lineage file, and `training.run_name` has none.

**Tests.** `test_repeated_part_of_a_200_times_larger_input_is_found` and the three after it in `tests/export/test_repeated_samples.py`.
