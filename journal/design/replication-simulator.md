# A simulator for the replication state machine

## Problem

The [fault injection](fault-campaign.md) makes about 1,200 faults in half an hour, and missed every bug that 0.4.1 fixed.
Most bugs of the hand-over needed two or three faults in one order, and a failure of real agents cannot be replayed.
The [state machine](replication.md) reads no clock, disk or network, so it can run against simulated ones.

## Design

| | In `tests/replication/simulator` |
|---|---|
| The product's code | `replication/`, `redundancy/`, the copy planner, the placement of pieces, `DegradedFiles`, `select_run`, the rules between generations and those for leaving hosts |
| Modeled | The executor, the steps of a commit, the agents' handlers and deletions, heartbeats, elections, etcd, and links that concurrent transfers share |
| Absent | Restores from local snapshots, the waits for silent agents, the search for peers' addresses, broken links between members, the bytes of files, and a third redundancy group |

A schedule has 3 to 9 members, up to 2 spares and 3 racks, and up to 6 faults of 22 kinds. The oracle imports nothing of
the product. It sees the true contents of all disks, and tries every set of losses.

| Check | It fails if |
|---|---|
| `tolerance`, `deletion` | The promised losses would destroy a commit when it is reported, or after a deletion. Only the former includes racks |
| `order` | A restored, stored or reported head does not continue the reported one |
| `publication` | A head that needs leaving hosts replaces one that does not |
| `release` | A released host has a needed piece |
| `notice` | The commit needs leaving hosts after 7 s without a new fault, plus twice its transfer time |
| `other_run` | The job continues another run, or changes its disk |
| `progress`, `livelock` | 300 s after the last fault, a host is still leaving or no new commit is redundant |

A schedule ends early if its faults exceed a promise: too many disks are lost, nothing has a record of the commit, or only
disks know either of two runs.

| Question | Options | Choice |
|---|---|---|
| The code around the machine | The real threads with a fake clock, or a model | A model: threads cannot be replayed. It does not follow changes of that code by itself |
| Shrinking | Hypothesis, or removing one fault, host or delay at a time | The latter, in 20 lines. Its result is a literal that `--replay` accepts |
| The time of a fault | Random, or after a named point | Both. The commit point lasts milliseconds |
| The faults | Independent ones found 7 of 19 edits of the product in 3,000 seeds | 60% of the schedules revoke all hosts but a few, and give those the other faults: 9 in 2,000 seeds |

## Reintroduced bugs

`injected_bugs.py` edits one expression of the product for each. The test requires a schedule that fails with the edit and
passes without it, and shrinks it. It begins at a known seed, since the 1,500 fixed seeds would miss the rarer ones.

