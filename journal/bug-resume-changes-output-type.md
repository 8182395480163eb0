# A resume silently changed the type of an output

**Found by** an independent model-run test of the clients.

**Symptom.** A job of 0.4.0 resumed with status 0, and published its logit as a raw value.

**Cause.** Each run infers the types again, and nothing compared them with those of the commit.

**Fix.** Without `model.raw_outputs`, other types are refused with status 2. The message gives both settings.

**Test.** `test_resume_with_other_inferred_output_types_is_refused` in `tests/cluster/test_rerun_publication.py`.

**Cost.** A job whose type 0.4.0 inferred wrongly needs the setting to resume. So does [a warm start](bug-warm-start-changes-output-type.md).
