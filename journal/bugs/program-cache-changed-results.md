# The program cache changed a job's result

**Found by** an independent model-run test of release 0.5.0.

## The key lacked values of the program

**Symptom.** A new job trained with an earlier job's loss weights, and reordered tables loaded another job's program.

**Cause.** The key had the hash of a trace, which [lacked some constants](constants-missing-from-identity.md), and no table names. That
trace also ran in evaluation mode, so it had no value that only training reads.

**Fix.** The key also has every ATen operator of a real training pass, with its scalars and all tensors other than the dense ones. The
capture records the same operators. It has the tables, and the example's sizes, too.

**Tests.** The `test_key_covers_` tests in `tests/models/compilation/test_generated_models.py`.

## A failure of one process was cached

**Symptom.** After one run with `TORCHINDUCTOR_CPP_WRAPPER=1`, all later runs were traced, with another digest.

**Cause.** Every exception that no substring marked as the host's was stored as the model's refusal.

**Fix.** The compiler's fork resets PyTorch's compiler settings and its stack limit. Only our own refusals, and PyTorch's exceptions for
code without a symbolic form, are cached. Another exception counts as the model's if it repeats in a new fork while a trivial function
compiles, and is never cached. Otherwise the launch ends with status 2.

**Cost.** A model with such an exception is compiled again at each launch. Of the tests' models, none is known to be.

**Tests.** `test_variables_of_inductor_change_no_bit` and `test_failure_of_one_process_selects_no_other_bits` in
`tests/models/compilation/test_program_cache.py`.

## Cached kernels had another host's layout

**Found by** an independent model-run review of release 0.5.0.

**Symptom.** With `NUMBA_CPU_NAME=generic` and a cache that hosts with and without AVX-512 share, a product was wrong and wrote past its buffer.

**Cause.** `HAS_AVX512` followed the host, but the cache key has the features of Numba's target.

**Fix.** It follows that target.

**Test.** `test_layouts_follow_the_target_of_the_kernels_and_not_the_host` in `tests/models/test_products.py`.
