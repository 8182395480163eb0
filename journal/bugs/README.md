# Bugs by root cause

The 527 notes are of bugs found up to release 0.4.1. Each file begins with their common cause and the rule that applies
now. The notes themselves are unchanged, with their failed attempts, wrong guesses and figures. Their fixes, code, tests
and open cases are therefore those of that time. The bugs [of 0.5.0](#found-in-050-and-later) have a file each.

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

## Found in 0.5.0 and later

- [An aborted restore discarded all rows](aborted-restore-discards-rows.md)
- [An adoption aborted the copies of leaving hosts](adoption-aborts-decommission.md)
- [`resume --from-commit` refused a restored backup](backup-not-listed.md)
- [The gate scored the warm start with other weights](baseline-with-other-weights.md)
- [A blocked deletion kept an agent from exiting](blocked-deletion-prevents-exit.md)
- [A coordinator whose only receiver had a blocked disk did not look for others](blocked-receiver-hides-peers.md)
- [The new cell rules changed earlier models, and missed some inputs](cell-rules-regressions.md)
- [The value of a cell depended on the file format, the request's form or the other rows](cell-value-depends-on-form.md)
- [Commit traffic made the planner decline relocation](commit-traffic-disables-relocation.md)
- [Three failures around a compiled program](compiled-job-failures.md)
- [A resume accepted a changed constant](constants-missing-from-identity.md)
- [The next night replaced the further steps of a continued night](continued-night-replaced.md)
- [Commits kept the credentials in `model.kwargs`](credentials-in-commits.md)
- [The scoring graph wrote a `.data` assignment into the base of a view](data-assignment-writes-base.md)
- [A job stayed at step 0 past its deadline](deadline-before-the-first-step.md)
- [A default hid a null column from the gate](defaults-hide-null-columns.md)
- [The default of a struct's field read a timestamp, or filled NaN](defaults-of-struct-fields.md)
- [An eager export lacked a URL parameter of its factory](eager-export-with-redacted-argument.md)
- [Training and loads of an eager model recorded too few, or different, inputs](eager-inputs-recorded-incompletely.md)
- [A compiled program lacked effects of the model's code](effects-missing-from-programs.md)
- [One entry's version pinned another entry of the table](entry-pins-other-entry.md)
- [Commits stopped when etcd reached its space quota](etcd-space-quota.md)
- [`evaluate` scored trained rows as the holdout](evaluate-holdout-moves.md)
- [`export` published another job, or settings that had been corrected](export-of-another-job-or-setting.md)
- [An exception in a count kernel meant "no tasks"](failed-count-as-no-tasks.md)
- [A hand-over after the export was logged as a fault](fault-logged-after-the-export.md)
- [`torch.set_flush_denormal` corrupted moved rows](flushed-subnormals.md)
- [A frozen night expired the keys of a dynamic table](frozen-steps-expire-keys.md)
- [A frozen night shifted the sweeps of a dynamic table](frozen-steps-shift-sweeps.md)
- [A leaving disk of another run hands over nothing (open)](leaving-disk-of-another-run.md)
- [Leaving hosts waited for an agent that reached no receiver](hand-over-driver-without-receiver.md)
- [Leaving hosts handed over only under one coordinator, or under none](hand-over-needs-one-coordinator.md)
- [A head was published after the notice of its members had ended](head-published-after-the-notice.md)
- [A run's identity and outcome were inferred](inferred-run-identity.md)
- [`predict --keep` changed distant INT96 timestamps](kept-int96-timestamp-overflows.md)
- [Wrong results that remain possible, and why](limits-without-a-fix.md)
- [Agents on Debian never connected over IPv6](listener-of-one-address-family.md)
- [The listing fetched the input up to 3.3 times](listing-repeats-slow-reads.md)
- [After etcd was emptied, a longer run from another warm start replaced a trained run](longer-run-from-another-warm-start.md)
- [A count that all fixed inputs shared became a constant](loop-over-unique-values.md)
- [A hand-over waited for a read of its own blocked disk](manifest-read-on-a-blocked-disk.md)
- [A member without etcd never learned of a new coordinator](member-without-etcd-misses-successor.md)
- [Three starts ended with the wrong advice, or none](misleading-start-advice.md)
- [A column that a file lacks became one string per row](missing-columns-as-text-constants.md)
- [The date 9999-12-31 overflowed in nanoseconds](nanosecond-timestamp-overflow.md)
- [New agents restarted a running job after etcd was emptied](newcomers-restart-running-job.md)
- [JSON replaced infinity and NaN by null, and nothing read the result back](nonfinite-values-lost-in-json.md)
- [A late host kept its work on 3 hosts, and does on small grids](no-balancing-on-few-hosts.md)
- [Generated code selected other buckets, and omitted range checks](operators-differ-from-aten.md)
- [An ORC stripe was decoded whole](orc-stripe-decoded-whole.md)
- [An outage during an ORC read ended the job as invalid input](orc-read-error-loses-its-class.md)
- [A resume with another `--output` replaced a later night](other-output-replaces-later-night.md)
- [A hung mount at `commit.url` kept agents from a signal, and discarded their steps](outage-of-the-commit-location.md)
- [A step above the limit of a message ended with status 1](oversized-step-status.md)
- [An S3 store that ignores `If-None-Match` was accepted](partial-s3-conditions.md)
- [The coordinator did not see the micro-batches that a slow host had passed on](passed-samples-unreported.md)
- [The planner accepted more keys per host than a host can hold](planned-buckets-above-the-limit.md)
- [A spare did not preload for a member that fell silent during a confirmation](preload-of-a-deleted-commit.md)
- [Another user's job blocked a shared `commit.url`](private-job-at-shared-url.md)
- [An error of the process counted as damage to a file](process-errors-taken-for-corruption.md)
- [The program cache changed a job's result](program-cache-changed-results.md)
- [Pruning dropped files with matching rows](pruning-drops-matching-files.md)
- [`export` and `verify` of a commit were quadratic in the size of a table](quadratic-commit-export.md)
- [`read_rows` applied a transform named `ids`](read-rows-applies-transform.md)
- [A rename changed the columns that a resumed job read from imported files](rename-changes-imported-columns.md)
- [Reordering merged separate requests](reordered-requests.md)
- [Replacements eroded the tolerance of a large cluster](replacements-erode-the-tolerance.md)
- [The disk check predicted almost no new rows for a log of requests](request-logs-defeat-disk-check.md)
- [The rerun of a trained job exported below a bare mount point](rerun-below-a-mount-point.md)
- [A restarted agent hid the last status of `train`](restarted-agent-hides-final-status.md)
- [A restore from stripes silenced healthy hosts](restore-silences-hosts.md)
- [A restored `commit.url` could not be resumed](restored-commit-url.md)
- [Three faults around an output's index and a job's ID](restored-index-and-refused-launch.md)
- [A resume accepted the same files in another order](resume-accepts-other-file-order.md)
- [A resume with a new or moved `--output` needed its warm start](resume-needs-warm-start.md)
- [A frozen layer's cache kept its initial values after a warm start](retained-initial-values.md)
- [A retry with other columns trained twice](retry-with-other-columns.md)
- [A run after `export` or `rollback` published or reported the wrong thing](retries-after-operator-commands.md)
- [A directory of another user ended `inspect`, `verify` and `export` with a traceback](denied-directory-traceback.md)
- [`> '9999-12-31'` on a month partition of Iceberg ended the job](last-date-overflows-partition.md)
- [A retry with a much smaller or larger input trained twice](retry-with-other-size.md)
- [The rerun of a finished cold start replaced later nights](finished-run-with-new-key.md)
- [A renamed job was refused at a recovery](renamed-run-refused-at-recovery.md)
- [A rollback did not withhold a model](rollback-missed-by-a-publication.md)
- [The reader tried every subset of stripes](search-for-corrupt-stripes.md)
- [The serving check had no null elements and no categories](serving-check-without-nulls.md)
- [The coordinator deleted an export one request at a time](serial-deletion-of-exports.md)
- [The loaders depended on the state of their process](serving-depends-on-host-process.md)
- [Serving programs with shared state, foreign operators or hidden dependences](serving-program-unchecked.md)
- [A server accepted updates that it could not apply](serving-update-on-other-base.md)
- [A killed agent pinned its table snapshot](snapshot-of-a-killed-agent.md)
- [Local snapshots kept the space that a hand-over needed](snapshots-block-copies.md)
- [Workers on busy cores: not reproduced](starved-workers.md)
- [A compiled square root had other bits than PyTorch's on one type of CPU](square-root-depends-on-the-cpu.md)
- [The tests filled the disk of CI](tests-fill-the-disk.md)
- [A dedicated coordinator took the shards of a straggler](coordinator-replaces-straggler.md)
- [A leaving host missed its release, because its only routes had exited](release-through-a-leaving-host.md)
- [One spare preloaded, and another replaced the member](preloading-spare-not-chosen.md)
- [A late coordinator lost its heartbeat tree, and stayed overloaded](heartbeat-tree-collapse.md)
- [A coordinator decided from what only an earlier term knew](state-of-an-earlier-term.md)
- [The gate compared a trained prefix with a whole input](statistics-of-a-prefix.md)
- [`status` had the counts of an unreported commit](status-counts-of-unreported-commit.md)
- [`status` reported an older commit after a restart](status-forgets-commit.md)
- [Just after etcd was emptied, `status` showed no commit as if that were certain](status-without-lower-bound.md)
- [`stop` reported no commit for a job at `commit.url`](stop-denies-commit-at-url.md)
- [`stop` took the agents of another job for paused members](stop-waits-for-other-job.md)
- [The clients of tables had other outage rules and S3 settings than that of files](table-clients-differ-from-file-client.md)
- [The text of a traced value selected a layer](text-selects-a-layer.md)
- [`import-torchrec` dropped the graph, or one of two tied tensors](torchrec-import-drops-records.md)
- [MLflow printed a password, and its run stayed RUNNING](tracking-password-and-status.md)
- [Trained rows were recognized by names](trained-rows-by-names.md)
- [A step's input, and the tracking of rows, were outside the memory budget](input-outside-the-budget.md)
- [A restore of relocated rows exceeded the planned memory](restore-exceeds-planned-memory.md)
- [Prefaulted pages left no memory for the compiler](prefaulting-starves-compiler.md)
- [A fork could deadlock the parent server](fork-handler-order.md)
- [Allocations that grew with the input had no limit](unbounded-allocations.md)
- [The members could not give a commit its tolerance, although other agents could](unsafe-choice-of-members.md)
- [`recovery_count` omitted a host that was lost during a planned change](uncounted-loss-during-a-change.md)
- [An unsynced log line decided whether a commit was deleted](unsynced-report-log.md)
- [A setting or a file name counted as protection](unverified-protection.md)
- [Connections that nothing watched](unwatched-connections.md)
- [A credential in `model.kwargs` changed the run key of `train`](url-parameter-changes-run-key.md)
- [`predict --keep` could not write a UUID to CSV](uuid-not-written-to-csv.md)
- [Three faults of a warm start that changes its tables](warm-start-changes.md)
- [A widened decimal had two keys](widened-decimal-has-two-keys.md)
