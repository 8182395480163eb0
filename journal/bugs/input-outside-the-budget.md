# A step's input, and the tracking of rows, were outside the memory budget

[memory-budget.md](../design/memory-budget.md) has the rule and the options. Each run had one agent per memory cgroup.

## A step with far more IDs than usual

**Found by** the project, as a known issue.

**Symptom.** One step of 200 had 60,000 IDs per sample instead of 20. Under a limit of 1.5 GiB and a plan of 0.9, the agent was killed.

**Cause.** A Parquet batch was sized by the mean row of its row group, so Arrow decoded the whole step at once. The encoded samples, the shuffle buffer and the
copies in shared memory, one per open step, had no limit either. Nor had a worker's copy for interleaving.

**Fix.** The lengths of large lists are read first. The agent's samples count toward the budget, in two reused shared buffers, and the worker's copy is in the heap.

| Limit, GiB | IDs per sample in that step | Peak, GiB | Result |
|---|---|---|---|
| 1.5; 0.93; 1.5 on two hosts | 60,000 | 1.35; 0.86; 1.26 | The fault names memory. All 37 earlier steps are committed |
| 1.5 | 3,000 | 1.20 | The same |
| 3; 1.5 with shuffling; 2 on two hosts with dynamic tables | 3,000 | 1.79; 1.22; 1.76 | The job finishes |

**Tests.** `tests/data/test_input_memory.py` and `tests/data/test_decoded_batch_sizes.py`, which has the expected failure for ORC.

**Cost.** The plan counts the samples that a host decodes for others, as far as their four copies exceed 160 MiB. Reading the lengths first added 12% to 44% to the CPU time of
Arrow for 38 million values with Zstandard (three runs on a busy machine), and fetches those pages twice. Reading the free memory takes 0.25 ms, for a batch above 2 MiB.

## Uniform rows exceeded the budget

**Found by** an independent model-run test of that fix. No release had it.

**Symptom.** With 360 keys in every row, row groups of 32,768 rows and intermediate evaluations, a job with 300 MiB more than its plan failed with "out of memory" at every retry.

**Cause.** 32 MiB per thread were planned, but a thread encodes a whole batch, here of 90 MiB, before it can pause. Nothing was planned for the loader or the indices of an evaluation.

**Fix.** A thread's latest batch is not drawn from the budget, and the evaluation's samples and indices are planned.

**Tests.** `tests/data/test_input_memory.py` and `tests/planner/test_planned_memory.py`.

**Cost.** Intermediate evaluations add 32 MiB per decoding thread and about 300 bytes per lookup of a step to the plan. An evaluation's copies of a step share the 160 MiB above.

## Real cgroups

**Found by** a model-run test of that fix, with two agents in a memory cgroup each. The jobs had 360 IDs per sample, row groups of 32,768 rows and intermediate evaluations. Sizes are MiB.

| Symptom | Cause | Fix |
|---|---|---|
| With a plan of 1,136, an agent was killed under limits of 1,204 and 1,400. The README had this as a known issue | Each loader, and each thread of the planner's sample, buffered a column chunk of 94 whatever was free. The allocator kept about 190 more | The buffer follows the free memory, and free pages are released while that is below 1 GiB |
| After that fix, an agent was killed after 13 recoveries under 1,035 | A loader that was closed within a batch kept its ranges, or an error whose traceback had the batch. It is in a reference cycle, and Arrow's buffers cause no garbage collection | Its thread drops both. In 16 generations of a loader alone, the process now stays at 90 instead of reaching 262 |
| 0.5.0 finished under 1,110, and the planner now demanded 1,227 | The evaluation's indices were a hard limit | They are dropped if no plan fits with them |

One run each after the fixes, without a kill. Each digest equals that of the job's other runs. The last two jobs have only one.

| Job | Hosts | Limit | Peak | Recoveries |
|---|---|---|---|---|
| Dynamic table | 2 | 1,035, which is 3 above the least accepted; 1,110; 1,204 | 987; 1,017; 1,112 | 23; 5; 3 |
| 26 tables of 128 columns | 2; 6, with a commit every 4 steps | 2,043; 1,344 | 1,872; 1,198 | 0 |
| Static table, 5 workers per host | 2 | 1,209 | 1,072 | 3 |
| Static table, shuffled | 3 | 1,320 | 1,206 | 4 |
| The static table and the 26 others | 2 | 2,184 | 2,134 | 2 |

All limits of the last four rows are 3 above the least accepted. The peaks omit the libraries' page cache, which another cgroup had loaded. The stripe buffers of more than 6 hosts were not measured.

**Wrong guess:** that the plan was 300 too low for wide rows. The test's files were links to one file, so the planner's sample had each row several times.

**Tests.** `tests/data/test_input_memory.py`, `test_large_row_group_is_streamed_if_memory_is_low` and `test_intermediate_evaluations_do_not_make_the_planner_refuse_a_job`.

**Cost.** Near its limit, a job can have a recovery per evaluation, even with 200 MiB really free, where 0.5.0 had none. The plan has 175 for the dynamic table's buffers, which take about 230: hence the 23 recoveries.
A plan review finds no better plan on such hosts, since it counts the evaluation's memory. With 500 MiB free, a loader of 47 million IDs took 2.1, 2.9 and 2.3 s of CPU time instead of 1.7, 1.5 and 1.9.
With ample memory, it took 1.8, 1.8 and 1.2 s instead of 2.0, 1.5 and 2.1.

**Still open:** those recoveries. Planning an evaluation's key buffers and replies would not prevent them, since its terms are dropped near the least accepted memory.
Raising the terms of training would refuse jobs that finish. The expected failure in `tests/planner/test_planned_memory.py` shows the missing terms, not the recoveries, whose count varies.

An independent model-run test also saw OOM kills after 7 to 12 such recoveries, on one host with 200 IDs per sample under 1.335 and 1.36 GiB. 0.5.0 was killed at step 0.
Four repeats on other cores finished with 20 to 22 recoveries, at peaks of 1.29 to 1.33 GiB. One of them had a diagnostic garbage collection at each restore, which freed at most 2 MiB,
and the agent stayed at about 320 MiB. The likely cause is the evaluation's reader: the budget does not count its batch, and such a plan has no margin.
Reserving it would refuse jobs that finish, or leave their steps too small a budget, so it was not tried. That has an expected failure in the same file.

## The budget included the memory that tracks rows

**Found by** a model-run review of the plan for 4 billion rows on 64 hosts.

**Symptom.** The fullest host's step buffers could take 8.2 GiB, of which 2.9 were free. On 43 hosts, the figures were 3.2 and 0.7 GiB. A large step
would have been killed before its fault. The pages that a member faults in for silent hosts have the same limit.

**Cause.** The limit subtracted the shards' values, but not the 24 bytes per row of the tracker, or 64 with relocation. Small tests have too few rows to show it.

**Fix and test.** The coordinator sends them with the other private memory. `tests/planner/test_planned_memory.py`.

## Arrow's free memory was not released

**Symptom.** After the first fix, an agent kept 600 MiB through the recovery from that fault, of which Arrow had 76 in use.

**Cause.** mimalloc ignores a request to release memory from a thread that has never allocated from it, and each generation restores in a new thread.

**Fix and test.** The thread allocates a byte first. `tests/cluster/test_heap_memory.py`.
