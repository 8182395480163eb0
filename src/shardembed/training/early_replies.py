"""Sends the replies that the previous step cannot change while that step finishes.

They follow that step's gradients on the link, which would otherwise be idle from the last gradient,
through the update, until the first reply. See journal/step-pipeline.md.
"""

import asyncio

from shardembed.exchange.links import Phase
from shardembed.exchange.owner import expect_split_replies, take_early_replies
from shardembed.training.forward import ForwardPass, Priority, VectorExchange, wait_for_all
from shardembed.training.prefetch import Prefetcher, PreparedStep


class EarlyReplySender:
    def __init__(self, forward: ForwardPass, prefetcher: Prefetcher) -> None:
        self._forward, self._runtime, self._prefetcher = forward, forward.runtime, prefetcher

    async def start_next_replies(
        self, previous: PreparedStep, previous_replies: list[asyncio.Task[None]]
    ) -> list[asyncio.Task[None]]:
        """Begin the early replies of the step after `previous`, which must still be running.

        That step's other replies may start only after this has returned.
        """
        await wait_for_all(*previous_replies)
        if (prepared := await self._prefetcher.wait_for_step(previous.step + 1)) is None:
            return []
        routing = self._forward.routing
        expect_split_replies(prepared.requester.replies)
        early = await self._runtime.run_in_thread(
            take_early_replies, routing, prepared.owner, previous.owner.row_keys, prepared.scope
        )
        await wait_for_all(*self._forward.model_rounds)  # Until then they would delay gradients.
        buffer = self._forward.buffers.early[prepared.step % 2]
        exchange = VectorExchange(
            self._forward, prepared, early, prepared.requester.replies, buffer
        )
        return [
            self._runtime.start_coroutine(
                exchange.exchange_round(Phase.EARLY_REPLIES, index, index, Priority.EARLY_REPLIES)
            )
            for index in range(routing.round_count)
        ]
