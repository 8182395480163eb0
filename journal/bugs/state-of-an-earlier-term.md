# A coordinator decided from what only an earlier term knew

**Found by** independent model-run tests of 0.5.0. They found the third and fifth by reading the code.

**Rule.** A coordinator decides from stored records and current observations. None of these fixes has a measurable cost without a fault.

## An adoption changed the ID rules

**Symptom.** A standby adopted a warm start from a lineage of 0.4.0 during its first commit. The export had the reference's digest, but two thirds of its scores differed.

**Cause.** The inherited `id_notations` were only in the first coordinator's job, and there was no manifest yet.

**Fix.** `TrainingRecord` has the settings that the members got with `Restore`.

**Test.** `test_standby_keeps_the_id_notations_of_a_warm_start_before_its_first_commit` in `tests/compatibility/test_adoption_after_upgrade.py`.

## A re-elected coordinator ignored its successor

**Symptom.** A paused coordinator won the election after its successor's, discarded the members' heartbeats until the progress timeout, and rolled back thousands of steps.

**Cause.** It kept its term because it never saw another coordinator's record.

**Fix.** `Term.is_superseded` ends the term when the store has a generation that this process did not propose. The next term adopts it.
A new term after every election was rejected: each outage of etcd would then abort a restore or an export.

**Test.** `test_reelected_coordinator_adopts_the_generation_of_its_successor` in `tests/cluster/test_adoption.py`.

## A successor did not know why a generation ends

**Cause.** It could store the last commit of a stop for the deadline before it saw that deadline, so the commit had no `end_reason`. It would also
have evaluated and published after a generation that only repeats the commit of a finished job.

**Fix.** A job ends for its deadline only from a commit with that reason. Otherwise one more generation adds it. A generation without steps is not adopted,
since a new one loses nothing.

**Test.** `test_successor_stores_the_end_reason_of_a_stop_for_the_deadline` in `tests/cluster/test_adoption.py`. The second case has no test.

## A second fault let a join discard finished steps

**Cause.** A failed attempt to commit them was not repeated, so a waiting host changed the members.

**Fix.** `keep_step_holders` defers a join for as long as the others have steps to commit, unless the job needs more hosts. After the fault of a worker or a
connection, the same members also get three generations before a stop or a spare changes them.

**Tests.** `test_join_never_discards_the_steps_that_an_outage_keeps_from_a_commit` and `test_join_waits_for_a_second_attempt_to_commit_the_finished_steps` in `tests/cluster/test_member_choice.py`.

## A past link fault made a killed worker cost steps

**Cause.** Exclusions and worker faults shared one count, so the first worker fault could make its host back off.

**Fix.** `count_worker_fault` has its own count. **Test.** `test_worker_fault_after_a_long_link_fault_leaves_no_host_out`, in the same file.

## A successor gave up a member that was training

**Symptom.** After an outage of etcd, one member regained it 15 s after the others, and the job rolled back all steps of the outage.

**Cause.** The successor waited 1 s for a member without a lease.

**Fix.** Steps need every member, so it waits while the others finish steps, for up to the progress timeout. The member
[learns of the successor from its peers](member-without-etcd-misses-successor.md). **Test.** `test_adoption_awaits_a_member_without_which_no_step_could_finish`, in the same file.

## A member that was left out still blocked a commit

**Cause.** A commit on failure waited for the S3 timeout of a member that the checks had already excluded.

**Fix.** Such a member ends a stalled generation, except while it trains. **Test.** `test_member_without_the_storage_does_not_block_a_commit_on_failure`, in the same file.

## Each term restarted the wait timeout

**Symptom.** With a hung mount at `commit.url`, no agent ever exited.

**Cause.** A coordinator resigns if its driver is stuck, and its successor began to count at 0.

**Fix.** Heartbeat replies have the time waited, and a successor continues from it. **Test.** `test_wait_timeout_outlives_coordinators_whose_driver_blocks` in `tests/cluster/test_connection_faults.py`.
