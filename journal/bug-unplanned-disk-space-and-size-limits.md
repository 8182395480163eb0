# Three limits that the records had noted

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
