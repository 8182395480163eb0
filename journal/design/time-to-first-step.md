# From the plan to the first step

**Problem.** With 4 billion rows on 64 hosts, the median host had its shards 10.5 s after the plan and the last after 27 s. The first step took another 2.9 s.
A hypervisor backs each page at its first access, which costs 3.2 core-seconds per GiB, against 0.3 for a page that it still backs.
One thread began to fault in pages after the listing, and had 4 of 20 GiB when the plan came.

| Change | Its own gain |
|---|---|
| Fault in pages from the agent's start, on all cores at nice 19 | With the others: 2.1 and 2.6 s from the plan to the first step instead of 5.9 and 8.5, for 6 GB on 4 cores |
| Draw 16 seeded values at once, and convert them through integers | 291 to 199 ns per `block16` row with AVX2, and 176 to 134 with AVX-512 |
| Start the engine and the sample loader of a first launch during the seeding | They took 1.4 s of that first step |
