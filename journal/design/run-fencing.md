# Fencing `train` runs at `commit.url`

Two `train` runs of one job with different state directories have no common metadata store. Release
0.2.0 kept them apart with a lease file that expires after 12 s. A run that was suspended for longer
continued beside its successor. Each deleted the files that its own head did not reference, and a
reported commit could not be restored.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Check the lease's expiry before each commit | The run can be suspended between the check and the write |
| A conditional write of the head | Arrow's file systems have none, and it would not fence deletions |
| A directory per run | A successor references its predecessor's segments, so deletions still cross runs |
| Write, then compare tokens | Needs only a listing that shows completed writes, as on S3 and local file systems |

## The protocol

1. A run publishes a token greater than all that it lists. Then it reads the head.
2. A run writes a head. Then it lists the tokens. It reports the commit, deletes files or publishes
   the export only if its token is still the greatest.

One of the two sees the other's write. So a successor starts from every reported commit, and a late
deletion removes only files that no later head references. Each commit costs one more listing.

The first draft ended there, and missed that a fenced run can still write one unreported head at any
later time. Readers select the greatest `(sequence, generation)`, so that head must either lose or be
restorable. Two more rules ensure this:

3. Each generation is registered in a fence file, and must exceed the generations of other runs.
4. A run deletes no file of another run until it has made a commit of its own.

`tests/checkpoint/test_fencing.py` writes the late head after 0, 1 and 2 commits of the successor.

The lease remains, so that a second run does not supersede a healthy one.

## Limits

- Fence files are empty and never deleted: one per run and one per generation.
- An NFS client caches listings, which was once thought to hide a new token. But each listing on which safety rests follows a write of the
  same client to that directory, and Linux then discards the cache if another client has changed it (`nfs_post_op_update_inode_locked`,
  `nfs4_update_changeattr_locked`). `test_cached_listings_hide_no_token` has a model of that cache. No real NFS server was tested.
  The check before an export follows no write. If it misses a token, the run publishes the model of its last reported commit.
- Up to 0.4.0 agents were fenced only by etcd. They now [use this fence too](../bugs/merged-commit-chains.md#two-etcd-clusters-share-commit-url).

## Details of the implementation in 0.5.0

### Job IDs

`agent` takes its ID from `--job-id`. `train` keeps it in the state directory, and chooses it on the
first run, by [the manual's table](../../docs/operations.md#job-ids).

The model code includes its constants. Bits that differ only by rounding, as on another CPU type,
make no other job: that resume is refused. The input includes `data.eval` if the quality gate compares on it,
so a gated job continues no job without that setting, and no shorter job that began without it.

So any `train` jobs can share a URL. A run renews a `lease-` file there every 3 s. Another state
directory of the same job is refused while the lease is renewed, and waits up to 12 s for that of a
killed or suspended run. A suspended run that continues after that reports no further commit, and
exits with status 2. If a job's head or manifest at the URL cannot be read, it may be the one to resume, so `train`
waits for an outage to end, and otherwise takes no new ID and names the files to delete.

Agents of two etcd clusters with one job ID and URL are fenced likewise, without a lease: those that start later resume
the job, and the others exit with status 2.
