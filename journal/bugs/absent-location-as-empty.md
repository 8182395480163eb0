# An absent location counted as empty

**Common cause.** A missing mount, a moved directory and a deleted one look alike. Jobs wrote below empty mount points,
missed rollbacks, or ended on all hosts for one host's mount.

**Current rule.** Hosts compare the ID of each location, and an absent location is an outage. See
[location-ids.md](../design/location-ids.md), which also has the limits.

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="bare-mount-points-outnumber-the-mount"></a>

## Hosts with bare mount points outnumbered those with the real directory

**Found by** a model's reading of the [check for copied locations](#copy-of-commit-url-blocks-commits).

**Symptom.** Two of five hosts had the mount. For `commit.url`, the decision rule left out all five after a storage failure
before the first commit. For `--output`, with real agents, the coordinators resigned in turn, and the job exited with 75 at
the wait timeout: "the output must be a directory or URL that all hosts share". No model was published, and no commit was lost.

**Cause.** All hosts that lack the coordinator's file count as one group, although each may have its own directory.

**Fix, for `commit.url`.** The hosts that its location markers have left out belong to neither group.

**Not fixed for `--output`,** which has no markers. Two options were considered and not built:

- Preferring the coordinator's group would publish the model to a bare mount point if the coordinator has one.
- A marker per host changes the listing that readers of the output see, and needs rules for its deletion.

**Tests.** `tests/cluster/test_bare_mount_points.py`. The one for the output is an expected failure.

<a id="commit-url-not-mounted-on-one-host"></a>

## Commits were reported although one host wrote to another directory

Found by an independent model-run test of the commits.

**Symptom.** A joining host lacked the mount of `commit.url`, so its segments went to the empty mount point.
Every commit was reported, and the loss of that host lost the model.

**Cause.** The coordinator listed the URL, saw that the segment was missing, marked it for a later rewrite and
published the head. The rewrite went to the same wrong directory.

**Fix.** `write_manifest` fails unless every segment is at the URL, and names the writer. That alone would stop
the job for good, so agents also compare the location: each lists the `location-` markers there, creates one if
there is none, and sends their names in its heartbeats. The coordinator uses the group of hosts that sees the job's
heads, else the one with the last members, else the largest. The others count as starting, are named in `status`,
and join when their marker changes.

**Rejected.** One marker in etcd would let a first host without the mount define the location. Trusting only the
listing would fail healthy commits on NFS, whose clients cache directories, so a missing name is also opened.

**Cost.** One read of the marker per agent and second, at most 100 a second in all. A file that disappears from
the URL now costs a generation, without a replay, where it cost one more commit.

**If no running host has the mount,** there is nothing to compare with, and the first version of this fix moved the
commit to the empty mount point. Refusing every empty URL would stop a job whose directory was deleted. So a head
records the directory's mount point, and the job waits if the directory has no head and is on another mount.

