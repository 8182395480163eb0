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
