# A spare with a shorter history took no files

**Found by** an independent model-run review of hand-overs.

**Symptom.** The only spare had the directory of an abandoned run. It refused every copy, so the leaving
members waited until their notice ended.

**Cause.** Only the start of a generation archived another history, and no generation can start on one
remaining host.

**Fix.** A host archives its history at a copy request too, unless that history has more steps, or a
generation has included this agent.

**Test.** `test_idle_host_archives_a_shorter_history_and_takes_copies` in
`tests/checkpoint/test_histories.py`.

**Notes.** An earlier test required the refusal for a shorter history. Its replacement requires it for a
longer and for a running one.
