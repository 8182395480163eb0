# A joining host with a full disk stopped the job

**Found by** an independent model-run test of the commits. Four hosts trained, and a fifth started with 2 MiB of
free disk. The job stopped for the join, every plan was refused, and nothing was committed, also after the disk was
freed.

**Cause.** A join proceeded although its plan search had failed, every retry chose the same members, and the free
space was measured only at the start of the agent.

**Fix.** If the search before a join finds no plan, the smallest joining hosts are left out and named, and training
never stops. If a generation finds none, as at a first start or after a loss, the driver repeats the search without
the hosts below each of the three largest gaps in memory or disk size, with the spares in their place
(`coordinator/capacity.py`). Hosts are left out only if that plan fits, so a job that is too large still gets its
own refusal. Too little memory is handled in the same way. An agent that is no member measures its disk again, and
is tried again when it has 10% more, or after 5 minutes. If no host is at fault, standbys and then the dedicated
coordinator get shards.

The reported space never falls below that at the start: commits already avoid a disk that fills later, and a lower
value would make the plan of a recovery fail.

**Cost.** Up to three more searches before a refusal, and one failed generation after each change of the
coordinator, which does not inherit the exclusions.

**Tests.** `test_host_with_a_full_disk_is_left_out_until_it_has_space` in `tests/cluster/test_host_exclusions.py`;
the tests of small hosts and standbys in `tests/cluster/test_member_choice.py`.
