# Design notes

Each note has the problem, the options with their measurements, and what failed.

## Arithmetic and optimizers

- [arithmetic](arithmetic.md): Exact sums, which give the same bits under every plan, and the quantization that failed.
- [reference](reference.md): The single-process trainer against which clusters are checked.
- [long-bags](long-bags.md): Pooling bags beyond the 16,384 IDs that float64 sums exactly.
- [gradient-clipping](gradient-clipping.md): One gradient norm per step, since clipping micro-batches harmed calibration.
- [optimizers](optimizers.md): Optimizers per table, FTRL and dense groups, with zero as the initial state.
- [negative-sampling](negative-sampling.md): Calibrated scores and metrics from logs that drop negatives.
- [sample-mixing](sample-mixing.md): Detecting BatchNorm and in-batch negatives, and interleaving their micro-batches.

## Tables and rows

- [dynamic-tables](dynamic-tables.md): A row for each ID in buckets of 128, with admission and eviction.
- [block16](block16.md): Tables with 16-bit weights, and their effect on the AUC.
- [row-kernels](row-kernels.md): Pooling and updating rows near the limit of main memory.
- [repeated-bags](repeated-bags.md): Indexing, pooling and sending once the bags that adjacent samples share.
- [factored-gradients](factored-gradients.md): Computing `deepfm`'s vector gradients from factors instead of storing them.
- [heap-fragmentation](heap-fragmentation.md): Why growing bags doubled the workers' shared memory.
- [memory-budget](memory-budget.md): What limits each allocation that grows with the input.

## Dense models

- [model-identity](model-identity.md): Recording a user's model as a graph, which loads replay and hosts compare.
- [compiled-execution](compiled-execution.md): Compiling the forward pass, the loss and the backward pass as one graph.
- [token-subgraphs](token-subgraphs.md): Skipping padding and repeated histories in compiled sequence models.
- [pytorch-products](pytorch-products.md): The matrix product kernel, exact weight gradients and bfloat16.
- [dense_model_speed](dense_model_speed.md): Kernels and compiled tasks of the built-in models, and an LLVM miscompilation.
- [core-rotation](core-rotation.md): Rotating workers over virtual cores whose speeds differ.
- [gpu-worker](gpu-worker.md): An unmerged prototype that has never run on a GPU.

## Steps and the exchange

- [exchange-engine](exchange-engine.md): Requests and sum lists, as one code path for all shardings and schemes.
- [task-graph](task-graph.md): A precompiled graph of tasks that the workers run, instead of an event loop.
- [step-pipeline](step-pipeline.md): The earlier event loop, and why tuning it was exhausted.
- [lookahead](lookahead.md): Sending the next step's vectors while the current one waits.
- [load-balancing](load-balancing.md): Moving work away from the slowest host in each step, without a new plan.
- [exchange-choices](exchange-choices.md): The separate gains of deduplication, pooling, splits, hot rows and relocation.
- [relocation](relocation.md): Moving a row to the host that uses it, so that it crosses a link once.
- [dense-traffic](dense-traffic.md): Overlapping the gradients of large dense models with their computation.
- [grid-relays](grid-relays.md): Relays that pool, deduplicate and add on hundreds of hosts.

## Transport

- [mesh-transport](mesh-transport.md): Frames, priorities, congestion control and the CPU time per byte.
- [message-batching](message-batching.md): Combining small frames where a message costs more than its bytes.
- [packing](packing.md): Lossless encoding of vectors as integers times a power of two.
- [exchange-bits](exchange-bits.md): Rounding messages to fewer bits, with one digest under every plan.
- [link-bytes](link-bytes.md): The account of each byte that a `marketplace` sample sends on 4 and 64 hosts, and the cuts of pooled tables.
- [exchange-parsers](exchange-parsers.md): Defenses against truncated frames, invalid messages and stale kernels.

## Planning

