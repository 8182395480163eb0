# A refusal ended the wrong agents

**Common cause.** If hosts differed in their settings or tokens, the coordinator or the largest group defined the job,
and its refusal ended every agent.

**Current rule.** Hosts with the job's commit take precedence, and a refusal ends only agents with the refused
fingerprint. Agents without workers ignore it. See [agent-records.md](../design/agent-records.md#failures).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="host-with-other-settings-ends-job"></a>

## A new host with other settings was elected and ended the job

**Found by** an independent model-run test of recovery. The members had lost etcd and a worker when a host with
another seed was elected. All members exited with status 2.

**Cause.** The rule that commits the members' finished steps ran before the comparison of the jobs. The coordinator
then compared the commit with its own job.

**Fix.** That rule needs a coordinator with the members' job, so the refusal comes first. Two related faults were
found by reading: a single older host with another job refused each restarting host in turn, and a refused agent
that could not fetch the difference never exited, which blocked every other decision. Now hosts that have not
trained refuse others only if they are enough to train, and a refused agent always exits.

**Tests.** `test_coordinator_with_another_job_is_refused_before_it_resumes_the_members` and the three after it in
`tests/cluster/test_member_choice.py`.

<a id="leftover-hosts-refuse-resumed-job"></a>

## Hosts of an earlier job refused the hosts of a resumed one

**Found by** an independent model-run test of the changes to the cluster. A job with `commit.url` resumed on five empty
disks, while three agents of an earlier job with the same ID and another seed started with theirs. The five exited with
status 2, and the three waited for a commit that they could not restore.

**Cause.** The fix for [new hosts with other settings](#new-hosts-refuse-hosts-with-the-commit) ranked three hosts
with a head above any number without one, whichever job the heads were of.

**Fix.** A heartbeat has the history ID of the host's commit. If it is not that of the stored head, all rules of the
coordinator see a host without a head (`AgentRegistry.build_views`). So such hosts also stop defining the job once they
have failed to restore its commit.

**Rejected.** Not counting such hosts at all. A job may resume on disks that an earlier one used, and one new host with
other settings would then refuse all of them.

**Cost.** A field in the heartbeat. Like hosts with empty disks, those of an earlier job still refuse a smaller group
that has fewer than three heads. Two jobs that 0.4.0 began have the same, empty history ID.

**Tests.** The first two in `tests/cluster/test_refusal_scope.py`.

<a id="new-hosts-refuse-hosts-with-the-commit"></a>

## More new hosts with other settings refused the hosts with the commit

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with the decision
function only: at a restart, four new hosts with other settings refused the three members.

**Cause.** `find_refusal` ranked the size of a group above its heads.

**Fix.** A group in which at least three hosts, and more than half as many as made the commit, have a head ranks above a
larger one. Only heads [of the stored history](#leftover-hosts-refuse-resumed-job) count.

**Rejected.** Ranking any head first. One disk of an earlier run would then block or refuse a new cluster. So the hosts of
a job of one or two can still be outnumbered. They exit with status 2, and keep their files.

**Test.** `test_more_new_hosts_do_not_refuse_those_with_the_commit` in `tests/cluster/test_degraded_members.py`.

<a id="one-of-three-with-other-settings-not-refused"></a>

## One of three hosts with other settings was not refused

**Found by** an independent model-run review of the fixes to the choice of members. With `--min-hosts 3`, one of three
hosts had another seed. All waited for the wait timeout and exited with 75. In 0.4.0 that host exits with 2 and names
the setting.

**Cause.** Since the fix for [a host with other settings](#host-with-other-settings-ends-job), hosts that had
not trained refused others only if they were enough to train.

**Fix** (`confirm_refusal`). They also do if they are most of the ready hosts and most of the required ones. If the
job has a commit, one of them must have its head. So a single host still refuses nobody when three are required, and
two new hosts do not refuse the restarting members.

**Cost.** Before the first commit, two hosts with the same wrong settings refuse each other host that arrives alone, as
in 0.4.0. Nothing shows which settings are the intended ones then.

**Tests.** `test_two_of_three_hosts_refuse_the_third_with_other_settings` and the next one in
`tests/cluster/test_minority_coordinator.py`.

<a id="other-release-not-refused"></a>

## An agent of another release was not told why it could not join

**Found by** an independent model-run test of the operator's tools. A new agent beside a running job of 0.3.0
waited for "a coordinator" until status 75.

**Cause and fix.** Those of [the wrong token](#wrong-token-not-reported): the handshake raises the same error
for another protocol version. The message names the release. An agent of an earlier release that joins a newer job
still only waits.

**Test.** `test_second_run_with_another_token_or_release_is_refused` in `tests/cluster/test_host_exclusions.py`, with the
protocol version as its second case.

<a id="other-settings-end-job-at-commit-url"></a>

## With `commit.url`, a new host with other settings ended the job

**Found by** an independent model-run review of the fixes to the choice of members. Three members lost etcd for about
30 s, while a new agent with another seed reached it. All members exited with status 2. 0.4.0 does the same.

**Cause.** With `commit.url` one host may train, so the new agent was elected and started a generation alone.
`check_commit` failed, and that failure became the job's outcome in etcd.

**Fix.** An outcome with status 2 from the planning phase has the fingerprint of the job that was refused, and ends only
agents with that fingerprint (`Outcome.applies_to`). The others elect a coordinator, whose generation deletes it.

**Rejected.** Not storing the outcome. If all hosts were restarted with other settings, `status` would not show the
error, and late agents would wait for hosts that have exited.

**Cost.** A field of the stored outcome. `status` shows the error until the members are back. An agent that is still
starting exits only once it knows its fingerprint. An agent without workers has none, and exits.

The fingerprint lacks `[warm_start]`, whose path may differ between hosts. So a refusal for that table names
[fingerprints that cover it](#refused-warm-start-leaves-hosts-waiting). Using those always would let hosts with the
same wrong seed and other paths wait.

**Tests.** `test_new_host_with_other_settings_does_not_end_the_job_of_a_paused_member` in
`tests/cluster/test_local_faults.py`, and the last one of `tests/cluster/test_minority_coordinator.py`.

<a id="other-token-ends-host-with-the-commit"></a>

## Hosts with another token ended a restarting host that had the commit

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with three members
that were down, and three hosts with another token and empty disks. The first member to restart exited with status 2.

**Cause.** An agent [exits](#second-run-with-other-token) if the coordinator that refuses its token has begun a
generation. One that only failed to restore the commit counted too. For the same reason those three hosts counted as
having trained, and stayed after the members had taken over.

**Fix** (`Membership._check_refusal`). An agent that has a head, or has been in a generation, exits only once that
coordinator has stored a commit. One that has both never exits for this reason.

**Cost.** A member that restarts with a wrong token after an election exits up to one commit interval later. Its
status names the cause at once.

**Test.** `test_coordinator_with_another_token_ends_a_former_member_only_after_a_commit` in
`tests/cluster/test_degraded_members.py`.

<a id="refusal-ends-agent-without-workers"></a>

## The refusal of a host with other settings ended agents without workers

**Found by** reading, during [the fix for such hosts](#other-settings-end-job-at-commit-url).

**Symptom.** A job with `commit.url` had one member and an agent with `--workers 0`. While the member was paused, a new
agent with another seed was elected and refused. The agent without workers exited with status 2 and that message. The
member finished with the reference's digest. No file is deleted, but a job that needs that agent's files waits for its restart.

**Cause.** A refusal applies to the agents with its fingerprints. An agent without workers had none, so it took every
refusal for its own.

**Fix.** A refusal also names a hash of the job file's arithmetic settings, which such an agent compares with its own. Once
it has seen the job train, it takes no refusal for its own. If all hosts are restarted with wrong settings, it still exits with 2.

**Limit.** Before it has seen training, it also exits if a host with the same settings is refused for its input, model code
or warm start. Without workers it cannot tell that host from a restart of the whole job.

**Tests.** The tests of an agent without workers in `tests/cluster/test_refusal_scope.py`, with an expected failure for the limit.

<a id="refused-run-fences-running-job"></a>

## A refused agent ended the running job at the same `commit.url`

**Found by** an independent model-run test of the changes to commits.

**Symptom.** An agent of another etcd cluster had the job's ID and URL, but another seed. It was
refused, and the healthy job also exited with 2.

**Cause.** The new fence between etcd clusters was published before the settings were compared with the
commit.

**Fix.** Before a run supersedes another, it checks the URL's latest commit as a resume does.

**Test.** `test_refused_agent_of_a_second_etcd_cluster_fences_nobody` in
`tests/cluster/test_commit_locations.py`.

**Notes.** A run that passes this check and is refused later, for lack of memory, still ends the other.
No commit is lost.

<a id="refused-warm-start-leaves-hosts-waiting"></a>

## With different mount paths, a refused warm start ended only the coordinator

**Found by** an independent model-run test of the changes to the cluster. Three hosts had the job's directory at three
paths, and resumed with the same changed, relative `warm_start.path`. One exited with status 2. The others asked for
more hosts until the wait timeout.

**Cause.** The [fingerprint of the refused job](#other-settings-end-job-at-commit-url) covered the absolute path.

**Fix** (`hash_warm_start`). The refusal has two fingerprints, with the absolute path and with the path relative to the
job file, as in the comparison with the commit. It ends each agent that shares either.

**Rejected.** Ending every agent whose path is not the commit's. A member may have the loaded export at another path.

**Cost.** The stored outcome's field is a list. Hosts whose paths differ in both forms are not known to have the same
export. They are refused when one of them plans a generation, or exit with 75 at the wait timeout if too few remain.

**Tests.** `test_refused_warm_start_is_recognized_by_either_path` and
`test_refused_warm_start_ends_the_hosts_at_all_mount_paths` in `tests/cluster/test_refusal_scope.py`.

<a id="second-run-with-other-token"></a>

## A second run with another token displaced the first

**Found by** an independent model-run test of the control plane. Four agents with the same job ID and another token
waited beside a job of four. When that job lost a host, its coordinator resigned, the second run took the role with
empty disks, and nothing was committed.

**Cause.** A refused handshake counted as a broken link, so the agents kept their leases and counted as voters.

**Fix.** An agent exits with status 2 if a coordinator that has started a generation in its term refuses its
handshakes for two leases. It does not exit at the first refusal: another program may have the port of a dead
coordinator, and a single misconfigured host that started first would refuse all others. Such a host is outvoted
within that time. An agent that has been in a generation never exits for this reason. Until the exit, the [rules
for a minority](majority-as-coordinator.md#cut-off-spares-depose-coordinator) keep the first run's coordinator.

**Test.** `test_second_run_with_another_token_or_release_is_refused` in `tests/cluster/test_host_exclusions.py`.

<a id="wait-timeout-ends-one-host-at-a-time"></a>

## After a refused resume, the wait timeout ended one host at a time

**Found by** an independent model-run test of the changes to the cluster. A resume was refused for an added input file.
The file was removed, and the next start lacked a host. Only the coordinator exited at the wait timeout, with status 2
and the corrected cause. Each successor waited again.

**Cause.** A timeout repeats the failure of the previous run if the settings are the same, and those do not cover the
input. The repeated refusal [named the refused job](#other-settings-end-job-at-commit-url), so it applied to no
agent of the corrected one.

**Fix** (`is_failure_unresolved`). A refusal is repeated, and kept in the store, only if it applies to the agent that
times out. Otherwise the timeout has status 75 and ends all agents.

**Rejected.** Removing the fingerprint from the repeated refusal. Hosts with the right job would exit with status 2.

**Cost.** If the coordinator still has the refused job and other agents have not, those wait for a second timeout.

**Tests.** `test_timeout_repeats_a_refusal_only_to_the_refused_job` and
`test_corrected_job_ends_with_the_status_of_the_wait_timeout` in `tests/cluster/test_refusal_scope.py`.

<a id="wrong-token-not-reported"></a>

## A wrong token was never named

**Found by** an independent model-run test of the services. An agent with another token showed "waiting (a
coordinator)" and exited with status 75 at the wait timeout, so a service manager restarted it.

**Cause.** The heartbeat loop discarded the message of every failed call.

**Fix.** The status names the refusal at once, and the agent [exits with status
2](#second-run-with-other-token) if the job is running.

**Test.** `test_second_run_with_another_token_or_release_is_refused` in `tests/cluster/test_host_exclusions.py`.
