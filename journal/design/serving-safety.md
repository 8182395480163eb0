# Serving the model that was trained

Release 0.2.0 had several ways to serve wrong scores or lose a model with exit status 0. Timings are
single runs on three cores of a busy machine.

## The previous export

A run of one step deleted the good export that it replaced.

| Option | Outcome |
|---|---|
| A second index with a fixed name | Rejected: two renames, and a crash between them loses the previous export |
| The old index nested in `model.json` | Rejected: a rollback would re-encode an index of another release |
| `export-ID-index.previous`, written before `ID` is published | Chosen: the one rename of `model.json` switches both |

A rollback is a publication of the saved bytes, so the tombstone protocol covers it. It swaps the two
exports because the alternative, a stack, deletes a model. A repeated export of one model inherits
the previous index: otherwise a coordinator failover just after publication would evict the good
model. The price is the space of a second export. In 0.4.0 a [history](publication.md) replaced the swap.

## Model code

The existing fingerprint needs the imported modules and includes bits that depend on the CPU, so it
cannot be checked before the import or on a serving machine. It also misses `from settings import
SCALE` and imports inside functions. The export has a second fingerprint, from the syntax trees'
import statements. It is part of the stored `DenseLayout`, which already reaches commits, so `export`
records the code that trained the commit. Each file has a hash of its bytes and one of `ast.unparse`,
and either may match: the second ignores comments, but its text differs between Python versions.

Copying the code into the export was rejected: loading would then execute the export's contents.
Removing the job's directory from `sys.path` would break imports inside `forward`, so a finder
resolves just the modules that the code names. Its first version kept an earlier job's directory for
a module that the factory loads with `importlib`; the test of two exports in one process found that.

## Regression outputs

| Rule | Counterexample |
|---|---|
| Raw whenever `model.loss` is set | Focal loss, and `examples/two_labels` |
| Raw if a label is outside [0, 1] | Squared error on a watch ratio. It also needs state in commits |
| The sign of the loss's gradient at outputs -0.25 and 1.25 (0.3.0) | A loss that is masked for labels below 2, a clamped probability, a standardized label, a label that the loss thresholds |
| The operations between the output and the loss, then the gradient (0.4.0) | Wrong for 888 of about 5,650 model-labelled losses, mostly with a penalty or a ranking term |
| The same for each term of the loss, with probes of the other labels (0.4.1) | Wrong for 28 of those, on which it was developed, and for 47 of 350 later ones. 784 lines, and up to 125 ms per output |
| A required `model.raw_outputs` (chosen) | None. Every job with `model.loss` needs one more line |

The required setting was rejected twice because it breaks jobs. That was a wrong guess: no rule can be
complete. `(x / 4 - y) ** 2` plus a small cross-entropy is a regression or a classifier, and only its author knows which.

Exports before 0.3.0 record no types. A load reads the autograd graph of their loss, and accepts only the
two clear cases: no exponential function, or only a sigmoid. Serving all as logits, as their release did,
would silently change the regressions that 0.3.0 to 0.4.1 served raw.

### The labels of the model check

| Labels | Result |
|---|---|
| 0 and 1 | Refuses `LogNormal`, `Pareto` and any loss that validates its labels |
| 0.01 instead of 0 after an error of `torch.distributions` (0.4.1) | Accepts only the first of these |
| Always those of the first micro-batch | With rare clicks all are 0, so a pairwise loss would count as mixing samples on some nights only. Workers could not start during the listing |
| 0 and 1, and rows of 256 training samples if the loss raises an exception (chosen) | Accepts every loss that accepts the data. Other jobs keep their fingerprints. Each host lists the input once more |

## Attention

In evaluation mode, `nn.TransformerEncoder` takes a fast path that writes zeros to padded positions,
so an unmasked mean differed from training by 0.24. Clearing `use_nested_tensor` would miss the layer's
own fast path, which reads a float mask as a boolean one. Scoring therefore turns off the global
switch for each call. The model fingerprint still runs with it: existing commits contain those bits.

## Constants outside the `state_dict`

This is the design of 0.4, which [traced graphs](model-identity.md) have replaced.

| Option | Outcome |
|---|---|
| Store non-persistent buffers in the dense table | Rejected: it changes digests, and misses plain attributes |
| Refuse if a hash differs | Rejected: `sin` differs between CPUs, and a file that changes nightly would make yesterday's model unusable as a baseline |
| Compare outputs on the initial values | Rejected: initial values may come from a file that the trained ones replace |
| Restore small attributes, compare projections of large ones, then compare outputs on a fixed dense table (chosen) | It also sees globals and closures, if the fixed samples reach them |

A probe whose logits move by more than the tolerance when its inputs change by 2^-20 is not recorded,
so another CPU causes no refusal. Restoring in place was the first version. It would have overwritten a
module-level tensor that a training model in the same process shares.

## Warm starts

Permuting weights by name is possible for `mlp`, but not for `deepfm`, whose groups sum features, or
for a factory. One rule for all models refuses instead. Refusing every change of the feature lists
would have broken the documented nightly addition of a table, so only an index that changes its
meaning counts, and only if a tensor that depends on it is loaded.

## Metrics

On 409,600 samples with a constant weight:

| Weight | 32.32 fixed point: AUC, log loss | Limbs: AUC, log loss |
|---|---|---|
| 1 | 0.7394, 0.5997 | 0.7394, 0.5997 |
| 1e-9 | 0.7394, 0.6445 | 0.7394, 0.5997 |
| 1e19 | 0.6096, undefined | 0.7394, 0.5997 |

Float64 sums would depend on the host count, and dividing by the largest weight needs another pass.
Each term is instead split into three 24-bit integers at absolute binary positions. That costs 144 ns
per sample instead of 105 ns.

## Large files on S3

Arrow's stream has fixed parts of 10 MiB (apache/arrow issue 41506) and cannot be aborted from Python,
which forced a temporary object and a copy. S3 limits a copy to 5 GiB. `boto3.upload_file` would need
the whole file on a local disk. `S3Upload` streams to the final key with boto3's multipart calls,
and doubles the part size every 500 parts after the first 5,000. Commit segments use it too.

| 256 MiB to SeaweedFS on loopback | Seconds | CPU seconds |
|---|---|---|
| Arrow | 1.5 | 0.23 to 0.24 |
| `S3Upload` | 1.2 to 1.3 | 0.41 to 0.50, and 0.25 once for the import and the client |

No file above 5 GiB was uploaded: the tests lower the threshold at which parts grow.

Exports, deletions and renames use boto3 too. Arrow's uploads have no checksum, which Object Lock
requires, and each of its deletions writes the directory's key, which some stores limit to one write
per second. The checksum is Content-MD5, at 0.61 CPU seconds per 256 MiB against 0.05 for CRC-32,
because several S3-compatible stores are reported to refuse the newer headers. Only SeaweedFS and moto
were tested. If commits to S3 become limited by CPU, CRC-32 is the next thing to try.
