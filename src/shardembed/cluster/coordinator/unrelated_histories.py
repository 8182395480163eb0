"""Finds the hosts whose commits are of another job with this job ID.

The history with more steps has all steps of another only if both train the same model.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from shardembed.checkpoint.assignment import build_piece_index
from shardembed.checkpoint.errors import CommitUnavailableError, CorruptFileError
from shardembed.checkpoint.format.records import (
    CommitHead,
    Inventory,
    Manifest,
    select_latest_head,
)
from shardembed.checkpoint.histories import get_origin_hash, has_other_start, has_other_start_at_url
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.reader import read_manifest
from shardembed.cluster.common.cluster_state import ClusterState, decode_cluster_state
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.identity import check_resumable, hash_value
from shardembed.cluster.common.resume import check_commit, migrate_baseline
from shardembed.config.id_rules import adopt_unrecorded_settings, list_unrecorded_settings
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.outages import is_outage


def hash_origin(cluster_state: ClusterState) -> str:
    """Hash what determines the model of each step. A head has it, unlike most hosts a manifest."""
    identity = replace(cluster_state.identity, run_settings={})
    return hash_value((identity.get_fingerprint(), cluster_state.warm_start_id))[:16]


def exclude_unrelated_histories(
    host: Host, stored_head: CommitHead | None, inventories: Sequence[Inventory]
) -> list[Inventory]:
    """Return `inventories`, with those of another job like the inventories of empty disks.

    The job is that of `stored_head` or, in an empty metadata store, that of the most recent head.
    """
    heads = [each.head for each in inventories if each.head]
    own_head = stored_head or max(heads, key=lambda head: head.time, default=None)
    if own_head is None:
        return list(inventories)

    def get_latest_head(head: CommitHead) -> CommitHead:
        """The manifests of its predecessors are deleted. An empty ID identifies no history."""
        history = (each for each in (own_head, *heads) if each.history_id == head.history_id)
        return (head.history_id and select_latest_head(history)) or head

    def is_unrelated(head: CommitHead) -> bool:
        if head.step >= job_head.step:
            return not is_same_job(host, head, job_head, inventories)
        # Without history IDs, the agent would delete its files as those of a predecessor.
        return has_other_start(
            head, job_head, lambda each: fetch_manifest(host.checkpointer, each, inventories)
        )

    job_head = get_latest_head(own_head)
    latest_heads = {head: get_latest_head(head) for head in heads}
    unrelated_heads = set(filter(is_unrelated, set(latest_heads.values()) - {job_head}))
    return [
        replace(each, head=None, files={}, reported_step=-1, logged_step=-1, is_unrelated=True)
        if each.head and latest_heads[each.head] in unrelated_heads
        else each
        for each in inventories
    ]


def is_same_job(
    host: Host, head: CommitHead, job_head: CommitHead, inventories: Sequence[Inventory]
) -> bool:
    """Raise CommitUnavailableError if neither the manifests nor the heads decide it."""
    if head.history_id == job_head.history_id and head.time > job_head.time:
        # Both IDs are empty. Settings that refuse a successor do not make it another job.
        return has_same_origin(host.checkpointer, head, job_head, inventories) is not False
    if head.step > host.get_prepared_job().step_count:
        return False
    try:
        manifest = fetch_manifest(host.checkpointer, head, inventories)
        if not is_resumable(host, manifest):
            return False
        job_manifest = fetch_manifest(host.checkpointer, job_head, inventories)
    except CommitUnavailableError:
        if get_origin_hash(head) and get_origin_hash(job_head):
            return get_origin_hash(head) == get_origin_hash(job_head)
        if head.history_id == job_head.history_id:  # Both are empty. One may precede the other.
            return True
        raise
    state, job_state = decode_cluster_state(manifest), decode_cluster_state(job_manifest)
    return state.warm_start_id == job_state.warm_start_id


def has_same_origin(
    checkpointer: HostCheckpointer,
    head: CommitHead,
    job_head: CommitHead,
    inventories: Sequence[Inventory],
) -> bool | None:
    """Compare two commits without this host's settings. Return None if it is unknown."""
    if get_origin_hash(head) and get_origin_hash(job_head):
        return get_origin_hash(head) == get_origin_hash(job_head)
    try:
        # Only a later release's identity is compared with an earlier one's, not the reverse.
        heads = sorted([head, job_head], key=lambda each: each.time)
        manifests = [fetch_manifest(checkpointer, each, inventories) for each in heads]
        earlier, later = map(decode_cluster_state, manifests)
    except (CommitUnavailableError, CorruptFileError):
        return None
    if len({each.job.training.portable_arithmetic for each in manifests}) > 1:
        return None  # A job may enable it, which changes its identity.
    try:
        check_resumable(earlier.identity, later.identity)
    except (InvalidJobError, InvalidInputError):
        return False
    return earlier.warm_start_id == later.warm_start_id


def fetch_manifest(
    checkpointer: HostCheckpointer, head: CommitHead, inventories: Sequence[Inventory]
) -> Manifest:
    index = build_piece_index(inventories, checkpointer.list_shared_files())
    return read_manifest(checkpointer.create_reader(), head, index.locate_file(head.manifest))


def read_related_shared_head(
    checkpointer: HostCheckpointer, own_head: CommitHead | None, inventories: Sequence[Inventory]
) -> CommitHead | None:
    """Return the latest head at `commit.url`, unless it is of another run than `own_head`."""
    head = checkpointer.read_shared_head()
    if head is None or own_head is None:
        return head
    is_other_run = head.history_id != own_head.history_id or has_other_start_at_url(
        own_head, head, lambda each: fetch_manifest(checkpointer, each, inventories)
    )
    return None if is_other_run else head


def is_resumable(host: Host, manifest: Manifest) -> bool:
    prepared, cluster_state = host.get_prepared_job(), decode_cluster_state(manifest)
    job = adopt_unrecorded_settings(host.job, list_unrecorded_settings(manifest.job))
    if cluster_state.baseline:
        baseline = migrate_baseline(cluster_state.baseline, manifest.job, prepared.eval_listing)
        cluster_state = replace(cluster_state, baseline=baseline)
    try:
        check_commit(manifest, cluster_state, job, prepared)
    except (InvalidJobError, InvalidInputError) as error:
        if is_outage(error):
            raise
        return False
    return True
