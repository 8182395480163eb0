# A link that dropped only jumbo frames stalled every generation

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with four hosts at an
MTU of 9,000, of which one lost packets above 8,950 bytes, as behind a tunnel. All exited with 75 at the wait timeout.

**Cause.** The [ping of 2 KiB](bug-mtu-black-hole-stalls-every-generation.md) passed.

**Fix** (`build_ping_payload`). A ping has the largest MTU of the host's interfaces, between 2 and 9 KiB.

**Rejected.** 9 KiB everywhere. That is seven packets on Ethernet, and on a saturated link a loss among them could make a
slow host look dead.

**Not detected.** A path that drops only packets above 9 KiB, as InfiniBand's connected mode could.

**Test.** `test_ping_fills_a_frame_of_the_network` in `tests/cluster/test_degraded_members.py`.
