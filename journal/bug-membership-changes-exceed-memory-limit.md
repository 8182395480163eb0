# Members of an accepted plan were OOM-killed after changes of membership

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Four agents in cgroups of 1,450 MiB trained 1.6 GiB of tables, which `plan` accepted for three.
After 2 to 6 replacements of a host, members were OOM-killed.

**Cause.** A thread in each agent sampled `mallinfo2`, the buffer pool and Arrow's pool every second. Memory in
use hardly grew. Two kinds of free memory did:

- malloc's rose from 78 to 211 MiB in four replacements. Each generation has new threads, glibc gives them other
  arenas, and only a coordinator called `malloc_trim`.
- The pool of transfer buffers kept up to 216 MiB, of every size that a repair, a preload or another stripe count had used.

**Fix.** An agent has at most two malloc arenas. Every member releases its allocators' free memory before and
after a restore. Before the pool maps a buffer, it unmaps its free ones down to 32 MiB.

| Version, one run each | Private memory at the peak of the fullest host, MiB |
|---|---|
| Before | 869, and killed in the fourth replacement |
| Only the release at each restore | 785 after two replacements, and 880 after six |
| All three changes | 692 after two, and 699 after six |

The first guess was the pool alone. The release alone passed the test, but still grew: `malloc_trim`
does not shrink the end of any arena but the first.

**Tests.** `tests/cluster/test_heap_memory.py`. They need no cgroup.

**Cost.** Page faults for buffers that are mapped again, two trims per restore, and more threads per
arena lock. The effect on speed was not measured.
