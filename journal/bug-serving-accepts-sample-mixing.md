# `export-serving` accepted models that mix samples

**Found by** an independent model-run test of models and scoring.

**Symptom.** One row's score differed by 0.29 between requests with consecutive micro-batches, and by
0.097 with `vectors.mean(1)` of a sequence without `max_length`.

**Cause.** The command reused the check that decides whether to interleave predictions. That is off for
the consecutive order, and never varies the lengths.

**Fix.** `ProgramChecker.check_sample_independence` scores the same samples with the trained weights
beside short bags, beside long bags and alone, whatever the job says.

**Test.** The first two tests in `tests/export/test_serving_purity.py`.

**Notes.** Two models of `test_trained_function.py` took such a mean, and are now refused. They are served with
`max_length` instead, and `predict` is still compared without it.
Mixing that these synthetic samples do not reach stays undetected, as for the check of
training.
