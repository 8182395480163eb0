# Optimizers per table, FTRL and dense groups

Ranking jobs train a wide table with FTRL beside Adagrad embeddings, start accumulators above zero, and fine-tune
parts of the dense model at their own rates. A job had one sparse optimizer, one dense one, and one schedule.

Commits, digests, exports and resets of dynamic rows all rely on one rule: an untrained row has its seeded weights
and a state of zeros. Each choice below keeps it, so no stored format changed.

## Initial accumulator value

| Option | Result |
|---|---|
| Fill the state with the value, as PyTorch does | Not built. The digest, the restore, resets, warm starts and the reference would each need a seeded state |
| **Add it where the sum is read** | One addition, which is exact for 0, so old jobs keep their bits |

A warm start with another value therefore applies it to trained rows too. An import subtracts it from the source's sums.

The `demo` workload in the reference, with one seed and `lr = 0.02` unless stated:

| Optimizer of all tables | AUC | Zero weights in the rows read |
|---|---|---|
| Row-wise Adagrad | 0.7839 | |
| with the initial value 1e-6 | 0.7868 | |
| with 0.1, the default of TensorFlow | 0.7540 | |
| with 0.1 and `lr = 5` | 0.7212 | |
| Adagrad, and FTRL without penalties | 0.7837 | 0% |
| FTRL, `l1 = 1e-4` | 0.7854 | 19% |
| FTRL, `l1 = 1e-3` | 0.7845 | 77% |

We guessed that a larger rate would make up for 0.1. The one that we tried did not. The default is 0, also for FTRL.

## The state of FTRL

| Option | Result |
|---|---|
| `z` and `n`, as in Algorithm 1 of the paper and in Keras | The weight is recomputed from `z`, so `z = 0` forgets it. With the accumulator 0.1, `lr = 0.05` and a gradient of 0.01, one update turns 0.5 into -0.001. A warm start from another optimizer would lose each row at its first lookup. The weights are also proportional to the current rate, so a schedule would shrink them toward 0 |
| `z * lr`, as TensorFlow's `multiply_linear_by_lr` | Not built. It still forgets loaded weights, and the L1 threshold vanishes with the rate |
| **The residual `r = z + w / rate`, and `n`** | The same update gives 0.498 |

The paper defines the sum of all `sigma` as the reciprocal of the current rate, for any sequence of rates. Substituting `r`
removes the previous rate from the update:

```text
u = w - rate * (g + r)
c = clip(u, -rate * l1, rate * l1)
w = (u - c) / (1 + rate * l2)
r = -c / rate - l2 * w
```

`r = 0` centres the first proximal term on the current weight. From zero weights this is Algorithm 1: after 2,000 steps the
weights are within 1e-6 of a float64 implementation, with the same exact zeros. Without penalties `r` stays 0, and the update
is Adagrad's, which is why FTRL also gets 28-bit gradients. The paper's β is in the position of Adagrad's `eps`, so it has
no key of its own.

## One optimizer per table

Update rules and layouts were already per table. These parts assumed one optimizer per job:

- A pool of relocated rows has one rule, so the optimizer's settings are now part of the relocation class.
- A list of moves had one or two vectors for every row. It now counts them per row.
- The planner took state widths and block sums from the first table.
- A warm start dropped the state of all tables or of none.

Two approximations remain. The gradient's bit count is one per job, the largest that any table needs. The calibration times
only the most common optimizer, so the planner's update time is inexact for the other tables.

## Dense groups

Each tensor begins at a row of the dense table, so a group is a set of rows.

| Option | Result |
|---|---|
| One dense table per group | Not built. It allows another optimizer per group, but plans, replicas, commits and exports have exactly one |
| A rate factor per row | Not built. It cannot express weight decay, which is the most common use |
| **One rule per group, and an int32 per row that selects it** | 4 bytes per 128 parameters. All groups have one optimizer name |

The first matching pattern applies. A group that earlier ones hide is refused like one that matches nothing.

## Cost for the other optimizers

`update_rows` on 512 cached rows, where instructions count most. Old and new code ran in two processes on one core of a
busy machine, and alternated after every 16,384 rows. Each figure is the median ratio of their CPU times over 5 or 7
process starts, for 128 and 16 columns.

| Code | SGD | Row-wise Adagrad | Adagrad | Adam |
|---|---|---|---|---|
| Old against itself | 0.99, 1.00 | 0.99, 1.00 | 1.02, 1.00 | 1.02, 1.00 |
| FTRL inlined in the middle of `update_row` | 1.00, 0.98 | 1.00, 1.06 | 1.01, 1.05 | 1.01, 1.00 |
| The same without the initial value | 1.00, 1.01 | 1.00, 1.05 | 1.00, 1.04 | 1.00, 1.00 |
| **FTRL as a call at its start** | 1.02, 1.02 | 1.00, 0.97 | 1.02, 1.01 | 1.02, 0.99 |
| The same, adding the initial value without a branch | 1.03, 1.03 | 1.01, 0.96 | 1.05, 1.01 | 1.05, 1.01 |
| The worst process start of the chosen code | 1.19, 1.06 | 1.03, 0.98 | 1.12, 1.07 | 1.03, 1.04 |

We suspected the alignment of the larger rule record, and the new addition. Neither was the cause. Unpaired runs
were useless: the same code varied by 60% with the load of other cores.

The inlined FTRL took 1.45 times Adam's 70 ns at 128 columns, and 1.2 times its 38 ns at 16. It has two divisions per weight,
and no variant for wide rows.
