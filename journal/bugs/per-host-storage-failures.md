# Storage was assumed to fail for all hosts alike

**Common cause.** A storage error counted against no host, or the check did less than the operation that had failed. The
same members were chosen until the wait timeout.

**Current rule.** After a failure, all agents check the failed operation. A host whose check fails while another's
succeeds is left out. See [agent-records.md](../design/agent-records.md#failures) and
[location-ids.md](../design/location-ids.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="host-joins-before-its-storage-check"></a>

## A host with a hung `commit.url` joined again before its check left it out

**Found by** an independent model-run test of the core under faults. Each join cost another stall.

**Cause.** Its back-off of 1 s ended long before the three host timeouts that an exclusion takes. And the first commit
of the others ended the checks, before its own had timed out.

**Fix.** A check that has begun continues until its first result. A host does not join a running generation while a
check is pending, or fails without failing on a member (`delay_suspect_joins`).

**Not changed.** A generation that starts right after the failure can still include that host. Hosts notice a common
outage at different times, and only all members can commit their finished steps.

**Test.** `test_host_joins_only_after_its_storage_check` in `tests/cluster/test_degraded_members.py`.

<a id="input-link-drops-large-packets"></a>

## A member whose link to the input dropped large packets was chosen again

**Found by** an independent model-run review of the choice of members. Packets above 1,400 bytes from S3 to one member
of four were dropped. That member was chosen again, and all agents exited with 75.

**Cause.** The check of the input read one byte, whose reply fits into a small packet.

**Fix.** Each check transfers 16 KiB, which exceeds a jumbo frame, and reads the largest file of a pattern.

**Cost.** The recovery took 63 s in one run. The generation that starts before the checks have their results still
has that host, and must fail first.

**Test.** `test_storage_check_fails_if_large_replies_are_lost` in `tests/cluster/test_degraded_members.py`. Its server
returns an error in place of each large reply, so that no timeout has to pass.

<a id="large-uploads-fail-on-one-host"></a>

## A member whose large uploads to `commit.url` failed was chosen again (0.5.1)

**Found by** an independent model-run test. One of four members got status 502 for each PUT above 64 KiB, as behind a proxy with a
body limit. 14 generations had the same members, and nothing was committed in 160 s.

**Cause.** The check of `commit.url` wrote 16 KiB, which succeeded.

**Fix** (`create_url_check`). A host remembers the size of its largest unfinished write to the URL. Its check uploads that much, up to
10 MiB, until it has succeeded once. In one run of the same test, a commit followed after 39 s and three failed generations.

**Rejected.** A back-off for the host that reports the failure, as for a failed disk: it would blame one host for a common outage. A large
probe on all hosts: a size limit above that of the job's files would then exclude hosts that can commit.

**Cost.** One upload of up to 10 MiB per member after a storage failure, and one per check while it fails. None in a healthy job.

**Test.** `test_storage_check_fails_if_only_large_uploads_fail` in `tests/cluster/test_degraded_members.py`.

## A member whose multipart uploads to `commit.url` failed was chosen again (0.5.1)

**Found by** an independent model-run test of the previous fix. One of four members got status 502 for each `UploadPart`, and nothing was committed in 160 s.

**Cause.** The probe ended one byte below the size of a part, so it was a single PUT.

**Fix.** The limit is exactly one part, so a failed write of at least 10 MiB is probed by a multipart upload. `publish_file` aborts it after a failure.
The remembered size includes the `append` that failed, which is the one that starts the upload. In one run of the same test, two commits followed within 46 s, without that host.

**Cost.** One byte and two requests more per large probe. As for a commit file, an incomplete upload remains if the abort fails too, or the agent is killed.

**Test.** `test_storage_check_fails_if_only_multipart_uploads_fail` in `tests/checkpoint/test_shared_storage.py`.

## `verify` implied that a deleted head is repaired at once (0.5.1)

**Found by** an independent model-run test: with a commit interval of 600 s, the head was still missing after 50 s.

**Cause.** Hosts monitor their pieces, but not their heads. Each commit stores its head on all agents (`confirm_commit`).

**Fix.** Only the message changed: a running job repairs the files "with its next commit". It has no test.

<a id="listings-fail-on-the-coordinator"></a>

## A coordinator that alone could not list `commit.url` never resigned (0.5.1)

**Found by** an independent model-run test, as a suspicion. With status 503 for each listing of the coordinator of four hosts, nothing was committed in 160 s.

**Cause.** Each generation begins with a listing, but the check of `commit.url` only wrote and read.

**Fix** (`create_url_check`). The check also lists the location. In one run of the same test, two commits followed within 21 s.

**Cost.** While checks run, each agent lists the URL every 30 s, and at each check while that fails.

**Test.** `test_storage_check_fails_if_only_listings_fail` in `tests/cluster/test_degraded_members.py`.

<a id="leaving-host-without-url-stalls-job"></a>

## Leaving hosts that could not write to `commit.url` stalled the job for the progress timeout

**Found by** an independent model-run review of the cluster's fixes. Two of four hosts got SIGTERM while `commit.url` was
read-only on them alone. Training paused for 132 s.

**Cause.** No host is left out for a storage error if too few would remain. That count omitted the leaving hosts, and then
subtracted their errors too. Without an exclusion, the members [retried the last commit](discarded-finished-steps.md#signal-during-outage-replays-steps).

**Fix** (`Exclusions.mark_agents`). It counts the ready hosts without an error.

**Cost.** The members still retry for the two host timeouts that distinguish this fault from a common outage.

**Test.** `test_commit_is_not_retried_with_leaving_members_that_alone_cannot_write` in `tests/cluster/test_common_faults.py`.

<a id="member-cannot-write-commit-url"></a>

## A member that could not write to `commit.url` was chosen again

**Found by** an independent model-run review of the choice of members. The mount of `commit.url` became read-only on
one member of four. The host was named, but chosen for all 12 generations, and the job exited with 75 at the wait
timeout. 0.4.0 does the same.

**Cause.** The check of `commit.url` read a modification time, which still worked.

**Fix** (`probe_store`). The check does what a commit does: it writes, reads and deletes a file of 16 KiB. The check of
an output directory had the same gap, and now asks whether it is writable.

**Cost.** After a storage failure, and while a host is left out for its storage, each agent writes that file once a
second, and less often above 100 hosts. An agent that exits meanwhile can leave it behind.

**Not detected** by this fix: an [S3 output that one host cannot write](#one-host-cannot-use-output).

**Tests.** `test_storage_check_fails_if_commit_url_cannot_be_written` in `tests/cluster/test_degraded_members.py`, and
`test_check_fails_if_the_output_directory_is_missing` in `tests/cluster/test_output_checks.py`.

<a id="member-cut-off-from-commit-url"></a>

## One member that could not reach commit.url stopped the job

**Found by** an independent model-run test of the core. The packets between one of four members and S3 were
dropped. Every generation had the same members and failed. If that member was the coordinator, it never resigned.

**Cause.** The failed piece had the address of the URL, so the failure counted against no host.

**Fix.** The [storage checks](#one-host-loses-input-storage) cover `commit.url`, and a check without a reply
fails after the host timeout. A coordinator that is left out for this reason resigns, and stands for election after
the others.

**Test.** `test_coordinator_that_loses_commit_url_resigns_and_is_left_out` in
`tests/cluster/test_host_exclusions.py`.

<a id="member-loses-input-mount"></a>

## A member that lost the mount of the input ended the job

**Found by** an independent model-run review of the choice of members. The input was unmounted on one member of
four. The job ended with status 2 and ENOENT, and the error did not name the host. 0.4.0 does the same.

**Cause.** A missing file was invalid input, which was fatal before any storage check compared the hosts. So were
denied access and a changed copy of a file.

**Fix.** Any error in the read of a listed file carries that file's key (`data/input_files/read_errors.py`) and pauses the job.
Every agent then checks that file: it reads its start, and compares it with the listing. The existing rule leaves out
a host whose check fails while another's works. An error that is no outage, and that the checks do not attribute to
its reporter, ends the job with status 2 at its third occurrence without a commit of a new step
(`coordinator/hosts/input_errors.py`). An invalid row still ends it at once, and so does any input error of `train`.

**Rejected.** Repeating the failed extent on every host each second: it can be gigabytes. It is
[decoded once](#silently-corrupt-input-copy) if the file seems unchanged. A read error of the process that scores
the warm start still ends the job.

**Cost.** Input that has changed for all hosts ends agents two generations later, and the finished steps are committed
first. If the job needs the host without the file, it waits and names it, and exits with 75 instead of 2.

**Tests.** The first five of `tests/cluster/test_degraded_members.py`, and the first two of
`tests/cluster/test_local_faults.py`.

<a id="member-loses-second-input-storage"></a>

## A member that lost the second storage of the input was chosen again

**Found by** an independent model-run review of the choice of members. `data.train` listed a directory and then a
bucket, which answered one member of four with 503. That member was chosen again until all agents exited with 75.

**Cause.** The check read only the first file of each listing, which was in the directory.

**Fix.** Every agent [checks the file whose read failed](#member-loses-input-mount). A stall names no file, so
the check of the input also reads one file of each pattern, or of 8 evenly spaced patterns if there are more.

**Not detected.** A storage that hangs without an error on one host, if none of those 8 patterns is on it.

**Test.** `test_storage_check_fails_if_any_input_storage_is_lost` in `tests/cluster/test_degraded_members.py`.

<a id="one-host-cannot-use-output"></a>

## One host that could not use the output blocked the export

**Found by** independent model-run tests of the choice of members and of the core under faults. One host could read an
S3 output but not write it, or had the bare mount point of `--output`. Each attempt had the same members, until the wait timeout.

**Cause.** The check of the output wrote nothing, and did not compare the hosts' directories.

**Fix** (`OutputChecks`). The coordinator announces the latest generation that ended while it exported. Each agent then
writes and deletes a probe file, as at its start, until that has worked once. It also looks for the attempt file of that
generation or a later one, and the hosts are grouped by the result as for a
[copy of `commit.url`](absent-location-as-empty.md#copy-of-commit-url-blocks-commits). A full disk ends the job only if the host sees the
attempt file, since the disk below a bare mount point is often small.

If no two hosts share the output, each coordinator is the minority and resigns, which restarts the wait timeout. So an
agent that has resigned after a failed export announces no further one.

**Not changed.** If the shared output itself is full for one host, [the run ends](#output-full-for-one-host).

**Cost.** Two fields in heartbeat messages. An agent that exits during its probe leaves a file, which the next export deletes.

**Tests.** `tests/cluster/test_output_checks.py`.

<a id="one-host-loses-input-storage"></a>

## One member without its input storage ended the job

**Found by** an independent model-run test of the control plane. The S3 endpoint of one of four members answered
503. The same four hosts were retried until all exited with status 75.

**Cause.** A storage failure counted against no host.

**Fix.** After a storage failure or a stall, the coordinator asks all agents to check the input, `commit.url` and
the output with one small read each (`agent/host_checks.py`). A host whose check has failed for two host timeouts,
while that of another host has worked for as long, is left out and named (`coordinator/hosts/exclusions.py`). It keeps
checking, and joins when its check works. A common outage excludes nobody.

**Rejected.** Backing off the host that reported the failure. A generation ends at the first report, so in a common
outage one host would be blamed too, and its shards would move for nothing. It would also join again, and fail,
every 30 s.

**Cost.** None in a healthy job. While a host is left out, each agent makes up to four small requests a second, and
fewer above 100 hosts. The checks were later extended to [single files](#member-loses-input-mount) and
[writes](#member-cannot-write-commit-url).

**Tests.** `test_member_that_loses_its_input_is_left_out_until_it_returns` in
`tests/cluster/test_host_exclusions.py`; the tests of storage checks in `tests/cluster/test_member_choice.py`.

<a id="one-host-without-warm-start-blocks-job"></a>

## One host without the warm start's storage blocked the job

**Found by** an independent model-run test of the core.

**Symptom.** One of four agents lost its route to the S3 store of `warm_start.path` before the first commit. Every generation
included it and failed.

**Cause.** The storage checks by which the coordinator leaves out a host covered the input, the output and `commit.url`, but not the warm start.

**Fix.** Until the job has a commit, the checks also read the beginning of the warm start's `model.json`. Afterward the host joins,
since members then restore the commit.

**Test.** `tests/cluster/test_unreachable_warm_start.py`.

<a id="output-full-for-one-host"></a>

## An output that is full for one host ends the run

**Found by** reading the [checks of the output](#one-host-cannot-use-output), and reproduced with two real agents.

**Symptom.** Writes to the shared output fail with ENOSPC on one host, as with a quota per client. All agents exit with 75 and
name the error, although the other host could export. The commit stays, and a rerun without that host publishes it.

**Cause.** A full output ends the job, because a retry cannot free space.

**Fix.** None. These options were considered and not built:

- A probe file. The failed host has deleted its parts, so a small probe succeeds everywhere. One of the parts' size would
  fill an output that other jobs share.
- Leaving out the host that failed. If the output is full for all, each host in turn would cost a restore and an export
  before the job names the cause.

**Test.** `tests/cluster/test_output_quota.py` is an expected failure.

<a id="silently-corrupt-input-copy"></a>

## Corruption in one host's copy of the input ended the job

**Found by** an independent model-run review of the choice of members. A file with an unchanged size and change time
could not be decoded on one host. Every host's check passed, so the third failure ended the job with status 2.

**Cause.** The check read only the start of the file.

**Fix.** An error after the file has been found unchanged carries the range of rows that was being read, and each
agent's check decodes that range until it has succeeded once.

**Rejected.** Hashing the whole file. For a large one, the check would time out on the healthy hosts too.

**Not detected.** Corruption that still decodes, as in Parquet pages without checksums. If it gives an invalid value,
that is an invalid row.

**Test.** `test_check_of_a_file_fails_if_this_hosts_copy_is_silently_corrupt` in `tests/cluster/test_degraded_members.py`.

## Large downloads from `commit.url`

**Found by** an independent model-run test of the release candidate. After a restart with empty disks, one of four hosts got HTTP 502 for each ranged GET above 64 KiB.
The job did not train in 160 s, because the probe read only 16 KiB and so blamed no host.

**Fix.** A failed read records its size, as a failed upload does, and the probe reads back all that it writes. A large read that hangs records nothing.

**Test.** `test_storage_check_fails_if_only_large_downloads_fail`. **Cost.** After a failed transfer, a probe also reads up to 10 MiB.
