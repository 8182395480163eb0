# The retry of an old night without its state replaced the newer model

**Found by** an independent model-run review of the publication fixes.

**Symptom.** A job without a warm start gave a digest that the output had published and replaced, and published
it again. 0.4.0 did so too.

**Cause.** Earlier results were matched only by a key that contains the job's start time.

**Fix.** They are also matched by their digest.

**Notes.** Three jobs repeat a digest on purpose, and still publish: one without steps, one that starts from the
published model, and one on the published model's training files, which returns to earlier settings.

**Test.** `test_retry_without_state_does_not_replace_a_later_night` and
`test_job_on_the_same_files_may_return_to_earlier_settings` in `tests/export/test_night_sequences.py`.