- [cost-model](cost-model.md): Predicting bytes, time and memory, with the errors of each fit.
- [plan-search](plan-search.md): Placing shards so that traffic, work, memory and disk space balance.
- [plan-repair](plan-repair.md): Adapting the previous plan to other members without a search.
- [plan-changes](plan-changes.md): Replacing a running plan only for a measured gain.
- [plan-correction](plan-correction.md): Trying plans during a job, which was removed after 0.3.0.
- [stragglers](stragglers.md): Detecting slow CPUs, links and disks, and replacing their hosts.

## Input

- [listing](listing.md): Selecting, ordering and fingerprinting files, divided among the hosts.
- [sample-order](sample-order.md): An order that is independent of the cluster, with each byte decoded once.
- [parquet-decoding](parquet-decoding.md): A page decoder that is over twice as fast as Arrow's, and why it was restored.
- [id-decoding](id-decoding.md): One row for a value in every file format and request.
- [cell-types](cell-types.md): Whether a null cell is a list, in every format and request.
- [invalid-rows](invalid-rows.md): Skipping invalid rows exactly once, and detecting stray quotes.
- [feature-transforms](feature-transforms.md): Buckets, crosses and normalizers in the decoder that serving shares.
- [sequence-groups](sequence-groups.md): Parallel lists of IDs and numbers with one mask.
- [warehouse-tables](warehouse-tables.md): Reading a pinned snapshot of an Iceberg or Delta table.
- [s3-client](s3-client.md): One boto3 client for all requests, instead of three that disagreed.

## Writing commits

- [commit-files](commit-files.md): Direct I/O, packing, names and row order of the files.
- [commit-snapshots](commit-snapshots.md): Capturing one step's rows while training continues.
- [commit-pipeline](commit-pipeline.md): Reducing the CPU time per committed byte.
- [commit-bytes](commit-bytes.md): Differences from the seeded values, and the sweep of many small chunks.
- [commit-pacing](commit-pacing.md): Spreading a commit over steps, which was removed and later restored.
- [commit-interval](commit-interval.md): Choosing the interval from the cost of commits and the rate of faults.
- [commit-redundancy](commit-redundancy.md): Erasure codes for the loss of racks, with repair and compaction.
- [stripe-transfer](stripe-transfer.md): Sending stripes so that no slow receiver delays a commit.
- [relocated-commits](relocated-commits.md): Committing relocated rows on the hosts that hold them.
- [local-snapshots](local-snapshots.md): Frequent snapshots to a host's own disk, which shorten the replay after a restart.
- [stored-schema](stored-schema.md): Migrating stored jobs, so that new settings refuse no earlier commit.

## Protecting commits

- [replication](replication.md): One pure state machine for copies, the commit point and the release of hosts.
- [replication-simulator](replication-simulator.md): Seeded fault schedules for that machine, and the bugs that they found.
- [hand-over](hand-over.md): Copying the files of hosts that leave with their disks.
- [piece-repair](piece-repair.md): Rebuilding only the lost pieces instead of rewriting all rows.
- [commit-histories](commit-histories.md): Run IDs and ancestry, which order commits after the loss of etcd.
- [run-fencing](run-fencing.md): Excluding a superseded run from a shared `commit.url`.
- [location-ids](location-ids.md): Distinguishing a missing mount from an empty or deleted location.
- [remaining-limits](remaining-limits.md): The limits of the guarantees that no design removes, and those that are only not fixed.

## Recovery

- [failure-detection](failure-detection.md): Positive evidence for each kind of fault, instead of a timeout on the step.
- [recovery-time](recovery-time.md): The roofline of a recovery, and the seconds lost by cause.
- [commit-restore](commit-restore.md): Reloading only the changed rows in a rollback.
- [commit-on-failure](commit-on-failure.md): Committing the finished steps after a fault that loses no memory.
- [killed-workers](killed-workers.md): Finishing the step with a replacement for a killed worker.
- [restore-at-scale](restore-at-scale.md): Why restoring hosts fell silent, and how an aborted restore continues.
- [local-rollback](local-rollback.md): Restoring relocated rows from the local disk with a slot map.
- [relocation-under-faults](relocation-under-faults.md): Disabling relocation during frequent faults, which was later removed.
- [returning-hosts](returning-hosts.md): When to wait for an absent member instead of moving its shards.
- [planned-changes](planned-changes.md): Shortening the pause of a join or another planned change of members.
- [rate-under-faults](rate-under-faults.md): The share of the training rate that remains under repeated faults.

