# Wrong results that remain possible, and why

A model-run review of the records of 0.5.0 listed these. The manual states each as a limit. The reasons come from reading the code, except for the measurements of the quality gate.

## Models

| Case | Why it remains |
|---|---|
| A NaN that arises only in the padding does not reach the loss of a compiled model | To see it, the program would have to compute the padding that it skips. The result is that of the masked model. `tests/models/compilation/test_subgraphs.py` and each launch compare it with the code, so the proof does not rest on `reference` |
| An eager model takes a constant from the network, the clock or another thread | Nothing can be hashed before the code runs, and an eager model has no graph. A traced one records the value itself |
| An export of 0.4.1 does not record a constant | Its earlier value is stored nowhere |
| Memory or a CPU corrupts a value during a step | Only computing each step twice would show it |
| A job that is resumed across releases equals no reference | Its earlier steps have the bits of the earlier release |
| Buffers change in float32 | The dense table has one type, and a float32 buffer of PyTorch has the same precision. Integer counters beyond 2^24 would need another stored layout |
| A feature differs within a request | The model's own code selects the first sample of each request, and no setting says which features it selects |
| A prediction of an eager or random model repeats other threads' draws | PyTorch has one default generator per process, which such code uses. [Traced models](serving-depends-on-host-process.md) no longer touch it |

## Input

| Case | Why it remains |
|---|---|
| Two stray quotes join up to three rows of `predict` input that has no number | That is valid CSV, with the same bytes as a value of several lines |
| On NFS, a change during the last read of a file is seen only when the attribute cache expires | Opening the file before each check should revalidate it, at one request per batch. No NFS server was available to test that |

## The quality gate

| Case | Why it remains |
|---|---|
| Renamed IDs that rarely recur | At a usual overlap of 2%, an intact night and a renamed one differ in 2% of the IDs. Showing that needs thousands of registers per feature from each host, and [any size](../design/input-statistics.md#sampling-error) only moves the limit |
| A cold start, or missing rows after a first run | No earlier night is comparable: a first run may cover any number of days |
| A small corrupt part of a log | It changes the statistics by less than two intact nights differ. Lower limits would withhold more good nights |
| Day-long correlations withhold a good night | One holdout is one day, so it cannot show the variance between days. The model is really worse on it |
| Session IDs in a shuffled file withhold the night after a first run | They recur within an input and never in the next, exactly like renamed users. Skipping the check after a first run would publish those, and make them the usual overlap |
| The baseline above 32 GiB at a URL | Each host would have to download the export. The run says that substitutes apply |

These were reproduced with `reference` on the nights of `tests/support/nights.py`, once each, with default settings. Losses are of 50,000 intact samples.

| Trigger | Result |
|---|---|
| A cold start on inverted labels | Published, and the log loss rose from 0.50 to 1.37. The run says that no gate is active. A comparison with the output would withhold an intended restart, whose first model is often worse |
| 2, 5, 10 or 20% of the labels flipped, also in the holdout | Published. The loss changed by -0.7, -0.1, +2.4 and +8.6% |
| 30% flipped | Withheld |
| 2% of the rows, after a first run | Published, with an unchanged loss. After a second run it is withheld |
| Each input and holdout has its own noise of 0.1 or 0.3 in all logits and in those of each item | 0 and 2 of 12 nights withheld |
| Shuffled session IDs (the input checks alone) | Withheld after the first run, and accepted once such a night is the baseline. `test_shuffled_session_ids_pass_after_a_first_run` is an expected failure |
| An export that cannot be scored, here for a removed column, which selects the same substitutes as 32 GiB | Published. An export of that size was not tried |
