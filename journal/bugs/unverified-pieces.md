# A listed piece counted as an intact one

**Common cause.** Names and sizes stood for contents. A piece could be corrupt, lost or about to be deleted, and a
report of corruption did not say which copy it meant.

**Current rule.** Pieces are tracked by address, count only after their retention was requested, and are verified before
a host is released. See [replication.md](../design/replication.md#design).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="corrupt-copy-hides-intact-copy"></a>

## One corrupt copy hid the intact one of the same name

**Found by** an independent model-run test of recovery.

**Symptom.** An agent without workers had a corrupt copy. The leaving host's intact piece was never
copied.

**Cause.** A report of corruption has only a name, and the transfer dropped that name at every address.

**Fix.** The transfer tracks pieces by address. A report makes each remaining holder verify its own
copy, and a corrupt one is overwritten.

**Test.** `test_corrupt_copy_does_not_hide_the_intact_one` in `tests/checkpoint/test_hand_over.py`.

**Notes.** A host with a corrupt piece used to stop being a receiver, which cannot work if it is the
only one. It now stops if the same piece is corrupt again after a copy, so the rounds still end.

<a id="corrupt-file-at-commit-url"></a>

## A leaving host exited with the last intact copy of a file that was corrupt at `commit.url`

**Found by** reading the hand-over, and reproduced with in-process hosts.

**Symptom.** One byte was wrong at the URL. The host that had cached the file left, and the commit could not be restored.

**Cause.** The agent, the hand-over and the running generation all compare the files at the URL only by size.

**Fix.** Whatever ends an agent that has a signal, it first reads back from the URL each file of the commit that it has
cached, and replaces a corrupt one from its verified copy. It retries a failed replacement until the wait timeout.

**Test.** `tests/checkpoint/test_cached_files.py` and `tests/cluster/test_exit_repair.py`. They replace an expected failure that ran only the hand-over.

**Notes.** A checksum inside the hand-over was rejected: training would pause for the read at each preemption, and the
other ways to exit would lack it. Cost: the agent exits later, by the time to read its committed rows from the URL. If the URL
gives an error, or no block for two host timeouts, [another agent verifies the files](#leaving-agent-cannot-read-commit-url).

<a id="corrupt-piece-on-remaining-host"></a>

## A hand-over counted pieces by size, and released the intact copies

**Found by** an independent model-run test of the commits.

**Symptom.** One bit was wrong on the one remaining host. The hand-over copied 0 bytes, both other hosts
exited, and the commit failed its checksum.

**Cause.** Copies were verified, but pieces that a host already had were not.

**Fix.** After the copies, the remaining hosts verify enough of their own pieces to read every file. A
corrupt one is replaced. A disk that has had an error reads its new copies back.

**Test.** `test_undetected_corruption_on_the_remaining_hosts_is_replaced` and
`test_disk_that_corrupts_every_copy_does_not_count` in `tests/checkpoint/test_hand_over.py`.

**Notes.** Cost: before a release and the next generation, each remaining host reads about its committed
rows once from its own disk, also if only one host leaves. The copies come first, because the notice may
end.

<a id="corrupt-stripe-during-repair"></a>

## A repair looped forever over a corrupt stripe

**Found by** an independent model-run test of the commits.

**Symptom.** A stripe was truncated while a repair ran. It was rebuilt over 1,000 times, and nothing was
committed.

**Cause.** The report of its name hid each rebuilt stripe too, and every round counted as progress.

**Fix.** Pieces are [tracked by address](#corrupt-copy-hides-intact-copy). Each round either adds
a copy or removes a piece, a source or a receiver.

**Test.** `test_repair_ends_if_a_stripe_is_found_corrupt_while_it_runs` in
`tests/checkpoint/test_late_corruption.py`.

**Notes.** A truncated piece without another copy also counted as present in the repaired file. Sizes
are now compared.

<a id="hand-over-counts-files-being-deleted"></a>

## A hand-over counted copies that were being deleted

**Found by** an independent model-run test of recovery.

**Symptom.** The remaining host was slowly deleting surplus copies. The hand-over copied 0 bytes, and
the deletion then removed all segments.

**Cause.** Deletion stopped only on hosts that were sent copies.

**Fix.** Every remaining host first finishes its deletions and retains the rest, and only then lists its
files. One that does not confirm this is only a source.

**Test.** `test_copies_that_a_pending_deletion_removes_do_not_count` in
`tests/checkpoint/test_hand_over.py`.

**Notes.** Canceling the deletion was rejected: that of the last commit frees the space for the copies.
Cost: two more calls of each remaining host.

<a id="leaving-agent-cannot-read-commit-url"></a>

## A leaving agent that could not read `commit.url` exited with the last intact copy of a file

**Found by** a model's reading of the [exit check](#corrupt-file-at-commit-url), and reproduced with real agents.

**Symptom.** Reads of the URL failed on the leaving host alone, and one of its files was corrupt there. The coordinator
released it by the files' sizes, the agent exited with a warning, and the commit could not be restored.

**Cause.** Only the leaving agent verified checksums at the URL.

**Fix** (`verify_before_exit`). An agent whose own check fails, stalls or finds no head asks up to 16 others whether they
can read the head. One of them runs the same check, and reads the cached copies from the leaving agent.

**Test.** `tests/cluster/test_delegated_url_check.py`.

**Costs and limits.** Two more methods. If the URL hangs on all hosts, the exit takes one more host timeout. If no other agent
can read the URL at that moment, or the job has ended, the agent still exits unverified. The loss then needs a file that the
URL's storage has corrupted.

**Not built.**

- Staying until the URL is readable would keep every host without the mount until the wait timeout.
- Copies of the cached files on other hosts would be deleted by the running generation's next commit, whose manifest lacks them.

<a id="lost-pieces-before-a-commit"></a>

## The first commit after a running host lost its pieces was not redundant

**Found by** an independent model-run test of the commits.

**Symptom.** The files of one host were deleted while it ran. The next commit was unrestorable after two
more losses.

**Cause.** The coordinator learned of the loss from the commit's parts, but repaired only if the
previous commit had been degraded, and never a file with a corrupt piece.

**Fix.** It repairs by copies before it writes the manifest whenever a part reports a piece, also on two
hosts.

**Test.** `test_first_commit_after_a_running_host_lost_its_pieces_is_redundant` in
`tests/checkpoint/test_late_corruption.py`.

**Notes.** Sending the names to the writers in heartbeats was rejected: a loss that the commit's own
size check finds would come too late. Cost: that commit waits for the copies.
