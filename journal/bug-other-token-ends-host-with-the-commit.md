# Hosts with another token ended a restarting host that had the commit

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with three members
that were down, and three hosts with another token and empty disks. The first member to restart exited with status 2.

**Cause.** An agent [exits](bug-second-run-with-other-token.md) if the coordinator that refuses its token has begun a
generation. One that only failed to restore the commit counted too. For the same reason those three hosts counted as
having trained, and stayed after the members had taken over.

**Fix** (`Membership._check_refusal`). An agent that has a head, or has been in a generation, exits only once that
coordinator has stored a commit. One that has both never exits for this reason.

**Cost.** A member that restarts with a wrong token after an election exits up to one commit interval later. Its
status names the cause at once.

**Test.** `test_coordinator_with_another_token_ends_a_former_member_only_after_a_commit` in
`tests/cluster/test_degraded_members.py`.
