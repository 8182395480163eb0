# Connections that nothing watched

**Found by** independent model-run tests of 0.5.0.

**Rule.** Every phase watches the connections that it uses. See [failure detection](../design/failure-detection.md#connections-that-drop-their-packets).

## One connection dropped its packets

**Symptom.** The job stalled for 120 s and discarded all uncommitted steps.

**Cause.** The watchdog's ping used a new connection, which worked. Calls of commit files had only their timeout of 120 s.

**Fix.** `LossDetector` compares a connection's retransmissions with a new connection. The watchdog applies it to the mesh, also between commands,
and `Stream` to each call with a timeout of 10 s or more. A commit repeats its stripes once on a new connection. In one run, training resumed at the finished step after 12 s.

**Tests.** `tests/transport/test_lost_connections.py`, and `test_lost_connections_of_a_step_and_of_its_commit_lose_no_step` in `tests/cluster/test_connection_faults.py`.

## A link broke during a last commit

**Symptom.** With three members, nothing happened for 126 s, and a rollback followed.

**Cause.** The watchdog was idle between commands. The writer checked a link only if it had a surplus disk, with an empty ping on a pooled connection.

**Fix.** The writer always checks, with a new connection and a full frame. A stripe that no other disk can take goes through a third host. In one run, the commit
ended 20 s after the fault, on links of 10 Mbit/s. If a write waits for 15 s and a host that the coordinator hears answers no ping, the watchdog ends the generation.

**Tests.** `test_copy_that_three_hosts_need_avoids_a_broken_link` in `tests/checkpoint/test_redundancy.py`, and `test_commit_that_waits_for_an_unreachable_host_ends_the_generation`.

## A path dropped only packets above 9 KiB

Known since 0.4.1. A ping now has the largest MTU of the host's interfaces, up to 64 KiB. **Test.** `test_ping_fills_a_frame_of_the_network`.

## Clients without the token took all descriptors

**Symptom.** 4,096 idle connections ended an agent with status 1.

**Cause.** The port admitted that many whatever the limit was, and `EMFILE` was no outage.

**Fix.** Handshakes get a quarter of the limit, and the metrics port 64 connections. `EMFILE` and `ENFILE` are outages, and periodic reads of `/proc` skip them.
Events are still not logged while no descriptor is free.

**Test.** `test_agent_outlasts_idle_connections_and_a_shortage_of_descriptors` in `tests/cluster/test_connection_faults.py`.

## A storage that hung on one host was not among the 8 checked patterns

Known since 0.4.1. Successive checks now take turns through all patterns, 8 at a time, and stay with those that fail.
**Test.** `test_repeated_storage_checks_cover_every_input_pattern` in `tests/cluster/test_degraded_members.py`.
