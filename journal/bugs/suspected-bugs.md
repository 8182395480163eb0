# Suspected bugs that did not show

A model tried these for 0.4.1, on four cores of a shared machine. Suspicions that did show have [their own notes](README.md).

| Suspicion | How it was tried | Result |
|---|---|---|
| [No progress](../design/relocation-under-faults.md#failed-runs) with a fault every 40 s at 500 Mbit/s | `run_local_faults` with `marketplace`, a million rows, batches of 4,096, relocation and 4 hosts of one worker: four killed agents, a killed worker and a suspension | Commits advanced from step 41 to 169, at 37% of the quiet rate. The run found [another bug](discarded-finished-steps.md#back-off-discards-local-snapshots). The original load average of 60 to 70 was not repeated |
| The [hang of the 7-host grid test](../design/mesh-transport.md#a-hang-with-one-worker-per-socket) also affects the unchanged engine | The three 7-host grid cases of `tests/engine/test_messages.py`, 25 times, beside three cluster tests on the same cores | No hang. The rejected variant was not tried again, so its cause remains a hypothesis |
| The workers' heap [keeps its peak](../design/heap-fragmentation.md), and could grow until a host runs out of memory | 2 hosts, batches of 2,048, and 23 cycles of 150 steps with bags of 4 IDs and 10 steps with bags of 400 | A host's shared memory was 469 MiB at the first peak and 562 MiB after 14 cycles, and then constant. It is not returned between the peaks. No memory limit was set |
| A step's loss above 2^33 gives another `train_loss` than the reference's | A loss of 5 × 10^12 per sample, for 188 steps on 3 hosts of 2 workers | Equal, after [its fix](floating-point-range.md#summary-differs-from-reference) |

Three suspicions were fixed without a note of their own:

| Suspicion | Test |
|---|---|
| `commit.url = s3://bucket//x` gave a raw error | The case of the empty path component in `tests/checkpoint/test_shared_location.py` |
| `--set` could not name a table with a dot | `test_override_names_a_table_and_a_feature_with_dots` |
| The memory of an evaluation with many labels was not planned | `test_each_evaluated_label_takes_memory_for_its_histograms` |
