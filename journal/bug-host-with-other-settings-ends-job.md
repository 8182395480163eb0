# A new host with other settings was elected and ended the job

**Found by** an independent model-run test of recovery. The members had lost etcd and a worker when a host with
another seed was elected. All members exited with status 2.

**Cause.** The rule that commits the members' finished steps ran before the comparison of the jobs. The coordinator
then compared the commit with its own job.

**Fix.** That rule needs a coordinator with the members' job, so the refusal comes first. Two related faults were
found by reading: a single older host with another job refused each restarting host in turn, and a refused agent
that could not fetch the difference never exited, which blocked every other decision. Now hosts that have not
trained refuse others only if they are enough to train, and a refused agent always exits.

**Tests.** `test_coordinator_with_another_job_is_refused_before_it_resumes_the_members` and the three after it in
`tests/cluster/test_member_choice.py`.
