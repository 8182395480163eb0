# `torch.set_flush_denormal` corrupted moved rows

**Found by** an independent model-run test of release 0.5.0.

**Symptom.** With that call in the model's module, relocation changed `block16` rows of zeros.

**Cause.** The workers inherited the mode. Two stored zeros are a subnormal float, which the message codec then took for 0.

**Fix.** Each call of the user's code starts in the default floating-point mode, and the caller's mode is restored after it. Commands and the
workers' template reset the mode at their start, since a library built with `-ffast-math` may have set it.

**Cost.** Three calls of the C library for each micro-batch. The model's own arithmetic no longer flushes, unless its forward pass makes the call.

**Test.** `test_model_cannot_change_the_floating_point_mode` in `tests/models/test_model_state.py`.
