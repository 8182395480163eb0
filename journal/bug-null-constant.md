# A load accepted a constant that became None

**Found by** an independent model-run test of custom models. 0.4.0 has it too.

**Symptom.** `history_limit` changed from 5 to `null`, or the reverse. `predict` exited with 0, and the AUC fell from 0.902 to 0.673.

**Cause.** A value without numbers has no checksum, and a load compared only the paths that both records had.

**Fix.** `find_changed_constant` refuses a recorded number that is now missing, unless the code does not read it or a library's layer
has lost it. For this, `varying_numbers` also lists variables that a pass changes, and attributes without numbers.

A constant that is new or was `None`, a missing array, and a missing number beside shared state resemble caches. Refusing them by
their paths refused [unchanged models](bug-filled-cache-refuses-load.md). The outputs decide instead: the earlier probes had at most
3 IDs per bag and dense values up to 1e6, so `boundary_logits` adds full bags and values of ±1e15.

**Notes.** Measured on 32 small sequence models. Another CPU was simulated by limiting ATen, MKL and oneDNN to SSE. No other PyTorch
release was run.

- With the earlier probes' weights, a limit of 5 moved a transformer's logits by only 5e-4. With small biases, it moves those of
  each model by at least 0.3. The other CPU moves float32 logits by under 1e-6.
- One bfloat16 model moved by 0.05 on the other CPU, although an input change of 2^-20 had no effect. Hence the larger perturbation.
- Extreme values count only if the earlier probes have equal bits, since an overflowing integer cast differs between CPUs. They
  run under `count_instructions`, so they reach no guard or long loop of the user's code.

**Open.** No finite set of probes shows every change: a strict expected failure has one that affects a single input value. Exports of
0.4.0 lack the new outputs, as do models that reject short bags and most that use bfloat16.

**Test.** `tests/models/test_missing_constants.py`.

**Cost.** Three more forward passes on 8 samples per load, and six per model check.
Before it refuses, a load calls the factory twice and runs both passes, to recognize a cache that all instances share.
A layer that a setting replaces, such as `Dropout` by `Identity`, is refused even if the scores would be equal.
