"""Between generations: prove that the final head needs no leaving host, which may then exit."""

import dataclasses

from shardembed.checkpoint.format.ancestry import is_conflicting, is_head_of_run
from shardembed.checkpoint.format.names import parse_file_name
from shardembed.checkpoint.format.records import get_next_sequence
from shardembed.checkpoint.redundancy.retention import get_proven_sequence
from shardembed.replication.commands import FenceGeneration, LogDecommission, RefuseDisk
from shardembed.replication.events import GenerationFenced
from shardembed.replication.planning import list_inventories
from shardembed.replication.runs import find_disk_refusal, find_unique_run
from shardembed.replication.scheduling import (
    advance_goal,
    collect_inventories,
    describe_errors,
    find_exclusive_run,
)
from shardembed.replication.state import DecommissionState, Goal, ReplicationState

RETRY_SECONDS = 1.0


def is_host_removable(state: ReplicationState, agent_id: str) -> bool:
    """Return whether the leaving agent `agent_id` may exit and lose its disk.

    All agents for which this is true may do so together.
    """
    cluster, generation, attempt = state.cluster, state.cluster.generation, state.decommission
    if not (cluster.is_coordinator and agent_id in cluster.leaving_ids):
        return False
    if generation and not generation.member_ids <= cluster.remaining_ids:
        return False
    if generation and generation.is_redundant:
        return True
    if attempt is None or attempt.is_running or attempt.error_message:
        return False
    return attempt.is_current(cluster.leaving_ids, cluster.remaining_ids)


def start_decommission(state: ReplicationState, now: float) -> None:
    cluster, request_id = state.cluster, state.create_request_id()
    state.decommission = DecommissionState(cluster.leaving_ids, cluster.remaining_ids, True)
    state.decommission_time, state.fence_request_id, state.fence = now, request_id, None
    state.fence_generation_number = cluster.generation_number
    if not cluster.is_coordinator:
        state.fence = GenerationFenced(request_id)
    elif cluster.generation is None:
        state.commands.append(FenceGeneration(request_id))


def update_decommission(state: ReplicationState, now: float) -> None:
    """A running attempt includes each host that connects or gets a signal meanwhile."""
    cluster, attempt = state.cluster, state.decommission
    if attempt and attempt.is_running and cluster.generation:
        finish_decommission(state, now, "a generation has begun, which can replace the head")
    elif attempt and attempt.is_running:
        state.decommission = DecommissionState(cluster.leaving_ids, cluster.remaining_ids, True)
    elif attempt and attempt.error_message and now - state.decommission_time > RETRY_SECONDS:
        state.decommission = dataclasses.replace(attempt, is_retry_due=True)


def finish_decommission(
    state: ReplicationState, now: float, error_message: str | None, has_copied_all: bool = False
) -> None:
    cluster = state.cluster
    if error_message is None and cluster.is_coordinator and cluster.leaving_ids:
        seconds = now - state.decommission_time
        state.commands.append(LogDecommission(cluster.leaving_ids, state.copied_bytes, seconds))
        state.copied_bytes = 0
    state.decommission_time = now
    state.decommission = DecommissionState(
        cluster.leaving_ids,
        cluster.remaining_ids,
        error_message=error_message,
        has_copied_all=has_copied_all,
    )


def list_goals(state: ReplicationState, fence: GenerationFenced) -> list[Goal]:
    """The copies precede the checksums, since the notice may end."""
    head, proposed_head = state.head, state.cluster.proposed_head
    goals, next_sequence = [Goal("readable", head)], get_next_sequence(head)
    if not state.cluster.is_coordinator:  # The lost one may have stored a head that no host knows.
        goals.append(Goal("all_pieces", head, min_sequence=next_sequence))
    elif fence.error_message and proposed_head and proposed_head.sequence == next_sequence:
        goals.append(Goal("readable", proposed_head))  # Either head may be the stored one.
    return [*goals, Goal("verified", head), Goal("tolerant", head)]


def find_head_error(state: ReplicationState) -> str | None:
    """Return why the copies of `state.head` may not include every reported commit."""
    hosts = state.cluster.hosts_by_address
    for address, inventory in list_inventories(state).items():
        sequence = get_proven_sequence(filter(None, map(parse_file_name, inventory.files)))
        if is_conflicting(inventory.head, state.head):
            if address in hosts and hosts[address].is_leaving:
                return f"the leaving host at {address} has the commits of another run"
        elif sequence >= get_next_sequence(state.head):
            return f"the files at {address} show commit {sequence}, whose head no host has"
        elif state.head is None and inventory.may_hide_commit:
            return f"found no commit, but a state directory is unreadable: {inventory.read_error}"
    return None


def find_unlisted_host(state: ReplicationState) -> str | None:
    inventories = list_inventories(state)
    for address, host in state.cluster.hosts_by_address.items():
        if host.is_leaving and not host.is_disk_expendable and address not in inventories:
            return f"the leaving host at {address} does not list its files"
    return None


def refuse_other_runs(state: ReplicationState) -> bool:
    """Refuse disks as a generation would, since none may follow. Return whether there is one."""
    inventories, head = list_inventories(state), state.head
    run = find_unique_run(each.run for each in inventories.values())
    if not (run and (is_head_of_run(head, run) if head else find_exclusive_run(state))):
        return False
    messages = {
        address: message
        for address, each in inventories.items()
        if address in state.cluster.hosts_by_address
        if head is None or is_conflicting(each.head, head)
        if (message := find_disk_refusal(each, run, head))
    }
    for address, message in messages.items():
        if state.records[address].refusal_request_id != state.fence_request_id:
            state.records[address].refusal_request_id = state.fence_request_id
            state.commands.append(RefuseDisk(address, message))
    return bool(messages)


def advance_decommission(state: ReplicationState, fence: GenerationFenced, now: float) -> bool:
    """Return whether the attempt has ended."""
    if not collect_inventories(state, now):
        return False
    # Only a successful fence gives the stored head, which decides between diverged heads.
    is_fenced = state.cluster.is_coordinator and not fence.error_message
    if is_fenced and refuse_other_runs(state) and state.head is None:
        finish_decommission(state, now, "a host has the commits of another run")
        return True
    error_message = None
    for goal in list_goals(state, fence):
        if (result := advance_goal(state, goal, now)) is None:
            return False
        if not result and goal.head == state.head:
            error_message = describe_errors(state, goal)
            break
    if is_fenced and fence.stored_head is None:  # No agent has compared its disk with a stored run.
        error_message = error_message or find_unlisted_host(state)
    if (error_message := error_message or find_head_error(state)) is None:
        finish_decommission(state, now, fence.error_message)
        return True
    # Absent hosts may return, and their pieces may then suffice only with those of leaving ones.
    if (has_copied_all := advance_goal(state, Goal("all_pieces", state.head), now)) is None:
        return False
    finish_decommission(state, now, error_message, has_copied_all and not fence.error_message)
    return True