| Check | Found |
|---|---|
| `notice` | [Slow outbound link](../bugs/competing-copy-requests.md#slow-outbound-link-delays-copies), [ignored replacement](../bugs/competing-copy-requests.md#early-hand-over-ignores-replacement), [omitted pending head](../bugs/competing-copy-requests.md#hand-over-omits-pending-head), [the same without a coordinator](../bugs/competing-copy-requests.md#hand-over-without-coordinator) |
| `other_run` | [Another run at the URL](../bugs/merged-commit-chains.md#upgraded-job-waits-at-complete-url), [heads ordered by sequence](../bugs/merged-commit-chains.md#etcd-loss-deletes-commit-of-absent-hosts) |
| `release` | [Another run's pieces](../bugs/merged-commit-chains.md#leaving-host-drops-archived-pieces), [corrupt piece](../bugs/unverified-pieces.md#corrupt-piece-on-remaining-host), [other history](../bugs/merged-commit-chains.md#hand-over-protects-other-history), [lost receiver](../bugs/competing-copy-requests.md#early-hand-over-ignores-lost-receiver), [`stop`](../bugs/exit-without-release.md#stop-releases-leaving-hosts) |
| `tolerance` | [A commit after a failed repair](piece-repair.md#a-repair-that-fails), and together with it, [leaving members refuse the repair](../bugs/competing-copy-requests.md#leaving-members-prevent-repair) |
| `publication` | [Head published after failed copies](../bugs/competing-copy-requests.md#withheld-head-published-after-notice), [no copies before the last commit](../bugs/competing-copy-requests.md#slow-member-delays-hand-over) |
| `progress` | [Corrupt stripe](../bugs/unverified-pieces.md#corrupt-stripe-during-repair) |

The first in each of the first four rows are the entries under "Lost data" of release 0.4.1. Two of them were in code that no
longer exists, so only their causes are reintroduced: a head without a run ID matches any later one, and the job accepts a
disk of another run. No archive is simulated. The slow outbound link relies on a modeled effect: a host that is sending
receives no faster than it sends.

Three edits were **not found** in 12,000 seeds, and are not in the test: [copies to a blocked disk](../bugs/competing-copy-requests.md#blocked-disk-delays-hand-over)
(found until the hedge was fixed), [a broken link blamed on the receiver](../bugs/partial-connectivity.md#hand-over-with-one-broken-link), and
[pieces counted without a retention](../bugs/unverified-pieces.md#hand-over-counts-files-being-deleted).

One edit was found, but removed from the test: a restore that prefers the head of a backup. It was named after a
[bug in the summaries](../bugs/stored-head-as-reported.md#early-stop-lowers-reported-commit), which is outside the simulated code, so it did not reintroduce that bug.

## Findings

Each has a regression test that fails without its fix. That of the first uses real files, and the others the state machine
alone. None was repeated with real agents.

| Minimal schedule | Defect | Fix |
|---|---|---|
| A member is a spare for one commit, and joins again | The next generation counted pieces that it was still deleting, and deleted their replacements as surplus | An inventory omits the files of pending deletions. Waiting for them would delay every join |
| A host is lost, and then one reply | The repair ended, and the commit was reported without its tolerance | It needs every member's inventory, and makes three attempts |
| All members leave, and one of two spares has a slow link | The other had copied only the manifest, whose latency counted as its rate. It did not repeat the slow copies | Any idle receiver with under a tenth of the largest request hedges, as a joining host did |
| All hosts but one leave, and it loses several replies, or its disk becomes too full for a head | The stored commit seemed unprotected, and a head that needed the leaving hosts replaced it | The head is withheld unless the inventories show missing pieces |
| etcd is emptied, a new host is elected, and members leave together with a host of a longer run | That run was copied instead of the job's, and its receivers were then refused | The run that the agents have joined precedes those of leaving hosts |
| One of two receivers has a full disk for 6 s, and the disk of the other blocks | The first was not tried again until the stall timeout | A disk that blocks discards the earlier errors |

## A million schedules

```sh
python -m tests.replication.simulator --first-seed FIRST_SEED --count COUNT
```

A schedule takes about 12 ms of an idle core. The three runs shared a busy machine, and made 1,113,201 schedules with
402 million events and 13,716 simulated hours. A time limit ended the first. `05e0b940` has the first three fixes.

| Revision | First seed | Count | Processes | Seconds | Recovered | Exceeded a promise | Failed |
|---|---|---|---|---|---|---|---|
| `05e0b940` | 0 | 393,201 | 6 | 1,764 | 371,345 | 21,764 | 92 |
| `05e0b940` | 480,000 | 520,000 | 16 | 1,498 | 490,816 | 29,060 | 124 |
| `62c7101c` | 1,000,000 | 200,000 | 7 | 1,074 | 189,022 | 10,965 | 13 |

Only the 229 failing seeds were repeated on `8aeeb707`, which has all fixes. 167 pass. Among them are all 18 failures of `release`,
after a correction of the oracle: in the three traces read, it had expected the wrong head once etcd had lost an unreported one.

The other 62 had four kinds. Each ended by one rule, and 50,000 or more new schedules then passed with each rule.

| Check | Count | Seeds | Cause | Rule |
|---|---|---|---|---|
| `tolerance` | 46 | 22582, 550188, 514018 | After a loss, a corrupt piece (38 schedules), a blocked disk, a broken link or lost replies failed the repair, and the commit was reported | [That commit fails](piece-repair.md#a-repair-that-fails), and the next one rewrites the rows |
| `notice` | 5 | 26545, 625058, 296912 | A receiver that had failed was not tried again, and a hedge replaced only receivers, one at a time | Errors expire, and [a receiver gives up a slow copy](replication.md#slow-and-failed-hosts-during-a-notice). Three attempts per receiver were too many if all sources are slow (2013280), so there were three in all |
| `progress` | 8 | 502505 | etcd was emptied, and a leaving host had another run. Only a generation refused a disk, so a `stop` waited forever | A decommission refuses it too |
| `other_run` | 3 | 625038, 648473 | The same, and a new coordinator did not learn the run before the others restarted | [Heartbeats carry the run](commit-histories.md#while-etcd-has-no-run) in both directions |

One more schedule is no longer generated: with an emptied etcd, a leaving host of another run of 0.4.0 gave its later head to a member,
which was then refused. Heads without a run ID have only an order, and ignoring the later one would omit needed copies after
a restore of etcd.

## The second million

On a busy machine. Each run has the fixes of the failures that the previous one had shown by its start.

| Revision | First seed | Count | Processes | Seconds | Recovered | Exceeded a promise | Failed |
|---|---|---|---|---|---|---|---|
| `fbc9b58a` | 4,000,000 | 1,000,000 | 24 | 1,674 | 945,177 | 54,814 | 9 |
| `6b1ffb9c` | 6,000,000 | 94,601 | 2 | 1,101 | 89,397 | 5,202 | 2 |
| `5cc5e8f8` | 7,000,000 | 70,601 | 4 | 480 | 66,743 | 3,857 | 1 |

None was a `tolerance` failure. The fixes were tested only in the simulator.

| Check | Seeds | Cause | Fix |
|---|---|---|---|
| `release` | 4712926 | etcd was emptied, and a leaving host of another run lost the reply with its inventory | Without a stored head, a release needs that inventory |
| `notice` | 4465376 | After three lost replies the last commit was no longer suspended, and its stripes slowed the receiver | It is suspended during every urgent copy |
| `notice` | 4336706 | The end of the generation restarted the three attempts | Only a change of the hosts does |
| `notice` | 4867661, 6031501 | Up to three hedges read one piece from the same slow source | Such a hedge can always be abandoned, and its receiver does not repeat it |
| `release`, `notice` | 4159061, 7034031, 4046756, 4274449 | The oracle expected the reported head, where a restore selects a later one that etcd has lost or stored since | In the oracle |

### Slow sources

Three `notice` failures had several leaving hosts with slow links: 4510843 and 6052569 used up their three attempts, and in 4298319
a fast host returned after them. [A suspended copy now keeps its bytes](replication.md#slow-and-failed-hosts-during-a-notice), so the
attempts need no limit. `--slow-notices` generates only such schedules, of which 16 in 3,000 failed before.
Afterwards none of 13,202 failed, nor any of 31,503 new ordinary schedules. Those are too few to repeat a failure of one in 400,000.

The oracle is unchanged, but the model is closer to the product: a receiver runs 8 copies at once instead of one, and a fast source
gets the part of its link that slow ones leave idle. With equal shares, seed 8381 of `--slow-notices` failed on a link that was 70% idle.

An independent review asked whether that favors the product. Real TCP (BBR) agrees with the new model: beside seven sources of 5 Mbit/s, a source
got 66 of a receiver's 100 Mbit/s in each of three runs of 3 s. The model gives it 65, and equal shares 12.5. Of seeds 8000 to 9499, only 8381 fails with equal
shares, and none if a transfer gets only 80% of the new model's rate, but at least its equal share. Packet loss is still not modeled.

## `commit.url`, local snapshots and two coordinators

Independent model-run tests of 0.5.0 found three losses in what the simulator omitted. `--extended` adds one to three of these faults to an ordinary
schedule, whose seeds so keep their meaning.

| Fault | Model |
|---|---|
| `set_url` | The job restarts with a new, slow URL, which is one more disk that is never lost. The product places the pieces, finds the degraded files and selects the head |
| `fill_disks_with_snapshots` | Writes fail until the product's retry deletes the snapshots. Their contents are not modeled |
| `cut_store_routes` | Hosts lose etcd, and keep their last coordinator. If that is one of them, the others elect a second. The product selects the agent that requests the copies |

Each edit removes one fix. The counts are of the first 500 seeds, of which none fails without an edit.

| Edit | Failing schedules |
|---|---|
| [The setting of the URL counts as protection](../bugs/unverified-protection.md) | 9 `notice` |
| [Snapshots keep their space](../bugs/snapshots-block-copies.md) | 8 `notice` |
| [Any agent's coordinator prevents the copies of peers](../bugs/hand-over-needs-one-coordinator.md) | 5 `notice`, 8 `release` |
| A coordinator ends the job during those copies | 2 `release` |
| It publishes a head during them | 2 `publication` |

Writing the model showed two gaps in the first fix: a coordinator ended the job after copies that had failed, and could then publish a head that the receivers lacked.
The oracle gained the URL, and counts the receivers of both coordinators for a publication and at the job's end. Seed 3585 failed only because it still took a
replaced coordinator's outdated view of a host's signal.

Of 19,701 schedules from seed 10,000, two failed `publication` (11150, 22857). A head was withheld after failed copies only if an earlier attempt had succeeded, but the receiver
had the stored commit anyway. It is now withheld after any failure. Then none of 34,301 schedules from that seed failed.

Not simulated, and tested only with real files or agents: a truncated object, a lost line of the log, and the addresses of restarted agents.

## Adoption, the choice of members and two groups

`--membership` changes the cluster of an ordinary or extended schedule, and adds lost coordinators and disks that stay full.

| Subject | The product's code | Model |
|---|---|---|
| Adoption | `decide_adoption`, and all rules during a generation | The members' parts of a commit outlive their driver, which may itself still run. A successor fences it, repeats the confirmation, and writes its own manifest |
| Members | `select_members`, `FailedDisks`, the exchange for another domain | Uneven racks, and a dedicated coordinator in half of the schedules. The earlier model knew of each full disk, and never chose it |
| Groups | `update_groups` with the previous groups, and the copies to a group's new host | A tenth has 25 to 32 members, of which single hosts or a contiguous third are destroyed first |

The new check `members` fails if the commit still needs one rack 300 s after the last fault, although as many working hosts could protect it. Above 24 members, the oracle
tries every contiguous third, every rack and any 4 hosts. It no longer enumerates choices among disks that each have one stripe, which would take 735,471 sets for 24 members.

Of the first 1,000 seeds, 339 have an adoption and 91 two groups, and none fails. Each edit removes one fix or rule:

| Edit | Failing schedules |
|---|---|
| [Members are chosen without their domains](../bugs/unsafe-choice-of-members.md) | 10 `members` |
| A later spare of another domain replaces no member | 6 `members` |
| Hosts with failed disks stay members | 17 `progress` |
| A refilled group gets no more parity | 31 `tolerance` |
| Groups are assigned round robin | 7 `tolerance` |
| The policy omits contiguous thirds | 11 `tolerance` |

One of 5,701 further schedules failed `notice`: [a coordinator did not look for other receivers](../bugs/blocked-receiver-hides-peers.md). It needed none of the additions, only more seeds with two coordinators.
Five more failed among the seeds from 20,000 to 32,180. In four, [a dedicated coordinator could have protected a rack](../bugs/unsafe-choice-of-members.md), but only by replacing a member.
In one, [an adopted commit was published after its members were gone](../bugs/head-published-after-the-notice.md).

## Four edits of the adoption

Those schedules found none of these four. Two only delay a hand-over, which no check limited. The other two were edits of the model, and needed faults that no schedule had.
`--adoption` generates only lost leases, faults of etcd and signals around an adoption, with working disks and links. The simulator now calls the product's
`JobMetadata.adopt_generation` and `check_adoptable`, and its store compares the previous head, as `publish_head` does.

| Edit | What was missing | Failing schedules of 500 |
|---|---|---|
| An adoption waits for absent members although hosts are leaving | The check `departure`: with a working etcd, a leaving host is released within 45 s | 24 |
| It waits for a stalled store | The check `further_loss`: even without etcd, the commit survives several leaving hosts and one more after 45 s. A first version expected a release, which needs etcd by design | 4 |
| It raises no term | A write of the predecessor that arrives late. The comparison of heads refuses a late head, but not a late `reported_head` | 16 `order` |
| It does not compare the hosts' head with the stored one | A backup of the same generation. Even then no schedule fails, because the names of the later files refuse that head too. The edit removes both checks; either one alone passes all 500 | 41 `order` |

The first 1,500 schedules without an edit failed `further_loss` 9 times. In the four traces read, the oracle was wrong: it expected the reported head where a restore selects a later one,
or gave no time for a head that etcd had just applied. After those corrections, one of 3,000 failed, and [was a bug](../bugs/adoption-aborts-decommission.md).

## Wrong guesses

- The first 4,000 schedules had one failure, which seemed to show a correct machine. The reintroduced bugs showed a weak oracle.
- It counted disks that were lost before a commit among that commit's promised losses, which hid every failed repair.
- It checked a notice only at its end, when the small files had arrived anyway. It now assumes that the notice may end at any time.
- It blamed the faults if etcd applied a delayed head that nobody had copied. That head must be protected too.
- The `notice` check was once weakened, so that a receiver with an earlier fault counted with the rate of the slowest one. That hid
  real delays. It is restored, and also expects a slow source to be avoided.
