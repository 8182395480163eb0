# One member that could not reach commit.url stopped the job

**Found by** an independent model-run test of the core. The packets between one of four members and S3 were
dropped. Every generation had the same members and failed. If that member was the coordinator, it never resigned.

**Cause.** The failed piece had the address of the URL, so the failure counted against no host.

**Fix.** The [storage checks](bug-one-host-loses-input-storage.md) cover `commit.url`, and a check without a reply
fails after the host timeout. A coordinator that is left out for this reason resigns, and stands for election after
the others.

**Test.** `test_coordinator_that_loses_commit_url_resigns_and_is_left_out` in
`tests/cluster/test_host_exclusions.py`.
