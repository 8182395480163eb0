# Stripes and slow receivers

**Problem.** On 64 hosts the last commit took 16 s where the median link needs 3.6, and its writers waited for one receiver in 60% of that time
([full-size-time-table.md](full-size-time-table.md)). In another commit of that job, the hosts of the group with three hosts of about 50% steal time finished
after 9 to 13.5 s, and most others after 5 to 8.5 s.

| Cause | Change |
|---|---|
| Each stripe had two pending calls, so any receiver's delay stopped all stripes | The stripes of a file share one window |
| A call of 1 MiB passed through the event loop and two threads of the receiver, one of them new | Calls of 2 MiB, which one thread receives and writes |
| A slow host received as many bytes as any other | Writers omit it, with one data stripe less |
