# Feature transforms

## Problem

Ports of TorchEasyRec's examples needed a script for buckets and crosses, which a server would have had to repeat.

## Design

The transforms are a stage of `SampleDecoder`, which the serving export already copies. No other path has code for them.

| Question | Choice |
|---|---|
| Compare boundaries in float64 or float32? | float32. A stored float32 0.7 is below the float64 0.7 of a request, so training and serving would choose different buckets |
| Is a `default` an ID or a number? | Its use decides, and a column that is used both ways is refused |
| Does an empty list get the default? | Yes. With `list_separator` a null cell is an empty list, and the result must not depend on the format. Not in a [sequence group](sequence-groups.md), whose other lists stay empty |
| Does the page decoder decline a job with transforms? | No. It decodes the stored features, Arrow those of transforms, and the bags are merged |

## Cost

`marketplace` with 70 buckets and 30 crosses, six alternating runs on a busy machine, in microseconds of CPU per sample for
reading and decoding: 5.9 without the 100 features (5.7 to 8.5), 8.5 with stored IDs (6.4 to 9.5), and 9.9 with transforms (8.8 to 12.4).
The difference of 1.4 is under 1% of the step's 250.

On an idle EPYC of family 25, `benchmarks/micro/input_paths.py` gave medians of 10.0 without the features and 16.2 with them
(15.4 to 19.1, 11 runs). The difference includes passing on 100 more IDs. It is 1.8% of the 343 that a step took on 4 hosts of 4 workers
there. No whole step was timed with the transforms.

## Warm starts

The first version compared only columns that both jobs compute. It assumed that a column of the files has the IDs of the
transform that replaces it, and it ignored the names of inputs. Buckets with other boundaries then loaded the wrong rows silently.

| Option | Outcome |
|---|---|
| Reuse `dense_tensors = "load"` | Rejected: it is about other tensors, and turns off their checks |
| A list of features that are not compared | Rejected: a nightly job file keeps the line, which would hide a later change of boundaries |
| `equivalent_columns`, which applies only where one job reads the column from files | Chosen. Steps that both jobs have are always compared |
