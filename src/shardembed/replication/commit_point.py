"""While hosts are leaving: copy the stored commit, then the pending one, then publish that."""

from shardembed.replication.commands import PublishHead
from shardembed.replication.decommission import is_host_removable
from shardembed.replication.planning import PieceLocations
from shardembed.replication.scheduling import (
    advance_goal,
    collect_inventories,
    describe_errors,
    load_files,
)
from shardembed.replication.state import Goal, ReplicationState

# One timeout of a healthy host must neither discard steps nor publish an unprotected head.
MAX_FAILURE_COUNT = 3
RETRY_SECONDS = 0.5


def needs_protection(state: ReplicationState) -> bool:
    """Return whether the stored or the next commit may depend on a leaving host.

    A generation stays protected after the notice has ended. Its next commit may have pieces on
    the lost disks, and its confirmation would delete the copies that have replaced them.
    `commit.url` is one more location in the inventories: its setting proves nothing.
    """
    cluster, generation = state.cluster, state.cluster.generation
    holder_ids = {
        host.agent_id
        for host in cluster.hosts
        if host.is_leaving and not host.is_disk_expendable
        if not is_host_removable(state, host.agent_id)
    }
    if generation is None:  # After a failed decommission, the caller decides when to retry.
        attempt = state.decommission
        return bool(holder_ids - attempt.leaving_ids if attempt and state.fence else holder_ids)
    if state.protected_generation_key != generation.key:
        state.protected_generation_key, state.has_member_left = None, False
    state.has_member_left |= not holder_ids.isdisjoint(generation.member_ids)
    if generation.is_redundant and not state.has_member_left:
        state.protected_generation_key = None
    elif holder_ids:
        state.protected_generation_key = generation.key
    return state.protected_generation_key is not None


def publish_pending_head(state: ReplicationState) -> None:
    generation = state.cluster.generation
    if generation and (head := generation.pending_head) and head != state.published_head:
        state.published_head = head
        state.commands.append(PublishHead(head))


def may_be_protected(state: ReplicationState) -> bool:
    """Return False only if the inventories show that the remaining hosts lack the stored commit.

    An agent that the coordinator does not hear may have it. Only the leaving hosts can give that
    agent the pending one too, so the members among them must still answer.
    """
    generation = state.cluster.generation
    if generation and any(
        host.agent_id in generation.member_ids and not state.records[host.address].inventory
        for host in state.cluster.hosts
    ):
        return True
    records = (state.records[host.address] for host in state.cluster.hosts if not host.is_leaving)
    if any(record.is_source_only or not record.inventory for record in records):
        return True
    goal = Goal("readable", state.head)
    files, locations = load_files(state, goal), PieceLocations(state, goal)
    return isinstance(files, tuple) and locations.are_readable(files, locations.holders)


def protect_commits(state: ReplicationState, now: float) -> bool:
    """Return whether the links are free for work of a lower priority.

    The pending head is published once the remaining hosts can read it. If they are known to lack
    the stored commit too, its publication loses nothing, and needs only connected members.
    """
    cluster, generation = state.cluster, state.cluster.generation
    pending_head = generation.pending_head if generation else None
    has_receiver = any(not (host.is_leaving or host.is_disk_blocked) for host in cluster.hosts)
    goal, result = Goal("readable", state.head), None if cluster.remaining_ids else False
    if cluster.remaining_ids and collect_inventories(state, now):
        goal = Goal("readable", state.head)
        result = advance_goal(state, goal, now)
    state.is_restorable = bool(result)
    has_attempts = state.failure_count < MAX_FAILURE_COUNT or any(
        each.running and each.running.goal == goal and each.running.request.copies
        for each in state.records.values()
    )
    state.is_commit_suspended = result is None and has_receiver and has_attempts
    state.is_commit_suspended |= cluster.awaits_peer_copies
    if result and pending_head:
        goal = Goal("readable", pending_head)
        if result := advance_goal(state, goal, now):
            publish_pending_head(state)
    if result is not False:
        return bool(result)
    if cluster.remaining_ids and state.failure_count + 1 < MAX_FAILURE_COUNT:
        state.retry_time = min(state.retry_time, now + RETRY_SECONDS)
        return False
    if state.is_restorable or (cluster.remaining_ids and may_be_protected(state)):
        state.pending_error = describe_errors(state, goal) if pending_head else None
    elif cluster.awaits_peer_copies:
        return False
    elif generation and generation.member_ids <= cluster.leaving_ids | cluster.remaining_ids:
        publish_pending_head(state)
    if cluster.remaining_ids and not (pending_head or state.repair):  # A receiver may recover.
        state.retry_time = min(state.retry_time, now + cluster.timeout_seconds / 2)
    return True
