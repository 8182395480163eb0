"""The relaying side of a step on the grid: it pools and deduplicates for a column of hosts.

A relay is an owner to the requesters of its grid column, and a requester to the owners of its row.
Sums are exact, so their grouping changes no bit. See journal/design/grid-relays.md.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange import owner_kernels, relay_kernels, request_messages
from shardembed.exchange.owner import check_message, count_served_rows
from shardembed.exchange.relay_routing import RelayRouting
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.requester import (
    create_hash_slots,
    create_incoming,
    create_outgoing,
    create_request_list,
    write_messages,
)
from shardembed.system.arena import Scope


@dataclass(frozen=True)
class RelayIndex:
    """All lists have one channel per host. Each outgoing list reads the incoming one before it."""

    message_ranges: NDArray[np.int64]  # Per owner, the arena range of the request message.
    owner_replies: Incoming
    replies: Outgoing
    requester_gradients: Incoming
    gradients: Outgoing


def build_relay_index(
    routing: RelayRouting,
    round_count: int,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    scope: Scope,
) -> RelayIndex:
    """Index the request message of every host. The result's arrays belong to `scope`."""
    base, host_count, groups = scope.arena.address, len(offsets), routing.groups
    request_count, row_count = count_served_rows(base, offsets, lengths, host_count)
    group_count = round_count * host_count
    requester_gradients = create_incoming(scope, group_count, request_count)
    invalid_host = owner_kernels.validate_requests(
        base,
        offsets,
        groups.descriptors,
        round_count,
        np.zeros((3, group_count + 1), np.int64),
        requester_gradients.group_starts,
        np.zeros(len(groups.descriptors), np.int64),
    )
    check_message(invalid_host, host_count, "requests")
    with scope.create_child() as temporary:
        request_list = create_request_list(temporary, row_count)
        relayed = relay_kernels.RelayedReplies(
            temporary.create_array(relay_kernels.RELAYED_REPLY, request_count),
            temporary.create_array(np.int64, row_count),
        )
        hash_slots = create_hash_slots(temporary, row_count)
        reply_count = relay_kernels.list_relayed_requests(
            base, offsets, groups, hash_slots, requester_gradients, relayed, request_list
        )
        part_count = int(relayed.replies["part_count"][:reply_count].sum())
        replies = create_outgoing(scope, group_count, reply_count, part_count)
        relay_kernels.arrange_relayed_replies(relayed, reply_count, replies)

        shards, (count, _, use_count) = routing.owner_shards, request_list.counts.tolist()
        scratch = temporary.create_array(np.int64, count)
        message_ranges = write_messages(shards, request_list, host_count, scratch, scope)
        owner_replies = create_incoming(scope, group_count, count)
        parts = (replies.sums.sources, np.array([0]), np.array([part_count]))
        request_messages.arrange_replies(
            shards, request_list, host_count, owner_replies, scratch, *parts
        )
        gradients = create_outgoing(scope, group_count, count, use_count)
        request_messages.arrange_gradients(shards, request_list, host_count, gradients, scratch)
    # Even a single received gradient can be a sum that needs float64.
    widths = gradients.sums.widths[: gradients.group_starts[-1]]
    np.cumsum(2 * widths.astype(np.int64), out=gradients.sums.targets[1 : len(widths) + 1])
    for incoming in (owner_replies, requester_gradients):  # A zero marks a missing vector.
        incoming.references.fill(0)
    return RelayIndex(message_ranges, owner_replies, replies, requester_gradients, gradients)
