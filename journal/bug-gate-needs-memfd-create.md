# The gate's scoring needed `os.memfd_create`

**Found by** reading the code. No release had this.

**Symptom.** With that function removed, as in a Python that was built against old headers, a night with a changed feature
raised AttributeError.

**Cause.** The [request in memory](bug-gate-needs-temporary-directory.md) did not use `create_memfd`, which calls the C library.

**Fix.** It does.

**Test.** `test_export_is_scored_by_a_python_without_memfd_create` in `tests/export/test_gate_inputs.py`.
