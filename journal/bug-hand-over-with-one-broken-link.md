# One broken link failed a hand-over for good

**Found by** an independent model-run test of the commits.

**Symptom.** The spare could not reach one of three leaving hosts, each of which had every file. Each
attempt failed, and the commit was lost.

**Cause.** A copy used only the direct link, and its failure was blamed on the receiver. The next
attempt chose the same source.

**Fix.** A receiver pings each source, and reads through another host if it gets no reply. If that fails
too, it names the source, and the next plan uses other pieces.

**Test.** `test_broken_link_to_a_source_is_avoided` and
`test_only_source_without_a_route_fails_the_hand_over` in `tests/checkpoint/test_hand_over.py`.

**Notes.** Routing every copy was rejected: a remembered detour sends each block twice. Cost: stalled
copies end after 25 s instead of 15 s, so that a read's own timeout comes first and names its source.
