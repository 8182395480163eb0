"""The check that precedes an agent's election: most other agents can connect to it."""

import asyncio
import random
from collections.abc import Sequence

from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.transport.event_loop import start_coroutine

# An agent that a third of a large cluster reaches passes in 3% of its attempts.
MAX_VOTER_COUNT = 32


def is_reached_by_most(
    control_rpc: ControlRpcClient,
    own_address: str,
    addresses: Sequence[str],
    timeout: float,
    sufficient_count: int = MAX_VOTER_COUNT,
) -> bool:
    """Return whether half of a sample of `addresses`, counting this agent, has a direct link.

    It also passes with links to `sufficient_count` others.
    """
    others = sorted(set(addresses) - {own_address})
    voters = random.sample(others, min(len(others), MAX_VOTER_COUNT - 1))

    async def count_votes() -> bool:
        missing_count = min(len(voters) // 2, sufficient_count)
        votes = {
            asyncio.create_task(control_rpc.is_reached_by(voter, own_address, timeout))
            for voter in voters
        }
        try:
            while missing_count > 0 and votes:
                done, votes = await asyncio.wait(votes, return_when=asyncio.FIRST_COMPLETED)
                missing_count -= sum(vote.result() for vote in done)
            return missing_count <= 0
        finally:
            for vote in votes:
                vote.cancel()

    return start_coroutine(count_votes()).result()
