# Commits were reported although one host wrote to another directory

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
[another check](bug-copy-of-commit-url-blocks-commits.md).

**Tests.** `test_commit_fails_if_a_host_writes_to_another_directory`,
`test_emptied_directory_is_filled_again_unless_it_is_on_another_mount`,
`test_host_without_the_mount_is_named_and_joins_once_it_has_it`. `test_deleted_object_is_rewritten` expected a head
with a missing file, and now expects that commit to fail.
