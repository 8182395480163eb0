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

**Tests.** `test_consecutive_long_orc_lists_are_read_in_small_batches` and `test_uneven_orc_lists_of_any_type_are_read_in_small_batches`.

**Still open:** consecutive long strings, and lists with LZO compression. The view would need new columns for the lengths of strings, and a dictionary has none per row.
LZO would need a decompressor of our own, and PyArrow writes no such file to test it. Neither was tried. The expected failure covers the strings.

## One very long list

**Found by** an independent model-run test of that fix. It was not in a release.

**Symptom.** A file had 300 float columns and one list of 12 million IDs. Under 1.4 GiB the agent was killed, where 0.5.0 peaked at 0.97 GiB.

**Cause.** That row alone exceeded the limit, so the batch size fell to 1. Up to 8,192 such batches awaited their concatenation, and each array took about 700 bytes for a value of 4.

**Fix.** The longest row may share its batch with half the limit. Since consecutive long rows still need tiny batches, every 16 of equal length are concatenated at once, and each reports progress.
That job peaks at 0.98 GiB, and at 0.82 with two consecutive lists of 6 million IDs.

**Cost.** A row is copied up to three more times, only in a stripe whose batch size was reduced 16 times or more.

**Test.** `test_very_long_orc_lists_do_not_make_the_reader_hold_a_batch_per_row`.

## The scan crashed on corrupt footers

**Found by** the project, by changing single bytes of stripe footers. It was not in a release.

**Cause.** A wrong stream length shifts all later streams, so other bytes are decoded as the lengths of lists. The ORC library does not check the result of its allocation
(`DataBuffer::resize`). A plain read usually fails earlier, on a stream of values or on the end of the stripe, and the scan's view has neither.

**Fix.** A stripe is scanned only if its streams are distinct and fill it exactly. Otherwise Arrow reads it as before.

| Changed footers | Only the scan crashed | Both crashed |
|---|---|---|
| Before, of about 1,200 | 29 | 8 |
| After, of 3,000 | 0 | 18 |

**Test.** `tests/data/test_corrupt_orc_stripes.py`.

**Still open:** the crash of the plain read, also with a valid footer and corrupt lengths. `plan` ends with SIGSEGV, and `train` with "Signals ended the agent of host-0 5 times".
Preventing it needs a decoder of the lengths, or a process per read. Refusing the footers that the scan skips would prevent a part, at one more request per stripe,
but could not be tested against other writers' files. With its smaller batches, the scan may also reach corrupt lengths before the end of their stream, at which a plain read would fail.
