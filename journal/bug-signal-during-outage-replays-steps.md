# SIGTERM to some hosts during an outage of `commit.url` replayed steps

**Found by** a model's reading of [the fix for `stop`](bug-stop-during-s3-outage-discards-steps.md), and then
reproduced with two agents.

**Symptom.** The last commit failed, the leaving member was released, and the finished steps were replayed.

**Cause.** The commit was retried only when the whole job ended.

**Fix.** `retry_blocked_commit` applies whenever a member is leaving, and no member is released meanwhile.
A host that may have last copies first gets one attempt of a hand-over.

**Test.** `tests/cluster/test_signal_during_outage.py`.

**Notes.** The first version passed the tests of the rules, but gave up on real agents: an attempt can fail before
all heartbeats name its generation, and the members were derived from those. They now come from the attempt
itself, also for `stop`. Cost: in an outage, a leaving member stays for up to the progress timeout.
