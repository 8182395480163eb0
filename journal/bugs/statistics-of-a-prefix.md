# The gate compared a trained prefix with a whole input

Found by an independent model-run test of 0.5.0.

**Symptom.** A deadline stopped a night within a partition whose click rate was 28% below the mean. Every later, complete night was
withheld. With a column that this partition lacked, the stopped night itself was withheld.

**Cause.** The statistics count trained rows, and the gate used them as those of the input.

| Option | Verdict |
|---|---|
| Do not judge a shortened run | Publishes a corrupt night whenever the cluster is slow |
| Pass on the earlier baseline | A job that uses its deadline as a time budget would never get a new one. It remains the fallback |
| Read the remaining rows | Takes longer than the reserve |
| Count 64 evenly spaced ranges of the whole input (chosen) | At most 524,288 rows, and fewer with over 64 columns |

Rates and null shares come from those ranges. The sketches of IDs also keep the trained rows. An outage of the input abandons the estimate
after 10 s without a read, because a deadline's model must still be published.

The first version moved each range to the beginning of its row group, to decode fewer rows, and its stride aliased with 64 files. A second
model-run test showed that it published a column that was 85% null, and withheld an intact day in time order. The offsets now cover each
extent evenly, and each extent is decoded once. If that would exceed 2^28 cells, 32 or 16 extents supply the ranges.

Two related faults are fixed too. The return from a published fall of 25% is a rise of 33%, which withheld every later night: the
rates of the last seven ancestors are now all acceptable. And a night without a positive weight no longer erases the labels' baseline.

**Cost.** Only a shortened run pays: 1.5 to 1.8 s of CPU time with 3 columns and 2.8 to 3.3 s with 614, on up to four threads
(four runs each on a busy machine). Those figures are of the first version: large row groups now add their decoding, for up to 2^28 cells
or 16 row groups, whichever is more. With 40 int8 columns and row groups of 2^20 rows, one file took 0.4 s and 64 took 3.9 s (one run). A deadline's reserve must cover it.

**Tests.** `tests/export/test_whole_inputs.py`.

## The ranges missed or overcounted a small partition

**Found by** an independent model-run test of this fix.

**Symptom.** Only a partition with 0.4% of the rows had a feature. If the ranges missed it, the stopped night was withheld. If one hit it,
the export stored 1%, and every later night was withheld.

**Cause.** The gate took the rows of the ranges for independent samples. For a partition, there are only 64 observations.

**Fix.** A fall in an estimate must also exceed 3.5 standard errors of 64 observations. As a baseline, an estimate raises the earlier share only
as far as that error allows, so the next complete night still finds the loss of a rare feature.

The variance between the ranges would be exact for a feature that is evenly rare, but is 0 if all ranges miss the partition.

**Cost.** A shortened night no longer finds the loss of a feature that under 16% of the samples have.

**Labels.** The same test then showed it for a label that is positive in only one partition. The error of 64 observations would hide the loss
of all clicks, so a changed rate is instead verified on all rows, if they have at most 2^28 cells. Only a night that would be withheld pays for that read.
Reading only the labels would cover larger inputs. That attempt failed, because the decoder requires a sparse feature.

**Open.** A larger input is still judged by its ranges. Later nights also accept the rates of the nights before it.

**Tests.** `test_feature_of_a_small_partition_withholds_no_intact_night` and the two after it. One case is an expected failure.

## A baseline of 0.5.0 was itself a prefix

**Found by** an independent model-run test of the upgrade.

**Symptom.** A job that ends early each night had all its nights withheld after the upgrade, if its input was ordered.

**Cause.** An export with only a prefix passes on its own baseline. In 0.5.0 that was the prefix of the night before, which the gate
now compared with an estimate of a whole input. A resumed run of 0.5.0 had the same baseline.

**Fix.** A baseline of 0.5.0 that counts under 99% of its input's rows is dropped. The rest may be invalid rows, and shifts no share by over 1%.

**Cost.** The first night after such an upgrade has no check of its labels and features.

**Test.** `tests/compatibility/test_released_prefix_statistics.py`.

## Three faults of these fixes

An independent model-run test found them. Only unreleased code had them.

| Symptom | Fix |
|---|---|
| Between two shortened nights, the loss of a feature with a share of 30% passed | The error was subtracted twice. The significance is now judged against the estimate itself |
| A shortened first night stored a rate of 0 for a label in one partition, which withheld all later nights | A label without a baseline is counted on all rows too, within the same 2^28 cells. That costs such a run a second read |
| The rerun of a night that 0.5.0 had withheld lost its baseline, and was published | A finished run keeps it. One that is resumed before its end remains unchecked |

The tests are `test_loss_of_a_feature_is_found_between_two_shortened_nights`, the one after it, and `test_only_a_finished_run_keeps_the_baseline_that_judged_it`.

**Not examined.** With large row groups, the 64 ranges can be from only 16 of them, so their error can be twice the assumed one.
