# JSON replaced infinity and NaN by null, and nothing read the result back

**Found by** an independent model-run test of 0.5.0.

**Symptoms.** With `column_defaults = { price = nan }`, or a float64 constant near its maximum in a traced model, a job
replaced the published `model.json` by one that no reader accepted. A transform's `default = inf` was missing from the
export, and under `train` from training too, with status 0.

**Cause.** JSON has no such numbers, and msgspec writes null. The index was published without being decoded. The summary of
a constant overflowed in its median or in the division by it.

**Fix.** `build_job` decodes the JSON of the job and compares it with the job. `encode_index` does so for `model.json`
before the swap, and for `serving.json`. The summary, progress and provenance need only decode: null is their notation
for a statistic that is not finite. The loader stores a default that is not finite as its text, which the decoders of
0.5.0 already read as the number. NaN is refused as a transform's default, since it is the null to be replaced. The summary
of a constant saturates, and keeps its bits wherever it was finite.

Refusing all such defaults was simpler, but both uses are reasonable and trained rightly under `reference`.

**Cost.** One more decoding of the index for each publication: 0.4 ms for a model of 256 MB.

**Test.** `tests/export/test_stored_values.py`.
