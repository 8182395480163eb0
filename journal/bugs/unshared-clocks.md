# Machines were assumed to share clocks and timeouts

**Common cause.** A time or a duration of one machine was compared with the clock, the timeout or the lease of another.

**Current rule.** Both sides of a comparison come from one clock, and the side that enforces a timeout states its
length. See [run-fencing.md](../design/run-fencing.md) and
[publication.md](../design/publication.md#abandoned-attempts).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="clock-skew-defeats-run-lease"></a>

## A fast clock let a second `train` displace the first

Found by an independent model-run test of the recovery.

**Symptom.** With a clock 15 s ahead, the second run took a live lease for expired. The first exited with status 2.

**Cause.** It compared the time in the lease's name with its own clock.

**Fix.** It watches any other lease for 12 s of its own monotonic clock, and is refused if a new name appears.

**Cost.** The first start after a killed run of another state directory always waits 12 s.

**Test.** `test_lease_does_not_depend_on_the_holders_clock`.

<a id="etcd-election-refuses-restarted-agent"></a>

## Elections of etcd made a restarted agent count as a copy

**Found by** an independent model-run test of the core.

**Symptom.** An agent was killed and restarted at another address during a rolling restart or a short outage of etcd.
It exited with 2: its state directory "is a copy".

**Cause.** A record with the same disk ID that outlived three leases counted as renewed by a running agent. But each new
leader of etcd restarts all leases, and none expires without a leader.

**Fix.** The three leases must pass within one Raft term, and end before the read that still finds the record.

**Cost.** A real copy is refused only after three leases without an election.

**Test.** `tests/cluster/test_duplicate_registration.py`.

<a id="future-file-time-deletes-live-attempt"></a>

## A file with a future time made live attempts look abandoned

**Found by** an independent model-run review of the publication fixes, as a lead that a test then reproduced.

**Symptom.** Each export deleted the parts of the other running ones, which then failed. No release had this cause.

**Cause.** The latest modification time in the output counted as now.

**Fix.** Now is the time of the caller's own last write.

**Test.** `test_only_abandoned_attempts_are_deleted` in `tests/export/test_output_changes.py`.

<a id="long-etcd-lease-refuses-restarted-agent"></a>

## A restarted agent was refused as a copy

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** With an election timeout of 10 s or more, an agent that restarted at another address got
status 2 for its own directory.

**Cause.** It waited three requested leases for its old record to expire, but etcd grants at least 1.5
election timeouts.

**Fix.** `renew_lease` returns the granted seconds, and the wait uses them.

**Test.** `test_restarted_agent_waits_for_a_lease_that_etcd_has_lengthened` in
`tests/metadata/test_etcd_changes.py`.

<a id="long-host-timeout-loses-host"></a>

## An agent with a longer `--host-timeout` was lost again and again

**Found by** a model that read the coordinator's rules, as a suspicion.

**Symptom.** Three agents had the default of 4 s, and a fourth had 120 s. It was removed and joined again every few seconds:
12 generations in about 30 s, without a fault. With 60 s it stayed.

**Cause.** An agent sent 20 heartbeats per its own timeout, and the coordinator judged them by its own.

**Fix.** The interval is at most 0.6 s, which is above that of the default timeout on 1,000 hosts. The same job then had one
generation. The limit of 500 direct heartbeats a second still applies.

**Timeouts below 1.2 s** were listed as a known issue, but the [interval in the coordinator's reply](#longer-host-timeout-loses-member)
covers them. The expected failure computed the agent's interval without that reply. Its replacement runs the agent's heartbeat loop.
Real coordinators with 0.5 s and 1 s each kept an agent with 120 s for the 15 s of a trial, in one generation.

**Test.** `tests/cluster/test_mixed_host_timeouts.py`.

<a id="longer-host-timeout-loses-member"></a>

## A member with a longer `--host-timeout` was lost in every generation

**Found by** an independent model-run test of recovery, by reading.

**Cause.** An agent sent 20 heartbeats in its own host timeout, and the coordinator judged them by its own. With ten times
the coordinator's value, a healthy host counted as disconnected between two heartbeats.

**Fix.** The reply to a heartbeat has the longest interval that the coordinator accepts.

**Rejected.** Refusing such a host. Jobs with slightly different values work, and must keep working.

**Test.** `test_member_with_a_longer_host_timeout_is_not_lost` in `tests/cluster/test_local_faults.py`.

<a id="slow-reader-clock-expires-pin"></a>

## The pin of a reader with a slow clock expired at once

**Found by** an independent model-run test of recovery.

**Symptom.** With the reader's clock an hour behind, every `verify` and `export` of a running job
failed.

**Cause.** The reader wrote its own expiry time into the pin's name, and the host compared it with
another clock.

**Fix.** A pin expires when the store's modification time of the latest head is 30 minutes after that of
the pin. Both come from one clock.

**Test.** `test_new_pin_of_a_reader_with_a_slow_clock_holds` in `tests/checkpoint/test_retention.py`.
`test_expired_pin_is_ignored` now ages the file instead of naming an old time, and also covers a fast
clock.

**Notes.** Counting from the time at which a host first saw the pin needs no clock either, but jobs
shorter than 30 minutes would never remove a killed reader's pin. The cost is two metadata requests per
pin and commit.
