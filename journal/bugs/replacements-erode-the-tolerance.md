# Replacements eroded the tolerance of a large cluster

**Found by** the project's own simulation, whose figures omitted the repairs.

**Symptom.** 13 random losses among 64 hosts destroy a commit in 2.2% of trials, but in 20% after 8 replacements. The guaranteed losses were always survived.

**Cause.** Each replacement regrouped the hosts, and repairs scattered the lost pieces. Each further set of hosts that shares a file is a further way to lose one.

**Fix.** `refill_groups` gives a new host the vacancy in a group, and `list_group_additions` gives it that group's lost pieces, also of files that have their tolerance without them. The figure is now 2.4%.
[commit-redundancy.md](../design/commit-redundancy.md#groups) has the options and what remains.

**Cost.** Above 24 hosts, about 10% more commit traffic and stripe space after 8 replacements. A repair sends to the new host, as in a small cluster, instead of to many.

**Test.** `test_replacements_do_not_erode_the_tolerance` in `tests/redundancy/test_loss_policy.py`. `test_new_host_takes_the_lost_pieces_of_files_that_still_have_their_tolerance` in `tests/checkpoint/test_correlated_losses.py` uses real files.
