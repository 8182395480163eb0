# An error of the process counted as damage to a file

**Found by** an independent model-run test, from reading `probe_file`.

**Symptom.** With `RLIMIT_NOFILE` at 0, or `EMFILE` injected into reads, an agent reported its intact pieces as corrupt: after 5 s in the background check, and
at once in a restore, a check or a copy. A reader also blamed the pieces of a peer that had the error. A local snapshot that could not be opened was deleted.
No loss of a commit was shown: restores also try pieces that are reported as corrupt, and a hand-over verifies them again. But a failed copy or check removed a piece
from the hand-over's sources until its next retry. Three real agents whose limit was 16 descriptors for 9 s resumed from their last commit, before and after the fix.

**Cause.** Every `OSError` of a read counted as evidence. Readers of exports and input made an exception for `EMFILE` and `ENFILE`, but not for `ENOMEM`, `EINTR` and `EAGAIN`.

**Fix.** `outages.is_process_error` recognizes the five numbers.

| Reader | After such an error |
|---|---|
| The background check | The pieces are unverified, so the next commit checks them. They never become corrupt, and the disk does not count as failed |
| A peer's read or verification | `PeerError`, as for a silent host. The failed verification is not cached |
| A check, copy or rebuild | The request fails, and is repeated |
| A local snapshot | It is kept. The restore or the agent's start fails |
| `verify`, exports, input, the choice of a job ID | The error is raised. It is no damage, absent export or invalid file |

Adding the numbers to `is_outage` was rejected: a lock that another process holds is `EAGAIN`, and a failed allocation is `ENOMEM`, so both would have got the exit status of an outage.

**Not changed.** A failed write still excludes its disk from new pieces for 10 minutes. `checkpoint/reader.py` still skips a location whose head it cannot read, and detects a later head by its name.

**Tests.** `tests/checkpoint/test_process_errors.py`, and `test_lack_of_descriptors_deletes_no_snapshot`. Two tests in `test_verified_pieces.py` used `ENOMEM` for a failing disk, and now use `EIO`.
