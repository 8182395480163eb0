# An adoption aborted the copies of leaving hosts

**Found by** the replication simulator (`--adoption`, seed 931). It was not repeated with real agents.

**Symptom.** A new coordinator waited for a member, etcd stalled, and two hosts got a signal. Their commit stayed readable without them, but was neither verified nor
copied to survive one more loss until etcd returned.

**Cause.** The decommission had begun when the member connected. The adoption then ended it with an error, and a failed one is repeated only while no generation can start.

**Fix.** No adoption begins while a decommission runs. Its fence ends the generation anyway if etcd answers.

**Cost.** None measured.

**Test.** `adoption-aborts-decommission` in `tests/replication/simulator/injected_bugs.py`.
