# A restore from stripes silenced healthy hosts

- **Found by** an independent model-run test of 0.5.0 with 4 billion rows on 64 hosts.
- **Showed as** 37 failed generations in 390 s after the loss of 21 hosts. At least 13 survivors were declared lost.
- **Cause.** Heartbeats shared one event loop and one lock with the handshakes and calls of up to 213 reading threads, while seeding and decoding took the GIL thousands of times a second.
- **Fix.** Control calls have their own loop and connections. Reads are few, large and bounded, and seeding and decoding release the GIL. See [restore-at-scale](../design/restore-at-scale.md).
- **Cost.** Two more threads per process, and up to 8 MiB per reading thread during a restore without full copies.
- **Tests.** `tests/transport/test_rpc.py` and `tests/checkpoint/test_striped_reads.py`. `tests/cluster/test_striped_restore.py` runs the whole recovery with default timeouts, but is too small to show the silence.
