# When training stops for a deadline

After the last step, a job must commit, evaluate and export. Up to 0.4.1, the coordinator estimated that time.

| Reserve | Failure |
|---|---|
| 5 s, the tables at 100 MB/s, and the evaluation at the recent training rate | [One stall](../bugs/estimated-deadline-reserve.md#short-stall-triggers-deadline) ended training long before the deadline |
| The same without outliers | A [slow input](../bugs/estimated-deadline-reserve.md#slow-input-misses-deadline) or [large row groups](../bugs/estimated-deadline-reserve.md#large-row-groups-miss-deadline) made the model late |
| The lowest rate of the last 32 to 1,024 steps, without [two stalls](../bugs/estimated-deadline-reserve.md#two-stalls-trigger-deadline) | Three stalls of 45 s after 5,000 steps of 10 ms reserved over 30 minutes. Two periodic ones reserved too little |
| The time that the previous night needed | Not built. A first night has none, and one night with a recovery would shorten the next |
| A required `training.deadline_reserve_seconds` (chosen) | Too small a value makes the model late, which the summary reports with the value that was needed |

Isolated and periodic stalls begin alike, so no estimator can be right for both. The stop time is now a
function of the job file, and every coordinator computes the same one.

A reserve can be many minutes, so the rules for a passed deadline apply from the stop time. Otherwise a new job
within its reserve would publish a model of a few steps, and a rerun would replace the result of the first run.
