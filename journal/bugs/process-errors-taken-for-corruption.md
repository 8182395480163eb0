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

**Tests.** `tests/checkpoint/test_process_errors.py`, and `test_lack_of_descriptors_deletes_no_snapshot`. Two tests in `test_verified_pieces.py` used `ENOMEM` for a failing disk, and now use `EIO`.
`tests/system/test_transient_errors.py` covers nine readers of input, exports and earlier jobs. All nine fail if `is_transient_error` recognizes only outages.

## Writers, and readers without an agent

**Found by** a review of the first fix, which had left these unchanged. Each was reproduced with an injected `EMFILE`.

| Symptom | Fix |
|---|---|
| A location whose head could not be opened was skipped, so locations of two runs passed the check for a single run, and `inspect` omitted an intact head | The error is raised |
| A location that could not be listed was searched for state directories, which may be another job's | Likewise |
| A pin that could not be created counted as a read-only location. A failed renewal deleted the previous pin | The error is raised, and a renewal keeps the previous pin |
| A disk got no piece for 10 minutes after its agent, or the writer's, had failed to open one file | Only that file avoids the disk. A peer's reply now has the error number |
| A writer that could not create a socket for its probe took the link for broken, with the same exclusion | That probe shows nothing |

Failing the commit was rejected for a peer's error: the other disks can take the stripe at once, while a new generation replays steps.

**Cost.** While a peer lacks descriptors, each file starts its stripes twice. The commit path without faults is unchanged.

**Not changed.** If a whole commit fails on a host, the coordinator still prefers a spare for 30 s, whatever the error. A host whose shortage lasts must be replaced too.
