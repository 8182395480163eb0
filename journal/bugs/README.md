# Bugs by root cause

The 527 notes are of bugs found up to release 0.4.1. Each file begins with their common cause and the rule that applies
now. The notes themselves are unchanged, with their failed attempts, wrong guesses and figures. Their fixes, code, tests
and open cases are therefore those of that time. The [changelog](../../CHANGELOG.md) has the later fixes.

Each note has a short name as its anchor, by which comments and tests refer to it.
[suspected-bugs.md](suspected-bugs.md) has the suspicions that were not confirmed.

## Models

| Root cause | Notes |
|---|---|
| [Constants were inferred from Python objects](constants-by-inspection.md) | 26 |
| [Checks ran user code on invalid inputs](synthetic-probe-inputs.md) | 8 |
| [Model state outside the dense table](state-outside-dense-table.md) | 19 |
| [User code shared the global state of a process](user-code-in-shared-process.md) | 15 |
| [Output types were inferred from the loss](inferred-output-types.md) | 19 |
| [Results depended on other samples of a micro-batch](dependent-samples.md) | 6 |
| [Loaded tensors were matched or rounded by assumption](inexact-tensor-loading.md) | 10 |
| [Arithmetic assumed a range of values](floating-point-range.md) | 3 |

## Quality gate and publication

| Root cause | Notes |
|---|---|
| [The gate used the training loss as its metric](loss-as-quality-metric.md) | 13 |
| [The gate's baseline was not the published model](baseline-differs-from-export.md) | 9 |
| [Retries were inferred from paths and overlapping files](inferred-retries.md) | 11 |
| [A result was identified by its digest](digest-as-identity.md) | 13 |
| [The order of jobs was inferred from times and digests](inferred-job-order.md) | 12 |
| [The state of an output was not read and changed atomically](non-atomic-output-state.md) | 13 |

## Input and scoring

| Root cause | Notes |
|---|---|
| [The role of a file was inferred from its name](files-classified-by-name.md) | 10 |
| [Cached results outlived their inputs](incomplete-cache-keys.md) | 12 |
| [Conversions changed or rejected values](implicit-value-conversion.md) | 15 |
| [Text had several interpretations](ambiguous-text.md) | 8 |
| [The types of kept columns were inferred](inferred-kept-types.md) | 5 |
| [Paths were compared and joined as strings](paths-as-strings.md) | 7 |

## Storage and environment

| Root cause | Notes |
|---|---|
| [S3 clients behaved differently than assumed](s3-client-behavior.md) | 12 |
| [Errors were assigned to the wrong class](misclassified-errors.md) | 12 |
| [An absent location counted as empty](absent-location-as-empty.md) | 9 |
| [Storage was assumed to fail for all hosts alike](per-host-storage-failures.md) | 12 |
| [A failed local write stopped unrelated work](full-disks.md) | 4 |
| [Deletion did not know the owner of a file](deletion-without-ownership.md) | 8 |
| [Memory use differed from the plan](unplanned-memory.md) | 7 |
| [The process environment was assumed](process-environment.md) | 8 |
| [Redaction covered too little or too much](redaction-scope.md) | 4 |
| [Records of earlier releases had another meaning](earlier-release-records.md) | 6 |

## Commits

| Root cause | Notes |
|---|---|
| [Several modules scheduled the copies of a commit](competing-copy-requests.md) | 15 |
| [Hosts exited with the last copies](exit-without-release.md) | 14 |
| [A listed piece counted as an intact one](unverified-pieces.md) | 7 |
| [Commit chains of different runs were merged](merged-commit-chains.md) | 17 |
| [`train` inferred its job from the commits that it found](inferred-job-ids.md) | 18 |
| [A new `commit.url` was assumed to have the commit](changed-commit-url.md) | 5 |
| [Readers checked other files than a restore needs](incomplete-verification.md) | 15 |
| [A stored step was taken for the reported one](stored-head-as-reported.md) | 11 |
| [Recoveries discarded steps that hosts still had](discarded-finished-steps.md) | 7 |

## Control plane

| Root cause | Notes |
|---|---|
| [Connectivity was assumed to be all or nothing](partial-connectivity.md) | 11 |
| [The coordinator was not on the side that could train](majority-as-coordinator.md) | 9 |
| [A blocked call stopped a control thread](blocking-calls.md) | 12 |
| [Timeouts measured the wrong kind of progress](wrong-progress-signal.md) | 8 |
| [A healthy host was measured as slow](false-stragglers.md) | 5 |
| [Machines were assumed to share clocks and timeouts](unshared-clocks.md) | 7 |
| [The time to stop for a deadline was estimated](estimated-deadline-reserve.md) | 7 |
| [A refusal ended the wrong agents](refusal-scope.md) | 13 |
| [An outcome did not identify the run that it ended](outcome-without-run.md) | 10 |
| [`stop` inferred the end of a job from etcd](unconfirmed-stop.md) | 11 |
| [An agent had no status or signal handling during its start](unobserved-startup.md) | 9 |
