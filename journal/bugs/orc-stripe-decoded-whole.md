# An ORC stripe was decoded whole

**Found by** an independent model-run test of 0.5.0.

**Symptom.** A small stripe of long, repetitive lists took 125 MiB or any multiple of it, outside the memory budget.

**Cause.** Arrow's `read_stripe` was the only way to read a part of a file.

**Fix.** `ORCFile.iter_batches` decodes batches of about 64 MiB, by the mean size of a row in the footer's statistics. The scanner of
`pyarrow.dataset` streams too, but selects neither a stripe nor a field.

**Cost.** It needs PyArrow 27.

**Test.** `test_well_compressed_orc_stripe_is_decoded_in_parts` in `tests/data/test_decoded_batch_sizes.py`.

## Consecutive long lists

**Found by** the project, as a known issue.

**Symptom.** 4,000 consecutive rows of 400,000 had 20,000 IDs instead of 5. They were decoded in one batch. Under a limit of 1,300 MiB and a plan of 734, 0.5.0 was killed.

**Fix.** [The lengths are read first](../design/memory-budget.md#orc-batches). That job peaks at 836 MiB, with the digest that 0.5.0 gives in 2,336 MiB.

**Cost.** With 1 GiB free, Arrow's CPU time for 600 columns of short lists rose from 2.5, 2.2 and 2.8 s to 3.4, 3.2 and 3.8. With the scan's small batches, which lists larger than the free
memory select, it rose about 2.4 times. For 4 columns of long lists, the difference was within the noise. Files whose lists take less than a 64th of the free memory are not scanned.

Corrupt lengths can crash Arrow in the scan. Of 750 stripe footers with one changed byte, 3 crashed it where a plain read reports an error, and 3 crashed both.

**Tests.** `test_consecutive_long_orc_lists_are_read_in_small_batches` and `test_uneven_orc_lists_of_any_type_are_read_in_small_batches`.
