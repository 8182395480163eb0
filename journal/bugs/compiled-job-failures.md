# Three failures around a compiled program

**Found by** an independent model-run test of release 0.5.0.

| Symptom | Cause | Fix | Test in `tests/models/compilation` |
|---|---|---|---|
| No compiled model trained on conda-forge's Python | It lacks `os.memfd_create` | `system.linux.create_memfd` | `test_python_without_memfd_create_loads_the_program` |
| A micro-batch of short sequences ended the job for good | The size condition has `64 % (t0 // 2)` before the range of `t0` | An arithmetic error means that it does not hold, so the code runs | `test_sizes_at_which_the_condition_divides_by_zero_run_the_code` |
| A resume that enabled `portable_arithmetic` could switch the execution | It cleared the program's fingerprint, which also recorded the choice | The identity has `is_compiled` | `test_resume_with_other_execution_is_refused` |

None has a cost.
