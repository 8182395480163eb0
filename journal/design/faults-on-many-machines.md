# Faults on 500 machines

## The question

Above 66 machines, the only fault so far was the loss of a tenth, and the restore, the commit format and the coordination have changed since.
One machine cannot hold 500 agents, and the simulator has no real cores or links. On machines of one core, with default timeouts:

1. Does training continue, without a second fault, when the coordinator is paused, and when it wakes up?
2. Does it continue when a quarter of the hosts is partitioned from the rest, and do they return?
3. Does it recover when a contiguous third is destroyed, and are healthy hosts declared lost meanwhile?
4. Does every commit have the reference's digest?
