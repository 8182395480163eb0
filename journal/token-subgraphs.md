# Token subgraphs

## Problem

A compiled HSTU wrote 550 kB of activations per sample, so a micro-batch of 64 ran from memory. 55% of its tokens were padding,
and each history occurred 8 times. Skipping by values in the product kernel saved only a tenth, since all other operators still ran.

## Decision

`compilation/subgraphs` analyzes the graph of both passes, after its decomposition.

| Step | Method |
|---|---|
| Axes | Labels say where the samples and the tokens are in each dimension. They spread from `get_sequence` in both directions. An operator without a rule stays in the main graph |
| Padding | Abstract interpretation with two classes per token axis: kept and dropped. Each reduction must have neutral values at the dropped positions |
| Guards | What depends on values is checked in each group: that a softmax has a score far above its finite mask, and that an index or a length is within the kept tokens. After a failure the micro-batch runs again with all tokens |
| Repetitions | The results must be linear in the gradients that the subgraph receives. Samples with equal IDs and equal other inputs then run once |
| Stages | The subgraph pauses where it needs a value of the main graph, as the gradient of the user's vector |
| Groups | Samples are sorted by length, and dynamic programming cuts them into groups. That depends only on the micro-batch, so the digest does not depend on the plan |
| Calls | Inductor's Python function runs once for each group size, on stand-ins. A Numba loop replays the recorded calls |

| Rejected | Why |
|---|---|
| Analyzing the forward pass, and differentiating it again | It would lose hooks and custom backward functions. The backward pass needs no further rules |
| Running the user's code on a shorter sequence, and comparing | That tests a few inputs and proves nothing. `positions[:length]` and a mean over positions look alike |
| One sample at a time | Products of 28 rows, and all weights read for each sample |
| One row per token without padding | Attention would need segmented operators. Sorted groups waste about a tenth |