## Control plane and launch

- [coordination](coordination.md): Election, fencing and the path of commands and status.
- [control-plane](control-plane.md): Threads, routed calls and probes for 1,000 hosts.
- [adoption](adoption.md): Continuing a running generation under a new coordinator.
- [agent-records](agent-records.md): A record for each disk, and which agents a failure ends.
- [embedded-store](embedded-store.md): A SQLite store that survives a suspended client, and the etcd client.
- [operational-faults](operational-faults.md): Classifying outages, and stops, full disks and restarts.
- [time-to-first-plan](time-to-first-plan.md): What precedes the first plan on 64 hosts, and why all input is still hashed first.
- [launch-time](launch-time.md): Where the time of a launch and a recovery goes on 1,000 hosts.
- [time-to-first-step](time-to-first-step.md): Page faults, seeding and the restore's passes with 16 GB per host.
- [kernel-compilation](kernel-compilation.md): Launch time with a cold and a warm kernel cache.
- [worker-start](worker-start.md): Forking workers beside accelerators, ending orphans and refusing oversized jobs.

## Evaluation, export and serving

- [evaluation](evaluation.md): Evaluating during training, and computing the AUC across hosts.
- [quality-gate](quality-gate.md): The baseline, metrics and sampling error by which a model is withheld.
- [input-statistics](input-statistics.md): Detecting lost clicks, null columns and renamed IDs against earlier nights.
- [publication](publication.md): Run keys, lineage, rollbacks and the compare-and-swap of an output.
- [deadline-reserve](deadline-reserve.md): A declared reserve before a deadline, after three estimators failed.
- [job-end](job-end.md): Overlapping the final evaluation with the last commit.
- [export](export.md): A format that all hosts write in parallel, in bounded memory.
- [warm-start](warm-start.md): Loading an export into shards, with Adam's step count and added tables.
- [prediction](prediction.md): The time of scoring from mapped files, and the types of kept columns.
- [serving-export](serving-export.md): A program and tables that serve without shardembed.
- [serving-safety](serving-safety.md): Output types, constants and code checks that keep served scores right.
- [tracking](tracking.md): One MLflow run across resumes and coordinators.

## Measurements and tests

- [baseline](baseline.md): The first commit that ran a whole job, and its measurements.
- [throughput](throughput.md): Side-by-side training rates of each release.
- [torchrec-baseline](torchrec-baseline.md): Tuning TorchRec so that the comparison is fair.
- [full-size-time-table](full-size-time-table.md): Where the time goes with 4 billion rows on 64 hosts, in 0.5.0.
- [whole-night](whole-night.md): A night from the warm start to the export on 16 machines, with a fault in each phase.
- [final-check](final-check.md): The last recoveries at full size, and the checks of release 0.5.1.
- [faults-on-many-machines](faults-on-many-machines.md): A paused coordinator, a partition and the loss of a third on 500 machines.
- [full-size-speed](full-size-speed.md): The same in 0.5.1, each change's gain, and what stands in the way.
- [scaling](scaling.md): What failed on 16 to 1,000 machines, with its [data](scaling.csv) and [plot](scaling.svg).
- [size-limits](size-limits.md): Tables, files and messages beyond 32 bits, a shift of the hot IDs, and each phase at ten times its size.
- [fault-campaign](fault-campaign.md): Fault injection on real agents, with the findings of each release.
- [test-changes](test-changes.md): Reviews of changed and deleted tests for lost strictness.
- [tests-under-load](tests-under-load.md): Tests that failed on a loaded machine, and their causes.
