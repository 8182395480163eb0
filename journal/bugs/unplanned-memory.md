# Memory use differed from the plan

**Common cause.** Transient buffers, free heap memory and child processes had no bound or no term in the planner, or a
term did not match the allocation.

**Current rule.** Each such allocation is bounded or counted, against the cgroup's limit. No common mechanism enforces
this. See [cost-model.md](../design/cost-model.md#memory) and [heap-fragmentation.md](../design/heap-fragmentation.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="gate-scorer-exceeds-planned-memory"></a>

## The gate's scoring process was not in the plan

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A warm start from S3 with a changed feature was OOM-killed within a limit that the planner had
accepted.

**Cause.** The process has 210 to 270 MiB of private memory beside the loaded shards.

**Fix.** The first plan of a job that scores its export leaves 256 MiB of each host to it. The process maps
the tables without readahead: with the reserve alone, it was no longer killed, but had not finished after 80
s.

**Test.** `tests/cluster/test_scoring_memory.py`, `test_export_is_mapped_without_readahead` in
`tests/export/test_gate_inputs.py`, and the shortfall of a host without free memory in
`tests/planner/test_feasibility.py`.

**Notes.** A term in the cost model would have refused every gated job near its limit, and their resumes.
`shardembed plan` does not read the export, so it omits the reserve. The reserve showed that the shortfall of
a full host omitted up to 128 MiB of its snapshot buffer. The mapped tables are page cache and are not
planned, so scoring is slow if they do not fit.

<a id="membership-changes-exceed-memory-limit"></a>

## Members of an accepted plan were OOM-killed after changes of membership

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Four agents in cgroups of 1,450 MiB trained 1.6 GiB of tables, which `plan` accepted for three.
After 2 to 6 replacements of a host, members were OOM-killed.

**Cause.** A thread in each agent sampled `mallinfo2`, the buffer pool and Arrow's pool every second. Memory in
use hardly grew. Two kinds of free memory did:

- malloc's rose from 78 to 211 MiB in four replacements. Each generation has new threads, glibc gives them other
  arenas, and only a coordinator called `malloc_trim`.
- The pool of transfer buffers kept up to 216 MiB, of every size that a repair, a preload or another stripe count had used.

**Fix.** An agent has at most two malloc arenas. Every member releases its allocators' free memory before and
after a restore. Before the pool maps a buffer, it unmaps its free ones down to 32 MiB.

| Version, one run each | Private memory at the peak of the fullest host, MiB |
|---|---|
| Before | 869, and killed in the fourth replacement |
| Only the release at each restore | 785 after two replacements, and 880 after six |
| All three changes | 692 after two, and 699 after six |

The first guess was the pool alone. The release alone passed the test, but still grew: `malloc_trim`
does not shrink the end of any arena but the first.

**Tests.** `tests/cluster/test_heap_memory.py`. They need no cgroup.

**Cost.** Page faults for buffers that are mapped again, two trims per restore, and more threads per
arena lock. The effect on speed was not measured.

<a id="pooled-max-length-refused-for-memory"></a>

## `max_length` on pooled features made the planner refuse a small job

**Found by** an independent model-run test of training and the planner.

**Symptom.** Tables of 5 MiB were said to need 197 GiB.

**Cause.** Every feature was charged as a padded sequence.

**Fix.** Only sequences are. The planner now also counts the histograms of each evaluated label, by an
estimate from their layout.

**Test.** `tests/planner/test_planned_memory.py`.

<a id="prefault-exceeds-memory-limit"></a>

## Prefaulting exceeded a small memory limit

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** In a cgroup of 1 GiB, an agent that waited for other hosts was killed for lack of memory,
so the job never named its shortfall.

**Cause.** It faulted in 65% of the limit, although its processes already used about 430 MiB.

**Fix.** The share applies to what the planner's figure for the processes leaves.

**Test.** `tests/cluster/test_prefaulting.py`.

**Notes.** A host prefaults at most 0.5 GiB less than before.

## Prefaulting ignored other processes in its cgroup

**Found by** an independent model-run review, from the code. No kill was reproduced.

**Cause.** The prefaulted size follows the cgroup's limit, which protects an agent that is alone in it. But the check for memory that other
processes use read only the machine's figures. Two agents in one container could each fault in 65% of its limit.

**Fix.** Prefaulting also stops when the anonymous and shared memory of any enclosing cgroup reaches 85% of its limit. Pages are not returned if other processes grow later.

**Test.** `test_prefaulting_ends_when_other_processes_fill_the_cgroup` in `tests/cluster/test_prefaulting.py`, with simulated cgroup files.

<a id="replica-fill-exceeds-planned-memory"></a>

## Filling replicas took several times the table's size

**Found by** an independent model-run test of training and the planner.

**Symptom.** With a frozen table of 732 MiB, a host used 2,539 MiB of a planned 1,980.

**Cause.** All rows were published at once. The owner held a copy for each peer, and each host all
frames.

**Fix.** Rows are published in parts of 16 MiB, and the same job uses 1,662 MiB. The planner counts the
owner's list of rows, and the frames of trained replicas.

**Test.** `tests/training/test_replica_fill.py` and `tests/planner/test_planned_memory.py`.

**Cost.** Hosts wait for each other after each part.

<a id="s3-exceeds-planned-memory"></a>

## An export to S3 exceeded the planned memory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A job with 1 GiB of tables had a cgroup limit 10 MiB above the least that the planner accepts. It trained, and was
killed in every export to S3. That export needed about 350 MiB more than one to a directory.

**Cause.** Each of an export's 4 writers had up to 4 parts of 10 MiB in flight per file, and each part was copied twice.

**Fix.** A part is filled once and sent without a copy. All uploads of a process send at most 3 parts in the background. A writer
that finds none free waits for its own part, and not for another upload, whose store may be down. A term in the planner was
rejected: it would refuse jobs that ran.

**Result.** Under a limit of 1,945 MiB, the same job peaks at 1,850 MiB. With `commit.url` and the warm start on S3 too, it peaks at
1,894 MiB (one run each).

**Cost.** An export has at most 7 concurrent requests per host instead of 12 or more. Its speed on a remote store was not measured.

**Test.** `tests/data/test_s3_upload_memory.py`.

<a id="unplanned-disk-space-and-size-limits"></a>

## Three limits that the records had noted

All were found by a model-run review of the journal and the manual, and tried without a cluster.

| Suspicion | How it showed | Fix | Test |
|---|---|---|---|
| The planner omits the larger files before a join | With 140 replaced bytes per 100 stored ones, a commit before a join retired nothing. A full commit after it then needs 3.4 times the rows, and the planner checks for 3 | Those commits keep to the usual limit of space. They may still leave 20 segments | `test_commits_before_a_join_fit_the_planned_disk_space` |
| The size checks at startup ignore cgroups | Both read the physical memory. In a small cgroup, the processes or the dense model were therefore allocated before the planner could refuse them | They use the limit that the planner uses | `test_processes_beyond_the_cgroup_limit_are_refused`, `test_model_beyond_the_cgroup_limit_is_refused` |
| The manual's NumPy reader overflows | Its own lines gave wrong row IDs, without an error, for 5 billion rows | It multiplies Python integers. The product's readers already used `multiply_modulo` | `tests/export/test_documented_reader.py`, which runs the manual's lines |

Raising the planner's factor to 3.5 would have refused jobs that no host ever joins. The cost of the fix is that a
last commit before a join may compact, while training waits. Deferring that was one of three changes that together shortened
such a commit from 4.7 to 2.1 s (planned-changes.md). It was not measured again.

The workers' heap still keeps its peak until the plan changes (heap-fragmentation.md). It [did not grow without bound](suspected-bugs.md).
