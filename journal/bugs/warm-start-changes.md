# Three faults of a warm start that changes its tables

Independent model-run tests of 0.5.0 found them. No fix has a cost.

## The first dynamic table crashed the planner

With a positive `hot_rows`, the job ended with `KeyError: '__keys__'`: the prediction of hot rows read the export's key table although
it had none. It now reads only if a dynamic table is continued. `tests/planner/test_dynamic_plans.py` shows it.

## Rounding was not reported

A conversion to `block16` changes every weight, but the report said "loaded". It now has a line for each table whose format or
quantization step is coarser than the export's. See `test_report_shows_that_weights_are_rounded`.

## The manual was wrong about `max_length`

In a pooled feature of a dynamic table, an ID without a row counts toward `max_length`, because a bag is truncated before its rows are
known. Training and serving agree, and a change would alter existing models, so the manual was corrected.
