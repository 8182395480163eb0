# A hand-over protected the commit of another history

**Found by** a model's reading of the hand-over, and then reproduced with in-process hosts.

**Symptom.** A spare that had been in no generation had more steps of another run with the same job ID. The
hand-over succeeded without a copy, so the members could exit with the only pieces of their reported commit.

**Cause.** The hand-over took the head with the most steps among all inventories. Only the start of a
generation excluded the histories of other jobs.

**Fix.** `select_protected_head` stays within one history: that of the stored head or of a leaving host. The
hand-over also fails while a leaving host has a second history that is longer or is the job's, after it has
copied the first. A transfer copies no piece of another history, and no history's files are deleted.

**Test.** `tests/checkpoint/test_hand_over_histories.py`.

**Costs and limits.**

- A spare with a longer history takes no copies. If it is the only receiver, the leaving hosts wait for another
  one, even if that history is of the same job. If their disks are deleted meanwhile, their commit is lost.
- Of two histories on leaving hosts, only one is copied: the job's, or the longer one if their origins are equal.
- Histories that 0.4.0 or earlier began all have the empty ID, so a hand-over cannot tell them apart.

**Wrong guesses.** Pieces of two histories cannot be mistaken for each other, because their names have a random
part. The early repair chooses its head like the old hand-over, but it asks only members and releases no host,
so it is unchanged.
