# The baseline commit

The baseline is commit `f870ba0`, the first at which the whole job ran: Parquet in, sharded
training, durable commits and an export out, with the Criteo and MovieLens examples. The tests for
500 steps on 1x1, 3x2 and 4x4, for killing all processes and resuming on other host counts, and for
agreement with float64 were committed a few commits later, and pass on it. That float64 test was the
looser one (journal/design/arithmetic.md).

It already has the cost-based planner, rounds and lossless packing, so it is not a naive version.
It lacks relocation, the unrolled kernels, the scheduling priorities and the socket tuning.

`marketplace`, 4 hosts of 4 workers, 90 steps with one final commit, alternately, on 16 vCPUs of an
AMD EPYC (family 25). All 12 runs had the reference's digest.

| Link | Commit | Step p50, ms | Committed samples/s |
|---|---|---|---|
| 5 Gbit/s | `f870ba0` | 187, 178, 203 | 16,280; 16,378; 15,211 |
| 5 Gbit/s | `8916e68` | 158, 154, 170 | 19,410; 19,831; 17,596 |
| No limit | `f870ba0` | 155, 158, 186 | 17,818; 18,674; 16,159 |
| No limit | `8916e68` | 149, 162, 144 | 20,036; 18,510; 20,715 |

That is 1.19 times the baseline at 5 Gbit/s. Without a limit the difference is within the noise.
TorchRec trained about 11,000 samples/s at 5 Gbit/s.
