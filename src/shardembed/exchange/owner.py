"""The owning side of a step: the replies to all hosts' requests, and the rows to update."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from shardembed.errors import InvalidJobError, InvalidMessageError
from shardembed.exchange import owner_kernels
from shardembed.exchange.early_replies import split_replies
from shardembed.exchange.request_lists import LocalGradients
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.requester import create_incoming, create_outgoing
from shardembed.exchange.routing import Routing
from shardembed.storage.row_keys import RowKeys
from shardembed.system.addresses import Address
from shardembed.system.arena import Scope

# At most 3% of the rows are false positives.
FILTER_BYTES_PER_ROW = 4


@dataclass(frozen=True)
class OwnerIndex:
    replies: Outgoing
    gradients: Incoming
    # One group per round, and one for rows that need block sums.
    updates: Outgoing
    shard_row_counts: NDArray[np.int64]  # Updated rows per local shard.
    served_row_count: int
    row_keys: RowKeys  # All rows that the step writes: those of `updates`, then those it resets.

    def add_resets(self, reset_keys: RowKeys, scope: Scope) -> "OwnerIndex":
        if not len(reset_keys):
            return self
        keys = scope.create_array(np.int64, len(self.row_keys) + len(reset_keys))
        np.concatenate([self.row_keys, reset_keys], out=keys)
        return replace(self, row_keys=RowKeys(keys))


def check_message(invalid_channel: int, host_count: int, contents: str) -> None:
    """Raise for the result of a kernel that returns the first invalid channel, or -1."""
    if invalid_channel >= 0:
        host = invalid_channel % host_count
        raise InvalidMessageError(f"host {host} sent {contents} that do not match the plan", host)


def check_messages(is_invalid: NDArray[np.bool_], contents: str) -> None:
    """Raise for the first host whose element of `is_invalid` is true."""
    check_message(int(is_invalid.argmax()) if is_invalid.any() else -1, len(is_invalid), contents)


def count_served_rows(
    base: Address,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    host_count: int,
    local_count: int = 0,
) -> tuple[int, int]:
    """Return the counts of requests and rows in the request message of every channel."""
    invalid_channel, request_count, row_count = owner_kernels.count_requests(base, offsets, lengths)
    check_message(invalid_channel, host_count, "requests")
    if row_count + local_count > owner_kernels.MAX_SERVED_ROW_COUNT:
        raise InvalidJobError(
            f"One step reads {row_count + local_count} rows on one host, and the limit is "
            f"{owner_kernels.MAX_SERVED_ROW_COUNT}. Add hosts, or lower training.batch_size."
        )
    return request_count, row_count


def build_owner_index(
    routing: Routing,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    local: LocalGradients,
    scope: Scope,
) -> OwnerIndex:
    """Index the request message of every channel. The result's arrays belong to `scope`."""
    base, shards, round_count = scope.arena.address, routing.owned_shards, routing.round_count
    local_count, local_source_count, _ = local.counts.tolist()
    counts = count_served_rows(base, offsets, lengths, routing.host_count, local_count)
    request_count, row_count = counts[0], counts[1] + local_count
    replies = create_outgoing(scope, round_count * routing.channel_count, *counts)
    gradient_count = local.run_count + request_count
    gradients = create_incoming(scope, round_count * routing.channel_count, gradient_count)
    updates = create_outgoing(scope, round_count + 1, row_count, row_count)
    reply_cursors = np.zeros((3, len(replies.group_starts)), np.int64)
    shard_starts = np.zeros(len(shards) + 1, np.int64)
    shard_row_counts = np.zeros(len(shards), np.int64)
    messages = (base, offsets, shards)
    invalid_channel = owner_kernels.validate_requests(
        *messages, round_count, reply_cursors, gradients.group_starts, shard_starts
    )
    check_message(invalid_channel, routing.host_count, "requests")
    owner_kernels.count_local_entries(local, shard_starts)
    with scope.create_child() as temporary:
        scratch = temporary.create_array(np.int64, int(shard_starts.max()))
        entries = owner_kernels.RowGradients(
            temporary.create_array(np.int64, row_count),
            temporary.create_array(np.int64, local_source_count + request_count),
            shard_starts,
        )
        owner_kernels.arrange_requests(*messages, local, reply_cursors, replies, gradients, entries)
        entry_groups = temporary.create_array(np.uint8, row_count)
        owner_kernels.arrange_updates(
            shards, entries, scratch, entry_groups, updates, shard_row_counts
        )
    row_keys = RowKeys(updates.sums.targets[: updates.group_starts[-1]])
    return OwnerIndex(replies, gradients, updates, shard_row_counts, row_count, row_keys)


def take_early_replies(
    routing: Routing, owner: OwnerIndex, updated_keys: RowKeys, scope: Scope
) -> Outgoing:
    """Remove from `owner.replies` and return those that read no row in `updated_keys`."""
    sums, group_starts = owner.replies
    reply_count = int(group_starts[-1])
    early = sums._replace(
        starts=scope.create_array(np.int32, reply_count + 1),
        sources=scope.create_array(np.int64, sums.starts[reply_count]),
        targets=scope.create_array(np.int64, reply_count + 1),
    )
    row_filter = scope.create_array(
        np.uint8, FILTER_BYTES_PER_ROW << len(updated_keys).bit_length()
    )
    row_filter.fill(0)
    split_replies(routing.owned_shards, updated_keys, row_filter, sums, reply_count, early)
    return Outgoing(early, group_starts)
