# A setting or a file name counted as protection

**Found by** an independent model-run test of 0.5.0.

**Common cause.** Each caller decided by itself whether a commit was safe: from the setting `commit.url`, from file names, or from
the addresses in the manifest.

**Current rule.** A piece counts only where a location lists it with its expected size. `locate_intact_pieces` serves the hand-over,
the check whether a leaving disk is expendable, `status` and `inspect`. A generation marks the other pieces as corrupt, which
withholds the head from `commit.url`, its deletions and their share of `status`. An I/O error means unknown.
The tests are in `tests/checkpoint/test_verified_pieces.py`.

## A notice during the first commit at a new URL lost the model

**Symptom.** A job with 430 MB was restarted with `commit.url` at 6 MB/s. Its three members got 30 s of notice. The spare received
0 bytes, and the upload did not finish.

**Cause.** `needs_protection` returned False whenever the URL was set. Copies then began only after the last commit, which was that upload.

**Fix.** The URL is one more location in the inventories. What it lacks is copied first, and the upload is suspended meanwhile.
A host that has found the whole commit at the URL needs no protection, as before. The rules for repairs, resignations and stalled disks
now also ask whether the head is known to be at the URL.

**Cost.** If the coordinator hears of a signal before the host has checked the URL, it lists the URL and reads the manifest twice more,
and suspends the last commit for that time. No piece is copied: `test_notice_copies_nothing_that_the_url_has`.

**Test.** `test_notice_copies_a_commit_that_the_url_lacks`, for an added, a changed and an emptied URL.

## Commits were reported with a truncated S3 object

**Symptom.** One object was cut in half. Three more commits were reported, and none could be restored without the hosts.

**Cause.** After the listing had shown the wrong size, a read of 0 bytes at the expected end was to rule out a cached NFS listing.
On S3, such a read succeeds for any existing object. A longer file passed in a directory too, and a leaving host checked only names.

**Fix.** That check reads the trailer, which must have the expected payload size. A listed size above the expected one is final.
It costs nothing while the listing is right.

**Test.** `test_file_of_another_size_at_the_url_is_rewritten`.

## `status` counted a failed disk

**Symptom.** While a job waited for a host, a second host's file system failed. 45 s later `loss_tolerance` still promised one more loss.

**Cause.** The coordinator learned of defects only with a commit or an inventory.

**Fix.** Each heartbeat has the pieces that have failed the host's last check, and whether its whole disk has. The first fix checked only the listing, which ext4 still answers from its cache
after a shutdown, so each check now also reads one block of one file directly. Those pieces do not count, nor does a disk that blocks
for two host timeouts. An agent without a coordinator states no tolerance. Polling the inventories was rejected: it sends every file name of every host.

**Cost.** One read of 4 KiB per second, and a few bytes per heartbeat while the disk is intact. The coordinator keeps the file lists of two commits.

**Test.** `test_tolerance_omits_the_pieces_that_a_waiting_host_has_lost` in `tests/cluster/test_status_of_disks.py`.

## `inspect` counted truncated pieces

**Symptom.** With the segments of two of three state directories empty, it stated a tolerance of 2 and no missing file.

**Cause and fix.** It located pieces by name. Now it counts intact pieces, and lists truncated ones under `missing_files`. Reads still try
a truncated piece, whose first part may be needed.

**Test.** `test_inspect_counts_no_truncated_piece`.

## `inspect` and `verify` ignored missing heads

**Symptom.** Two of three state directories lacked the head. `verify` exited with 0, and `inspect` stated a tolerance of 2 instead of 0.

**Cause and fix.** Both looked only at the files that the head names. Without `commit.url`, the intact copies of the head now count as one more file, and
`verify` reports a directory that has pieces but no head. That costs one small read and one listing per directory. `status` is unchanged, since a running job has its head in etcd too.

**Test.** `test_head_counts_as_a_file_of_the_commit`.

## `inspect` overstated `domain_count` after a hand-over

**Symptom.** All pieces were in one zone, and it stated that the commit survives the loss of a zone.

**Cause.** It guessed a directory's host from the addresses at which its pieces had been written, so a spare got the domain of a host that had left.

**Fix.** Each agent records its domain in `failure-domain.json`, with one fsync when it changes. No guess can be right: a spare with all pieces of
one host has the same files as that host. So `domain_count` is null if a directory lacks the file, as one of 0.5.0 does until its agent starts.

**Test.** `test_inspect_uses_the_failure_domain_of_each_state_directory`.

## One failed listing rewrote half of the stored rows

**Symptom.** `getdents64` failed with ENOMEM for a second, and the next two commits wrote 10.8 MB instead of 0.5 MB.

**Cause.** A failed listing counted as an empty directory, and a failed read as a corrupt file. Such pieces were never verified again.

**Fix.** After an I/O error a piece is unverified, and is read again every second. It is replaced only if that fails for 5 s, and counts again
once it is read intact. A commit in between has the coordinator verify it, and copy it if needed. A leaving host whose listing fails
assumes that it has pieces. The size checks now also continue during a checksum scan, which never pauses above about 40 GB per host.

**Cost.** The commit after a disk has failed is brought forward 5 s later. After a failed listing, the host reads all of its pieces once.

**Tests.** `test_transient_error_rewrites_no_row`, `test_pieces_count_as_lost_only_while_an_error_persists`,
`test_commit_verifies_the_pieces_that_were_unreadable_at_its_snapshot`, `test_sizes_are_checked_during_a_long_checksum_scan`.
