# The gate scored the warm start with other weights

Found by an independent model-run test of 0.5.0.

**Symptom.** After a job had put another label first and sampled its negatives, the warm start's log loss was reported as 0.707
instead of 0.169, and a model at 0.242 was published.

**Cause.** One decoder combined the job's sampling rate and weight column with the export's label order and transforms.

**Fix.** The export's decoder supplies only features, unless it provably computes the same targets. The sample weights and the common
labels then come from the job's own decoder, which reads the same rows beside it. Merging both jobs' transforms under new names would
read the rows once, but is a second implementation of the targets.

**Cost.** Such a night decodes its evaluation data once more.

**Test.** `test_warm_start_is_scored_with_the_labels_and_weights_of_the_job`, against NumPy.