**Not detected.** A mount that no host ever had. A copy of the directory has the same marker, and needs
[another check](#copy-of-commit-url-blocks-commits).

**Tests.** `test_commit_fails_if_a_host_writes_to_another_directory`,
`test_emptied_directory_is_filled_again_unless_it_is_on_another_mount`,
`test_host_without_the_mount_is_named_and_joins_once_it_has_it`. `test_deleted_object_is_rewritten` expected a head
with a missing file, and now expects that commit to fail.

<a id="coordinator-without-mount-withholds-model"></a>

## A coordinator without the warm start's mount withholds a good model

**Found by** an independent model-run test of the fixes.

**Symptom.** After commit 0, only the coordinator of three agents loses the mount. All exit with 3, although nothing was
rolled back. A rerun with the mount publishes. This is a regression of [an earlier fix](#unmounted-warm-start-hides-rollback).

**Cause.** `describe_withdrawn_warm_start` returns a refusal from the coordinator's view, not an outage.

**Open.** No fix was run. By reading, an outage error alone would only make the job wait: a coordinator resigns if its host
check fails while another's works, and `HostChecks.advance` drops the check of the warm start at the first commit. A later
check must accept a deleted warm start, so each agent would need the recorded inodes. There was no time for that change.
The earlier fix stays, because publishing the descendant of a withdrawn model is worse than this refusal.

**Test.** `test_coordinator_without_the_warm_start_mount_is_replaced` in `tests/cluster/test_withheld_valid_models.py`,
an expected failure.

<a id="copy-of-commit-url-blocks-commits"></a>

## A host with a copy of `commit.url` blocked all commits

**Found by** reading the [check of the location](#commit-url-not-mounted-on-one-host), and reproduced with a bind
mount on one of three agents. Every generation had that host, and failed because its segment was not at the URL.

**Cause.** A copy of the directory has the same location marker.

**Fix** (`find_copied_locations`). During the storage checks, every agent opens the fence file of the coordinator's latest
generation, which no earlier copy has. That gives two groups, and the coordinator may be in either. The job's location is
that of most members of the last commit, or else of most hosts. The other group is left out.

**Rejected.** A new marker after each storage failure: agents notice it at different times, so healthy ones would be
left out. Looking for the last head: a copy of a stopped job has it.

**Not decided.** With equal groups nobody is left out, and commits fail by name as before. Choosing the copy would move the
job's commits away from the user's directory.

**Cost.** A new coordinator has no fence file yet, so its first generation has that host again.

**Tests.** `test_host_with_a_copy_of_commit_url_is_left_out` in `tests/cluster/test_local_faults.py`, and
`test_hosts_at_a_copy_of_commit_url_are_left_out` in `tests/cluster/test_degraded_members.py`.

<a id="missing-warm-start-mount-ends-job"></a>

## One host without the warm start's mount ends the job (open)

**Found by** an independent model-run test of the fixes.

**Symptom.** One of four hosts has an empty mount point. The three others exit with 2: "is not a
complete export: model.json does not exist". The message names no host.

**Cause.** `read_warm_start_index` raises `InvalidJobError`, which `classify_error` makes fatal. The job
ends before the hosts' checks of `warm_start.path` are compared.

**Fix.** None was tried. A warm start that is missing on all hosts must still end the job with 2, so the
coordinator must compare the hosts. Its comparison in `coordinator/hosts/input_errors.py` requires the `FileKey`
of a listed input file. There was no time to extend and test it.

**Test.** `test_host_without_the_warm_start_mount_does_not_end_the_job` in
`tests/cluster/test_unreachable_warm_start.py` is expected to fail.

<a id="unmounted-output-hides-rollback"></a>

## An unmounted warm start that is also the output hides its rollback

**Found by** an independent model-run test of the fixes.

**Symptom.** With `warm_start.path` equal to `--output`, the resumed descendant of a withdrawn model exits with 0. It exports
below the empty mount point, where the next mount hides it.

**Cause.** `describe_lineage_conflict` returns for equal locations before it calls `find_unmounted_path`.

**Open.** No fix was run. By reading, that call would extend [another bug](#coordinator-without-mount-withholds-model)
to the usual layout: a coordinator that alone lacks the output's mount would end the job with 3 instead of resigning.

**Test.** `test_unmounted_warm_start_that_is_also_the_output_withholds_the_model` in
`tests/export/test_warm_start_volume.py`, an expected failure.

<a id="unmounted-warm-start-hides-rollback"></a>

## An unmounted warm start let the descendant of a withdrawn model be published

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A night was interrupted, its warm start was rolled back, and the night resumed while the warm start's mount
point was empty. It published to its separate output with status 0. 0.4.0 did so too.

**Cause.** An absent location has no rollback markers, and counted as deleted. A deleted warm start must not block a job.

**Fix, in part.** If the location keeps an earlier export, the job records its directories up to the mount point, with
their inode numbers. If the location has no export at the end, the model is withheld with status 3 when the mount point
is no longer one, or when the nearest existing directory is empty and has another inode. A deletion causes neither.

**Cost.** A location that is deleted and created again as an empty directory can count as unmounted. So can a deleted
one that another host checks, if its mounts or local copies differ. `shardembed export` then publishes.

**What remains.** After a move, the path looks exactly as after a deletion. Withholding for every absent location would
block jobs whose warm start was deleted on purpose, which `test_warm_start_must_be_readable_or_absent_at_the_end`
forbids. A job that began before 0.4.1 has no record.

**Test.** `tests/export/test_warm_start_volume.py`, in which the move is an expected failure. The tests replace
directories and `os.path.ismount`, and mount no volume.

<a id="unreadable-warm-start-skips-rollback-check"></a>

## A denied read of the warm start skipped the check for rollbacks

**Found by** an independent model-run test of the external services.

**Symptom.** The descendant of a withdrawn model was published without a warning.

**Cause.** Every error but an outage meant "no export".

**Fix.** The model is withheld with status 3 and the cause. A rerun publishes it once the location is readable
or absent.

**Test.** `test_warm_start_must_be_readable_or_absent_at_the_end` in `tests/export/test_model_order.py`.

<a id="warm-start-outage-blocks-export"></a>

## An outage of the warm start's storage delayed the publication

**Found by** an independent model-run test of the core.

**Symptom.** The storage went down after the commit of step 0. The job committed its last step, and exited with
75 at the wait timeout. The manual said that the export is read only before step 0.

**Cause.** Before each publication, the job reads the index at `warm_start.path` to look for a rollback.

**Fix, in part.** A rollback withdraws only exports after the one that it publishes, so never the oldest one of a
location. A job records whether its warm start is that one (`has_oldest_warm_start`), as a single export or a copy is.
It then reads the location for at most 3 s, and publishes after any failure. The read remains for a model that
`shardembed export` has published a second time, after another; a rollback of that copy is missed during an outage.
If S3 accepts connections and never answers, `reference` exits 60 s after it has published, when Arrow's request ends.

**Why the rest cannot be fixed.** Let the location keep an earlier export, and take two runs. In both, the location
fails after step 0. In one, it was rolled back just before that. `rollback` knows only the location, and a job may have
only read access to it, so the job can leave no address there. Reading periodically leaves the time after the last read.
The job therefore sees the same in both runs, and publishes in both or in neither. Publishing
[serves a withdrawn model's descendant](#unreadable-warm-start-skips-rollback-check). Waiting loses nothing, and
`shardembed export` publishes at once. 0.4.0 promised both, and also waited.

**Test.** `test_publication_does_not_need_the_storage_of_the_warm_start` and the tests around it in
`tests/export/test_model_order.py`. Its case with an earlier export is an expected failure.
