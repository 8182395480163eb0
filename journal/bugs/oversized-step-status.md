# A step above the limit of a message ended with status 1

- **Found by** a model's run of `benchmarks.limits.large_buffers samples`: 65,536 samples of 8,200 dense features on one host.
- **Showed as** status 1 and "a message between two hosts has 2149846784 bytes", although the job had one host.
- **Cause.** This limit raised the base error. The other limits of a step's size raise `InvalidJobError`.
- **Fix.** Status 2, and a message that names the samples and both remedies. It comes in the first step that is too large, since the lengths of bags are not known earlier.
- **Cost.** None.
- **Test.** `test_oversized_message_ends_the_job_at_the_sender` in `tests/engine/test_messages.py`.
