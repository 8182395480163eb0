# One member and two spares without the input kept the coordinator

**Found by** an independent model-run review of the cluster's fixes. The other side of the partition had two members, two
spares and the input, and committed only after three progress timeouts.

**Cause.** [A minority stayed](bug-cut-off-spares-block-half-of-members.md) whenever it could restore the commit, also if
the other side could.

**Fix** (`select_competing_members`). It resigns if at least as many of the commit's hosts are cut off and hold a lease as
are connected, unless a minority has elected it at this head. It first waits until they have been silent for two host
timeouts, since a lost host has a lease for one.

**Cost.** The job pauses for those 8 s and an election, even if the minority has the input. If only the minority has it,
the larger side keeps the role, as in 0.4.0.

**Test.** `test_minority_resigns_if_as_many_members_are_cut_off` in `tests/cluster/test_common_faults.py`.
