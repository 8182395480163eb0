# A warm start silently changed the type of an output

**Found by** trying [the bug of resumes](bug-resume-changes-output-type.md) with warm starts, on the command line.

**Symptom.** Each of these nights was published with status 0:

- An unchanged job with `soft_margin_loss` served probabilities where its export of 0.4.0 served raw values.
- A job with a hinge loss that had lost `model.raw_outputs = []` served margins instead of probabilities.
- With two labels and a wrong `model.raw_outputs`, a regression was served through a sigmoid.

**Cause.** Nothing compared the types. The gate judges a label with another type by its AUC, which a sigmoid does not change,
and skipped a label without an AUC if another label had a metric.

**Fix.** The first two are refused before training, with status 2 and both settings. The gate withholds the third, as it
did with one label.

**Test.** `tests/export/test_warm_start_output_types.py`.

**Notes.** For labels in [0, 1], `model.raw_outputs` or an edit of the loss's modules may still change the type: that is how a
wrong one is corrected.

**Cost.** A job whose type 0.4.0 inferred differently needs the setting for one night.
