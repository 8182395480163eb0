# An agent with a blocked event log never exited

**Found by** a model's reading, and reproduced with a real agent whose `events.jsonl` was replaced by a FIFO.

**Symptom.** The model was published, but the agent printed no summary and did not exit.

**Cause.** `EventLog.flush` waited for the writer thread without a timeout.

**Fix.** It waits for the progress timeout, and then logs a warning. The unwritten events are lost, as on a full disk.

**Test.** `test_agent_exits_while_its_event_log_is_blocked` in `tests/cluster/test_blocked_event_log.py`.
