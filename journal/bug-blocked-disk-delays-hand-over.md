# A receiver with a blocked disk stalled each hand-over for 25 s

**Found by** an independent model-run test of the core under faults.

**Symptom.** One of 7 hosts had a frozen disk. Three others got SIGTERM with 30 s of notice, which ended before the
three healthy hosts had the files.

**Cause.** Every connected agent was a receiver, and a round of copies waited for all of them. The blocked one failed only
at its stall timeout.

**Fix.** A heartbeat has the duration of the running write of the status file. Beyond two host timeouts, the running
hand-over abandons that receiver and gives its copies to the others, unless none is left. That also covers a disk that
blocks during the copies, or in the listing before them. A straggler that delays commits gets copies only in the second stage.

**Test.** The first three tests of `tests/checkpoint/test_hand_over_storage.py`.

**Notes.** A new attempt without that receiver was rejected: it cancels the others' copies, and busy disks could restart it
forever. A disk that blocks during a hand-over still costs 8 s.
