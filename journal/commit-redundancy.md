# Redundancy, repair and compaction

## Three copies or parity stripes

Both survive any two lost hosts. Three copies is the stripe code with one data stripe, whose parity
equals the data, so both use the same code (`commit.redundancy`).

`benchmarks/micro/commits.py`, 4 hosts with 380 MiB each, 5 Gbit/s, two runs each, on a machine with a load
average near 100 and a disk shared with other work:

| | Three copies | Local copy and 2 + 1 stripes |
|---|---|---|
| Sent per host | 657 MB | 493 MB |
| Stored per host | 986 MB | 822 MB |
| CPU per host, full-speed commit | 3.1 s, 2.7 s | 2.8 s, 2.3 s |
| Full-speed commit | 6.8 s, 2.6 s | 2.6 s, 2.6 s |
| Restore after losing a host | 1.2 s, 1.4 s | 1.1 s, 1.2 s |

The times are too noisy to rank the two. The bytes are exact, the XOR costs no visible CPU, and the
link is the bottleneck of training, so parity is the default. With 4 hosts no scheme sends less: any
two of the three peers must together have all of a host's data. More hosts use up to 8 data stripes.

## Repair

The usual repair rebuilds a lost piece from the others. That does not work when 4 hosts become 3,
because four pieces no longer have distinct hosts, and it is a second protocol that must be
published through the head. Here a degraded file is simply retired: the next commit, which starts at
once, rewrites its live rows from memory with the current members' redundancy. That also covers
growth from one host, a changed `commit.url` and moving files off former members.

The cost: up to ten hosts each write a full commit, where rebuilding would send less, and nothing is
repaired while the job waits for hosts. Rewriting from memory could also make a flipped bit
permanent, so the sweep compares each unchanged row with its stored hash and fails on a difference.

That remains the repair of corrupt and of mostly replaced files. [piece-repair.md](piece-repair.md) adds
the copies of lost pieces.

## Compaction

| Policy | Computed effect when 60% of the rows change per interval, at random |
|---|---|
| Retire a file that is less than half live | Every commit rewrites the previous one: 67% more traffic |
| **Retire the emptiest files while dead rows exceed live rows** | About 7% more traffic; at most twice the live size on disk |

Small commits are bounded by count instead: at 16 files, the smallest are merged while each is no
larger than the bytes being written. In a test of 1,000 equal commits that writes less than 10 times
their size, and never rewrites a large base file.

Each host decides alone, at the snapshot, and reports the files in which it still has rows. The
coordinator keeps a file while any host does. A decision by the coordinator would have to precede
the snapshot and would lag by one commit.

## 1,000 hosts

Only the coordinator has the manifest; sending it to every host would be quadratic. CPU time for a
synthetic manifest with 600 tables and ten pieces per file:

| Files per host | Manifest | Encode, group and check, per commit | Decode, locate and assign, per recovery | Sent to one host |
|---|---|---|---|---|
| 3 | 3.2 MB | 0.04 s | 0.12 s | 12 kB |
| 16 | 16 MB | 0.22 s | 0.67 s | 61 kB |
