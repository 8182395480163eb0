# A minority without storage kept the coordinator

**Found by** an independent model-run review of the fixes to the choice of members. With `commit.url`, two of three
members were cut off from the other three hosts and from the input in S3. They restarted a failing generation every
17 s, while the other side could have trained, as it does in 0.4.0.

**Cause.** The fix for [cut-off spares](bug-cut-off-spares-depose-coordinator.md) let a minority keep the role unless
the commit was unavailable. Storage failures and stalls did not count, and no connected host had a working storage
check to compare with.

**Fix** (`can_continue_in_minority`). A coordinator in a minority also resigns after three failed generations of any
kind without a commit of a new step.

**Cost.** The majority takes over only after those three failures: after 59 s in one run of the review's
case (`--progress-timeout 20`), against 17 s in 0.4.0. Resigning at the first failure was rejected: with
`commit.url`, a majority that lacks the storage never gives the role back. Without `commit.url`, a minority
[often stays](bug-minority-resigns-until-no-election-is-left.md).

**Test.** `test_coordinator_of_a_minority_resigns_after_three_failures_without_a_commit` in
`tests/cluster/test_minority_coordinator.py`.
