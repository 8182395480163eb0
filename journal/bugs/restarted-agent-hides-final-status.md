# A restarted agent hid the last status of `train`

**Found by** one intermittent failure of `test_evaluations_equal_the_reference_despite_a_fault` in CI.

**Symptom.** A job finished while a killed agent was still restarting. `status` then showed no evaluations and no recovery.

**Cause.** The launcher took the newest status of any agent. The restarted one had elected itself for a next run, and wrote a later, empty status.

**Fix.** A status with which an agent has ended this launch outranks the others, and the launcher ends the remaining agents before it writes its own.

**Cost.** The launcher reads each agent's status file twice per update.

**Test.** `tests/launcher/test_final_status.py`.
