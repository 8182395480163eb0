# A changed, unread run ID refused a resume in more programs

**Found by** an independent model-run test of custom models. 0.4.0 resumed these jobs.

**Symptom and cause.** The analysis compared the whole config in four cases:

1. An `import csv` in a method of an unused class counted as a hidden name.
2. A loss object holds the config. Only the model's layers and variables are analyzed.
3. `MODELS = {"history": Model}` lets a constructor be called under another name.
4. A plain class has `load(cls)`. A library may call any of its methods, and `cls(...)` runs a constructor.

**Fix.** For the first, a plain `import` of a library in a function counts as it does at module level.

**Still open.** The other three were examined, and no fix was written. They need to know where an object flows, which matching names
cannot tell. A wrong guess gives wrong scores, whereas the refusal names the config.

**Test.** `test_resume_accepts_a_changed_unread_key` in `tests/models/test_unread_values.py`, with three expected failures.
