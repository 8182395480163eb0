# The quality gate

The gate of 0.3.0 compared each label's log loss with that of step 0, with a fixed limit of 2%. It
published a model with an AUC of 0.19, passed anything after a feature was added, and withheld 2 of 6
good nights of a masked task.

## The baseline

| Option | Outcome |
|---|---|
| Step 0 | Exact and free if the job changes nothing that affects scores. Chosen for that case |
| A generation that runs the export's job | Needs other workers, tables and a plan. Not built |
| Scoring the mapped export in a child process | Chosen otherwise. Each host takes a range of the samples. A child, because the old and the new code have the same module names |
| The metrics in the export | From other data. The fallback if the export's code or columns are gone |

The settings that cannot change scores are listed, and not those that can, so a new setting causes
scoring. A grown table counts as unchanged: vocabularies grow every night, and step 0 is evaluated with the
export's row counts. [Assuming that new rows are small](../bugs/baseline-differs-from-export.md#gate-baseline-with-grown-table) was wrong.

The fallback alone would publish inverted labels, on which the new model has the old metrics. So step 0
must also show that the data is intact. A job that changes its code in place and initializes its dense
tensors has no such evidence, and is withheld.

Not built: scoring an export on S3 of more than 32 GiB. The hosts have its tables after the warm start,
so the next step is to run the export's dense model and decoder against them.

## What is compared

