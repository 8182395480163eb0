# A retry from its own result trains its files twice if both of its paths are new

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Each run writes a new directory and starts from the newest one. The retry of a finished day trains that day
again, and exits with 0. 0.4.0 does so too.

**Cause.** `has_replaced_own_warm_start` takes a job with another `warm_start.path` than the export's job for a later stage.

**Not fixed: the two jobs have equal inputs.** Both of these users run the same commands on the same files:

```sh
shardembed train job.toml --set warm_start.path=model_0 --output model_1 --state-dir state_1
shardembed train job.toml --set warm_start.path=model_1 --output model_2 --state-dir state_2
```

One has a scheduler that lost the first command's status. The other trains one epoch per run and keeps each epoch's model,
which 0.4.0 does correctly. The job, the options, the exports and the state directories are equal, so every rule gives both
the same result. A refusal of the retry would also refuse the second stage. A setting that declares a stage would stop the
existing pipelines that lack it.

**Remedy.** With the first run's `warm_start.path`, a retry gives the same digest, or is refused if that path is a link that
now names its result. The README and the manual say so.

**Test.** `tests/export/test_chained_outputs.py`. Its expected failure makes the same calls as its test of a second stage.
