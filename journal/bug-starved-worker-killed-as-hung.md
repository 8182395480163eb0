# A worker that waited for a core was killed as hung

**Found by** repeating `test_successor_finishes_the_commit_of_a_killed_coordinator`, which had failed once under load,
with five clusters on 3 cores. Two of 41 shortened runs failed.

**Symptom.** "A worker task has run for 4.8 s without using the CPU" ended the generation in its first step, so the
successor had nothing to adopt. In one run it ended the next two generations too. No result was wrong.

**Cause.** The watchdog took less than 1% of a core for a blocked worker. Workers run at nice 10, so about ten busy
processes per core leave them less than that, and the first step has tasks that are longer than a time slice.

**Fix.** No worker counts as hung while one of the host's workers is runnable at two consecutive checks. One check would
also match idle workers, which poll ten times a second.

**Test.** `tests/cluster/test_hung_workers.py`. We also ran `train` with its workers on a core beside three loops at
nice -10. It had this false recovery in 2 of 2 runs before the fix, and in 0 of 2 after it, with first steps of 6 and 7 s.

**Wrong guess.** The test's name suggested a race in the adoption. Starving a worker in later steps showed nothing,
since each of its time slices finished a task.

**Cost.** On an overloaded host, a blocked worker can be found some seconds later, and at worst by the progress timeout.
That timeout also ends the generation of a worker that never gets a core.
