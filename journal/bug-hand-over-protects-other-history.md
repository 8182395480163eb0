# A hand-over protected the commit of another history

**Found by** a model's reading of the hand-over, and then reproduced with in-process hosts.

**Symptom.** A spare that had been in no generation had more steps of another run with the same job ID. The
hand-over succeeded without a copy, so the members could exit with the only pieces of their reported commit.

**Cause.** The hand-over took the head with the most steps among all inventories. Only the start of a
generation excluded the histories of other jobs.

**Fix.** `select_protected_head` stays within one history: that of the stored head or of a leaving host. The
hand-over also fails while a leaving host has a second history that is longer or is the job's, after it has
copied the first. A transfer copies no piece of another history, and no history's files are deleted.

That left a spare with a longer history unable to take copies, so the leaving hosts waited until their notice
ended. `receiver_histories.py` now runs first:

| The spare's longer history | Action |
|---|---|
| Has another origin, by the heads' hashes or, for 0.4.0, by both manifests | It is archived. The coordinator's own settings play no part, since they may be wrong |
| May be this job's, and the connected hosts can restore it | It stays, and has all steps of the leaving hosts |
| May be this job's, is incomplete, and no other receiver exists | One spare archives its part, and keeps the reported step as a lower bound until it restarts |

Histories that 0.4.0 began all have the empty ID. A head with a later sequence is taken for another history if
it is older than the job's head or has another origin, and is archived likewise or omitted from the transfer.
One with fewer steps is archived even if it is complete. At first it blocked the hand-over, which 56 in-process
combinations of sequence, step, age and origin showed (`tests/checkpoint/test_histories_without_id.py`).

**Test.** `tests/checkpoint/test_hand_over_histories.py` and `tests/checkpoint/test_receiver_histories.py`.

**Costs and limits.**

- One more method between hosts. In the last row the longer history has lost a host, until its files are moved back.
  If it had lost two before, the job then waits for that move. Refusing instead would lose the leaving hosts' commit.
- Without a head in etcd, a history that is more recent than that of the leaving hosts may be the job's, so it stays.
- Of two histories on leaving hosts, only one is copied: the job's, or the longer one if their origins are equal.
- A history of 0.4.0 with a later sequence and time still counts as a successor if its manifest is unreachable.

**Wrong guesses.** Pieces of two histories cannot be mistaken for each other, because their names have a random
part. The early repair chooses its head like the old hand-over, but it asks only members and releases no host,
so it is unchanged.
