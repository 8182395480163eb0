# A stopped job refused the one member that its record named

**Found by** an independent model-run repetition of the fault check.

**Symptom.** Member 0 was killed, and the three others got SIGTERM. After `stop`, they were paused while
member 0 restarted. It exited with 4, they left without a hand-over, and the commit was lost with their
disks.

**Cause.** The generation's record had one member's address. Its closed port proves that no step runs,
but the restarted agent and `stop` also took it as proof that no leaving host waits.

**Fix.** Each agent writes a second record under `agents/`, without a lease, and deletes it when it exits.
An agent is refused only if the ports of all other recorded agents are closed. Before a coordinator ends a
stopped job, `absent_holders.py` checks whether the connected agents list every file of the commit. If not, it
waits for the absent agents as for silent leaving hosts, whether or not it has heard of a signal. Without a
registered agent, `stop` waits up to 30 s while a recorded one accepts connections.

**Test.** `tests/cluster/test_stopped_job.py`.

**Options that lost.** A list of all members in the generation's record: every heartbeat has that record, and
the last copies may be on a spare, or on members of an earlier generation. Records of leaving hosts: a host
that is cut off cannot write one. Waiting for every absent agent: one [hung
member](bug-stop-waits-for-hung-member.md) would delay each `stop` by the progress timeout.

**Costs and limits.** One more write per registration and exit, and about 150 bytes of etcd per agent. The
records of crashed agents are deleted at a later generation's first commit. A stop without the hosts of the
commit takes up to the progress timeout if they hang, and 20 s if their machines have vanished; an agent that
starts meanwhile exits with 4 that much later. The check compares names and sizes, not checksums. A host that
stays paused beyond that wait still exits without a hand-over.
