# Another job's deletion of its head refused a starting job

Found by an independent model-run test of the external services.

**Symptom.** `train` exited with status 2 and NO_SUCH_KEY.

**Cause.** Arrow raises FileNotFoundError for its HeadObject request, but a plain OSError if the object is gone at
GetObject.

**Fix.** After a failed read, `ObjectStore.read_range` checks whether the object still exists.

**Failed attempt.** Matching NO_SUCH_KEY in the message. If the error reply is longer than the requested range, Arrow
reports INTERNAL_FAILURE instead, which the test showed.

**Test.** `test_head_that_is_deleted_while_it_is_read_is_absent`.

A suspicion of the same test was also confirmed: `s3://bucket//x` gave a raw Arrow error. It is now refused with the cause
(`test_s3_url_with_an_empty_component_is_refused`).