| Option | Outcome |
|---|---|
| Each label's log loss (0.3.0) | Withheld 122 of 300 good nights of a masked task |
| The mean of `model.loss` (0.4.0) | Withheld none of them. But a loss with a sign error approves its own model, and [a lower penalty hides worse predictions](../bugs/loss-as-quality-metric.md#lower-penalty-hides-worse-predictions) |
| The same, with probes for a changed loss, penalties and offsets (0.4.1) | Missed penalties that it could not separate, and withheld a good session ranker. With a logit offset in the loss, it published a model with a calibration of 0.12 and a 35% higher log loss |
| Declared `export.gate_metrics` on the served outputs (chosen) | Has none of these cases, and needs no probe. A job with `model.loss` needs one more line |

The wrong guess was that the trained loss is the user's definition of quality. It describes the training data, which may be
sampled, and the optimization, which needs penalties.

A mask could have replaced its label's metrics. It adds an entry `purchase|click` instead, so that an existing key keeps its
meaning, and a job can gate both. A function is one more column of the logits, and a forward hook captures the outputs
that are not labels. The model check calls it, since a cold start would otherwise fail after training.

The processes that score an export exchange no records, so one of them scores all samples if `grouped_auc` is gated.
That happens only on a night that changes the model's definition. Distributing it was not built.

With the default loss, the sum hides a rare label. Each label is therefore judged too, but only if its
AUC fell: the calibration of a rare label varies from step to step.

## Sampling error

Storing each sample's baseline loss would not fit a manifest. The evaluation stores exact sums over 61
partitions instead, and the spread of their differences is the paired standard error.

Nights withheld in a simulation (`tests/support/simulated_nights.py`):

| Holdout | True change | Nights | Fixed 2% | Unpaired error | Paired error, all checks |
|---|---|---|---|---|---|
| 400 samples | None | 1,000 | 202 | 0 | 0 |
| 3,000, mean logit -5 | None | 1,000 | 134 | 0 | 0 |
| 2,000, log-normal weights | None | 1,000 | 248 | 0 | 1 |
| 4,000 in sessions of 100 | None | 1,000 | 36 | 0 | 0 |
| 5,000 | 10% worse | 200 | 200 | 173 | 200 |
| 20,000, mean logit -4 | 9% worse | 200 | 200 | 0 | 200 |

Good nights withheld in real training with `reference`. The first four rows use `tests/support/nights.py`,
with 3,000 evaluation samples. MovieLens-100K was cut into 10 nights, each with its last 20% held out, for
one label, two labels and a masked task. The fixed limit was applied to the same runs' metrics. The last column is
of 0.4.0, which judged `model.loss`.

| Job | Nights | Fixed 2% | Paired error |
|---|---|---|---|
| One label | 300 | 0 | 0 |
| A masked task | 300 | 122 | 0 |
| Two labels, one rare | 300 | 42 | 1 |
| Regression | 300 | 1 | 0 |
| MovieLens in file order | 27 | 0 | 0 |
| MovieLens in time order | 27 | 8 | 0 |

The one withheld night was 4.8% worse than its warm start.

A wrong guess: the first version assigned single samples to partitions in turn. It passed every
simulation, and withheld a night of MovieLens in time order, whose holdout is a few users' sessions.
Contiguous partitions would make the error huge for a file that is sorted by label. The evaluation now
also assigns runs of 64 samples in turn, and the gate takes the larger error. Longer correlations, such as
a day's events, are not covered.

A gated AUC has a paired error too: DeLong's terms, summed by partition from a histogram of 1,024 bins. By arithmetic,
the unpaired formula would accept a fall of 0.022 on 100,000 samples with 3% of clicks. The groups of a grouped AUC are
assigned to partitions by their keys.

The allowance is capped at 20% of the loss, because one extreme loss raises the standard error as much as
the mean, and would never be significant.

## Corrupt input

Comparing raw log losses between days fails in both directions: a log without positives has a lower one.
The check uses the AUC, and the loss relative to a constant. The AUC alone misses lost positives, and the
loss alone is weak for rare labels. The class rate that the errors need is recovered from the export's log
loss and normalized entropy, so exports of 0.3.0 work too.

The limit of half of the lift is a judgment. On MovieLens in time order, the largest fall from one night to
the next was from 0.73 to 0.62, just under half. Metrics on training files are ignored as a record, since any
new data would look corrupt. Corruption of a small part of a log is not detected.

## Details of the implementation in 0.5.0

### The quality gate

The gate is active for a warm start, unless `max_log_loss_increase` is `"off"`. Without evaluation data it checks only
the training input. The run and `validate --output` say if either applies. It withholds a model in three cases:

### Gate metrics

The sampling error is 2.9 standard errors of the difference between both models on the same samples,
slightly more with several metrics, and at most 20% of a loss. It allows for correlation between
neighboring samples, as in a session. A larger holdout therefore makes the gate stricter.

### The baseline

The baseline is the export in `warm_start.path` as it serves, and `warm_start_metrics` has its metrics.
If the job changes no feature, label, transform, text setting (see below), model code or constant of the model, that is step 0, whose
evaluation reads the new rows of a grown table as null. Otherwise the hosts also score the export itself,
with its own settings, in one additional process each. If `grouped_auc` is gated, one host scores all samples. The job's first plan leaves 256 MiB of each host
to it, which `shardembed plan` does not show. A process that is killed or fails is started again,
and the job does not train without its result.

The text settings are `list_separator`, `quoting`, `backslash_escapes`, and a `column_names` that keeps its length and the
indexes of the labels and the sample weight. The export is scored with each combination of their old and new values,
without the rows that the job skips. The one with the lowest loss counts, where two are compared on the rows that are valid in both.
A combination may have `data.max_invalid_rows` invalid rows, plus 1% of the evaluation rows. If it has over 1% fewer valid
rows than another, its loss must be lower by 3 standard errors, and with half as many it does not count.

Scoring the export needs:

- at a URL, at most 32 GiB of weights, which one host downloads to `TMPDIR`, and twice their size of free space there.
  It first deletes the downloads that killed agents have left there.

### Three nights on MovieLens

`three_nights.py` trains on 40%, 20% and 20% of
MovieLens-100K, and evaluates each night on the remaining 20%.

```sh
python examples/movielens/three_nights.py examples/movielens/ratings.parquet nights
```

| Night | Change | AUC at step 0 | Final AUC | Final log loss | Result |
|---|---|---|---|---|---|
| 1 | | | 0.7153 | 0.616 | Published |
| 2 | Adds a table | 0.7153 | 0.7435 | 0.593 | Published |
| 3 | Inverted labels | 0.7435 | 0.2521 | 1.027 | Not published |
