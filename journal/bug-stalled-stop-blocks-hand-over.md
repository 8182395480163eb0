# A stalled stop blocked the hand-over and the last commit

**Found by** an independent model-run test of the core.

**Symptom.** The members with the commit's files got SIGTERM while another member's disk was frozen, or while the input
stalled. Their notice ended without a hand-over to the healthy spare, so a reported commit was lost. `stop` during an input
stall did not commit the finished steps.

**Cause.** Members agree on a stop within a step, and the hand-over follows that stop's commit. Only the progress timeout
ended the wait.

**Fix.** If all members have waited for samples for a host timeout, a stop or a signal pauses the generation, and the recovery
commits the finished steps. After any stall of two host timeouts, it is paused if leaving hosts endanger the commit and a
remaining host can write.

**Tests.** `tests/cluster/test_stalled_stop.py`. With `fsfreeze` and default timeouts, the hand-over ended 12.6 s after the signal.

**Costs.** The second rule may discard uncommitted steps, and both pauses are logged as faults. One attempt to commit those
steps still precedes the hand-over, and can stall for another two host timeouts. If a running generation's last commit is overdue, the
[copies now run beside it](bug-slow-member-delays-hand-over.md).
