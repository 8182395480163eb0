# The end of a job

## Problem

The last commit, the final evaluation and the export ran one after the other. The commit waits for disks and links, at 1.2 to
1.6 s per GB, while the workers are idle.

## The evaluation begins during the commit

| Option | Outcome |
|---|---|
| The coordinator sends `Evaluate` before the commit | The phase `evaluating` would no longer imply that every step is committed, which the rules for signals and adoption assume |
| Evaluate within `Train`, as between two steps | A `stop` would interrupt the evaluation, and the last commit with it |
| **Each host starts it in a thread, and `Evaluate` takes the result** | Chosen. The coordinator's phases, events and checks are unchanged |

Three rules keep the commit as safe as before:

- An error of the evaluation, such as an invalid row, is raised only by `Evaluate`. A dead worker ends the generation at once.
- A recovery commits first, so an evaluation that always crashes costs one replay at most.
- After a stop request, which may be a notice, the evaluation pauses until the commit is confirmed.

## The export does not

With relocation, the export reads the rows back from the last commit, and without the evaluation's result it would write parts
that the quality gate may withhold. It also shares the commit's limit wherever both use one disk or link. It was not built.
