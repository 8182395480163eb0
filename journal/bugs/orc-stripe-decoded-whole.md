# An ORC stripe was decoded whole

**Found by** an independent model-run test of 0.5.0.

**Symptom.** A small stripe of long, repetitive lists took 125 MiB or any multiple of it, outside the memory budget.

**Cause.** Arrow's `read_stripe` was the only way to read a part of a file.

**Fix.** `ORCFile.iter_batches` decodes batches of about 64 MiB, by the mean size of a row in the footer's statistics. The scanner of
`pyarrow.dataset` streams too, but selects neither a stripe nor a field.

**Cost.** It needs PyArrow 27. Rows that are much longer than their file's mean still make a larger batch.

**Test.** `test_well_compressed_orc_stripe_is_decoded_in_parts` in `tests/data/test_decoded_batch_sizes.py`.
