# One member without its input storage ended the job

**Found by** an independent model-run test of the control plane. The S3 endpoint of one of four members answered
503. The same four hosts were retried until all exited with status 75.

**Cause.** A storage failure counted against no host.

**Fix.** After a storage failure or a stall, the coordinator asks all agents to check the input, `commit.url` and
the output with one small read each (`agent/host_checks.py`). A host whose check has failed for two host timeouts,
while that of another host has worked for as long, is left out and named (`coordinator/exclusions.py`). It keeps
checking, and joins when its check works. A common outage excludes nobody.

**Rejected.** Backing off the host that reported the failure. A generation ends at the first report, so in a common
outage one host would be blamed too, and its shards would move for nothing. It would also join again, and fail,
every 30 s.

**Cost.** None in a healthy job. While a host is left out, each agent makes up to four small requests a second, and
fewer above 100 hosts. The checks were later extended to [single files](bug-member-loses-input-mount.md) and
[writes](bug-member-cannot-write-commit-url.md).

**Tests.** `test_member_that_loses_its_input_is_left_out_until_it_returns` in
`tests/cluster/test_host_exclusions.py`; the tests of storage checks in `tests/cluster/test_member_choice.py`.
