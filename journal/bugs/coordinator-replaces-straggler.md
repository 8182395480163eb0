# A dedicated coordinator took the shards of a straggler

**Found by** the project, in [a run on 500 machines](../design/faults-on-many-machines.md).

**Symptom.** After a partition and after the loss of a third, the new coordinator became a member, although the cluster had hosts without shards.
Its one core could not train or restore and also answer heartbeats. Both times it resigned, which ended a healthy generation and cost 55 and 41 s.

**Cause.** The choice of members ranked stragglers below the dedicated coordinator, and counted that coordinator among the useful hosts.
So whenever the cluster had no spare, the first straggler that was left out was replaced by it. 326 reports named a straggler in that run.

**Fix.** The coordinator ranks below stragglers, and is not counted. It still gets shards if the members lack memory.

**Test.** `test_dedicated_coordinator_does_not_take_the_shards_of_a_straggler`. The run on 500 machines was not repeated.

**Cost.** Without a spare, a straggler stays with less work, or the job continues on one host fewer.
