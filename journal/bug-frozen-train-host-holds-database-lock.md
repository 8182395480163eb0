# A frozen `train` host blocked the others through SQLite

**Found by** an independent model-run test of recovery.

**Symptom.** An agent, its worker and its SQLite process were suspended inside a transaction. Nothing
was committed for 150 s.

**Cause.** SQLite's write lock has no timeout. The separate process escapes signals to the agent's tree,
but not a freezer.

**Fix.** A client that has waited 30 s for the lock asks the kernel for its holder, and kills it if it
is one of the package's SQLite processes.

**Test.** `test_lock_of_a_frozen_process_is_released_only_if_it_serves_a_client` in
`tests/metadata/test_embedded.py`.

**Notes.** One server in the launcher would need no kill, but `status` and `stop` would have to find it,
and it would be as easy to freeze. Not solved: a version 1 freezer holds back even SIGKILL. The tests
suspend by signal; no real freezer was used.
