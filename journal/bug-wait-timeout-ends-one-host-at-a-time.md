# After a refused resume, the wait timeout ended one host at a time

**Found by** an independent model-run test of the changes to the cluster. A resume was refused for an added input file.
The file was removed, and the next start lacked a host. Only the coordinator exited at the wait timeout, with status 2
and the corrected cause. Each successor waited again.

**Cause.** A timeout repeats the failure of the previous run if the settings are the same, and those do not cover the
input. The repeated refusal [named the refused job](bug-other-settings-end-job-at-commit-url.md), so it applied to no
agent of the corrected one.

**Fix** (`is_failure_unresolved`). A refusal is repeated, and kept in the store, only if it applies to the agent that
times out. Otherwise the timeout has status 75 and ends all agents.

**Rejected.** Removing the fingerprint from the repeated refusal. Hosts with the right job would exit with status 2.

**Cost.** If the coordinator still has the refused job and other agents have not, those wait for a second timeout.

**Tests.** `test_timeout_repeats_a_refusal_only_to_the_refused_job` and
`test_corrected_job_ends_with_the_status_of_the_wait_timeout` in `tests/cluster/test_refusal_scope.py`.
