"""Describing, verifying and exporting a stored commit in one process, in bounded memory."""

import contextlib
import datetime
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence, Set
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np

from shardembed.checkpoint.commit_summary import summarize_commit
from shardembed.checkpoint.errors import (
    CommitReplacedError,
    CommitUnavailableError,
    DigestMismatchError,
)
from shardembed.checkpoint.failure_domains import read_domain_record
from shardembed.checkpoint.files import STORE_ERRORS, verify_file
from shardembed.checkpoint.format.chunks import ChunkEntry
from shardembed.checkpoint.format.names import HEAD_LABEL, get_job_tag
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    Manifest,
    Piece,
    Segment,
    StoredFile,
)
from shardembed.checkpoint.intact_pieces import locate_intact_pieces
from shardembed.checkpoint.reader import (
    StoredCommit,
    check_readable,
    is_in_state_directory,
    list_store,
    open_commit,
)
from shardembed.checkpoint.redundancy.retention import get_head_name, read_heads, select_job_files
from shardembed.checkpoint.redundancy.stripes import get_piece_size
from shardembed.checkpoint.redundancy.tolerance import (
    count_tolerated_losses,
    get_layout,
    is_readable,
)
from shardembed.checkpoint.restore import RowLoader, read_index
from shardembed.checkpoint.shared_location import has_head
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.errors import RecoverableError, ShardembedError
from shardembed.export.publishing.trained_files import load_inherited_files
from shardembed.export.publishing.writer import (
    check_output,
    create_attempt_id,
    publish_export,
    register_attempt,
    write_part,
)
from shardembed.export_format.provenance import decode_provenance
from shardembed.export_format.rows import RowSource
from shardembed.models.layout import DenseLayout
from shardembed.numerics.digest import format_digest
from shardembed.outages import is_outage, is_process_error, suppress_file_errors
from shardembed.redundancy.groups import Domains, get_cluster_loss_count
from shardembed.redundancy.policy import LossTolerance, measure_tolerance
from shardembed.storage.plan import Shard
from shardembed.storage.shards import LocalShard
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_lazily
from shardembed.telemetry.summary import Summary

# The rows that are in memory at one time.
GROUP_BYTES = 2**28


@contextlib.contextmanager
def open_stored_commit(locations: list[str], job_id: str | None) -> Iterator[StoredCommit]:
    """Like `open_commit`, but a missing file is final, since no other host will appear."""
    try:
        with open_commit(locations, job_id) as commit:
            yield commit
    except CommitReplacedError:
        raise
    except RecoverableError as error:
        raise ShardembedError(str(error)) from error


def list_required_pieces(
    commit: StoredCommit, files: Sequence[StoredFile]
) -> list[tuple[Piece, int]]:
    """Return each copy of each piece of `files`, which are the located files of `commit`.

    With `commit.url`, the full copy on the writing host is only a cache. A missing piece is not
    required if copies of the others have replaced it.
    """
    pieces, url = [], commit.manifest.job.commit.url
    min_loss_count = get_cluster_loss_count(commit.manifest.plan.host_count)
    for file, stored_file in zip(files, commit.stored_files, strict=True):
        loss_count = max(min_loss_count, count_tolerated_losses(stored_file))
        is_protected = not url and count_tolerated_losses(file) >= loss_count
        indices = range(1 if url else 0, len(file.pieces))
        for index in (0,) if commit.is_cache_only else indices:
            piece, stored = file.pieces[index], stored_file.pieces[index]
            copies = [piece.move_to([address]) for address in piece.addresses]
            if not is_protected and len(copies) <= len(stored.copy_addresses):
                copies.append(piece.move_to(()))
            pieces += [(copy, get_piece_size(file, index)) for copy in copies]
    return pieces


def list_required_heads(commit: StoredCommit) -> list[tuple[Piece, int]]:
    """Return each copy of the head, with its size. `commit.url` alone must have one."""
    name, url = get_head_name(commit.head), commit.manifest.job.commit.url
    heads = [
        (Piece(name, address), sizes[name])
        for address, sizes in commit.listings.items()
        if name in sizes
    ]
    url_piece = commit.manifest_file.pieces[-1]
    if url and not url_piece.is_missing and name not in commit.listings[url_piece.address]:
        # The URL gets a head after the hosts, and keeps the previous one until then.
        names = select_job_files(
            commit.listings[url_piece.address], get_job_tag(commit.head.job_id)
        )
        previous = (commit.head.sequence - 1, HEAD_LABEL)
        if not any((each.sequence, each.label) == previous for each in names.values()):
            heads.append((Piece(name, url_piece.address, is_missing=True), 0))
    return heads


def locate_head(commit: StoredCommit) -> StoredFile:
    """Return the head as a file with a copy in each location at which it is intact."""
    name, addresses = get_head_name(commit.head), []
    for address, sizes in commit.listings.items():
        with suppress_file_errors(OSError):
            if name in sizes and read_heads(commit.stores[address], {name: sizes[name]}, None):
                addresses.append(address)
    return StoredFile(0, 0, 0, (Piece(name, "").move_to(addresses),))


def list_missing_heads(commit: StoredCommit) -> list[str]:
    """Describe the disks that have pieces but no head, not even that of an earlier commit."""
    if commit.manifest.job.commit.url:
        return []
    addresses = {address for file in commit.files for address in chain(*file.piece_addresses)}
    return [
        f"{address}: {get_head_name(commit.head)} is missing"
        for address in sorted(addresses)
        # Listed again, since a running job may have been storing its first head.
        if not has_head(list_store(commit.stores[address]), get_job_tag(commit.head.job_id))
    ]


def measure_file_tolerance(
    manifest: Manifest, files: Iterable[StoredFile], domains: Domains, url_addresses: Set[str]
) -> LossTolerance | None:
    """A file with a piece at one of `url_addresses` survives the loss of all hosts."""
    layouts, holder_domains = [], dict[str, str | None]()
    for stripe_count, piece_addresses in set(map(get_layout, files)):
        if url_addresses.isdisjoint(chain(*piece_addresses)):
            layouts.append((stripe_count, [set(piece) for piece in piece_addresses]))
            holder_domains |= {address: domains.get(address) for address in chain(*piece_addresses)}
    if not layouts:
        domain_count = len(set(manifest.failure_domains.values()))
        return LossTolerance(manifest.plan.host_count, domain_count or None)
    return measure_tolerance(layouts, holder_domains)


def measure_actual_tolerance(
    commit: StoredCommit, files: Sequence[StoredFile]
) -> LossTolerance | None:
    """`files` have the intact pieces. `domain_count` is None if a location's domain is unknown."""
    locations = {address for file in files for address in chain(*file.piece_addresses)}
    url_locations = {
        location
        for file, stored_file in zip(files, commit.stored_files, strict=True)
        if SHARED_ADDRESS in stored_file.pieces[-1].addresses
        for location in file.pieces[-1].addresses
        if not is_in_state_directory(commit.stores[location])
    }
    if not url_locations:  # Without a head, no piece can be found.
        files = [*files, head_file := locate_head(commit)]
        locations.update(head_file.pieces[0].addresses)
    records = {each: read_domain_record(Path(each).parent) for each in locations - url_locations}
    domains = {location: each.failure_domain for location, each in records.items() if each}
    known_domains = domains if len(domains) == len(records) else {}
    return measure_file_tolerance(commit.manifest, files, known_domains, url_locations)


def describe_commit(commit: StoredCommit) -> dict[str, Any]:
    """Return a JSON-serializable description. Only the manifest is read."""
    head, manifest = commit.head, commit.manifest
    files = locate_intact_pieces(commit.files, commit.listings)
    pieces = list_required_pieces(commit, files)
    created_at = datetime.datetime.fromtimestamp(head.time, datetime.UTC)
    return {
        "kind": "commit",
        "job_id": head.job_id,
        "run_id": head.run_id or None,
        "commit_id": head.commit_id,
        "sequence": head.sequence,
        "created_at": created_at.isoformat(timespec="seconds"),
        "step": head.step,
        "sample_count": head.sample_count,
        "train_loss": manifest.progress.train_loss,
        "model_digest": head.model_digest,
        "host_count": manifest.plan.host_count,
        "segment_count": len(manifest.segments),
        "live_row_byte_count": sum(segment.live_bytes for segment in manifest.segments),
        "file_count": len(pieces),
        "byte_count": sum(size for _, size in pieces),
        "is_complete": all(map(is_readable, files)),
        "loss_tolerance": measure_actual_tolerance(commit, files),
        "recorded_loss_tolerance": measure_file_tolerance(
            manifest, commit.stored_files, manifest.failure_domains, {SHARED_ADDRESS}
        ),
        "missing_files": [piece.name for piece, _ in pieces if piece.is_missing],
        "tables": [
            {
                "name": table.name,
                "num_embeddings": table.num_embeddings,
                "embedding_dim": table.embedding_dim,
                "row_blocks": len(table_plan.position_boundaries) - 1,
                "column_blocks": table_plan.column_block_count,
            }
            for table, table_plan in zip(manifest.job.tables, manifest.plan.tables, strict=False)
        ],
    }


def divide_tables(commit: StoredCommit) -> Iterator[list[Shard]]:
    """Cut the tables into groups of about GROUP_BYTES, in the row order of the commit's plan."""
    group: list[Shard] = []
    free_bytes = GROUP_BYTES
    for index, layout in enumerate(commit.layouts):
        row_bytes, start = layout.get_row_bytes(layout.width), 0
        multiplier = commit.manifest.plan.tables[index].row_multiplier
        while start < layout.row_count:
            if free_bytes < row_bytes and group:
                yield group
                group, free_bytes = [], GROUP_BYTES
            stop = min(layout.row_count, start + max(1, free_bytes // row_bytes))
            group.append(Shard(index, start, stop, 0, layout.width, multiplier))
            free_bytes -= (stop - start) * row_bytes
            start = stop
    yield group


def assign_entries(
    commit: StoredCommit, groups: Sequence[list[Shard]]
) -> list[dict[Segment, list[ChunkEntry]]]:
    """Return, for each of the `groups` of `divide_tables`, the chunks that can have its rows."""
    table_shards = defaultdict[int, list[tuple[Shard, int]]](list)
    for group_index, shards in enumerate(groups):
        for shard in shards:
            table_shards[shard.table_index].append((shard, group_index))
    group_entries: list[dict[Segment, list[ChunkEntry]]] = [{} for _ in groups]
    segments = commit.manifest.segments
    indices = map_lazily(lambda each: read_index(commit.reader, each, commit.layouts), segments)
    for segment, entries in zip(segments, indices, strict=True):
        segment_entries = defaultdict[int, list[ChunkEntry]](list)
        for entry in entries:
            region, pairs = entry.region, table_shards[entry.region.table_index]
            if region.row_multiplier == pairs[0][0].row_multiplier:
                start = bisect_right(pairs, region.position_start, key=lambda p: p[0].position_stop)
                stop = bisect_left(pairs, region.position_stop, key=lambda p: p[0].position_start)
                pairs = pairs[start:stop]
            for _, group_index in pairs:
                segment_entries[group_index].append(entry)
        for group_index, selected in segment_entries.items():
            group_entries[group_index][segment] = selected
    return group_entries


def allocate_shards(
    commit: StoredCommit, shards: list[Shard], buffer: np.ndarray
) -> list[LocalShard]:
    local_shards, offset = [], 0
    for shard in shards:
        layout, arrays = commit.layouts[shard.table_index], []
        for width in (layout.get_weight_words(layout.width), layout.get_state_width(layout.width)):
            size = shard.row_count * width
            arrays.append(buffer[offset : offset + size].reshape(shard.row_count, width))
            offset += size
        local_shards.append(LocalShard(shard, layout, *arrays))
    return local_shards


def iterate_restored_shards(commit: StoredCommit) -> Iterator[list[LocalShard]]:
    """Yield all rows, each group overwriting the previous one. Finally check the model digest."""
    check_readable(commit.head, commit.files)
    groups = list(divide_tables(commit))
    max_row_bytes = max(layout.get_row_bytes(layout.width) for layout in commit.layouts)
    buffer = np.empty(max(GROUP_BYTES, max_row_bytes) // 4, np.float32)
    digest = 0
    for shards, entries in zip(groups, assign_entries(commit, groups), strict=True):
        cancellation, names = Cancellation(), [segment.name for segment in entries]
        tracker = RowTracker(allocate_shards(commit, shards, buffer), names, cancellation)
        loader = RowLoader(
            tracker, commit.layouts, commit.reader, cancellation, LocalShard.initialize_range
        )
        loader.load_segments(list(entries), entries.__getitem__)
        digest += tracker.digest
        yield tracker.shards
    if (actual := format_digest(digest)) != commit.head.model_digest:
        raise DigestMismatchError(
            f"the rows of the commit of step {commit.head.step} have the model digest {actual}, "
            f"expected {commit.head.model_digest}"
        )


def verify_commit(commit: StoredCommit) -> dict[str, Any]:
    """Verify every piece, and recompute the model digest.

    Raise an error if the model cannot be restored. `problems` lists any lost redundancy.
    """

    def verify_piece(task: tuple[Piece, int]) -> str | None:
        piece, size = task
        try:
            if not piece.is_missing:
                verify_file(commit.stores[piece.address], piece.name, size, lambda block: None)
                return None
        except FileNotFoundError:
            pass
        except STORE_ERRORS as error:
            # EIO of a host's disk is a lost piece. An outage says nothing about the file.
            is_shared = not is_in_state_directory(commit.stores[piece.address])
            if is_process_error(error) or (is_shared and is_outage(error)):
                raise RecoverableError(f"cannot read {piece.address}: {error}") from error
            return f"{piece.address}: {error}"
        problem = f"{piece.name} is missing"
        if not commit.is_pinned and commit.is_replaced():
            raise CommitUnavailableError(problem)
        return problem

    tasks = list_required_pieces(commit, commit.files)
    results = map_lazily(verify_piece, [*tasks, *list_required_heads(commit)])
    problems = [problem for problem in results if problem]
    for _ in iterate_restored_shards(commit):
        pass
    problems += list_missing_heads(commit)
    return {
        "kind": "commit",
        "step": commit.head.step,
        "model_digest": commit.head.model_digest,
        "file_count": len(tasks),
        "byte_count": sum(size for _, size in tasks),
        "locations": list(commit.stores),
        "problems": problems,
    }


def export_commit(
    commit: StoredCommit, output_url: str, dense_layout: DenseLayout | None = None
) -> Summary:
    """Write the commit as an export, which is published only if its digest is the commit's."""
    check_output(output_url)
    head, manifest, attempt_id = commit.head, commit.manifest, create_attempt_id()
    if provenance := decode_provenance(manifest.cluster_state):
        provenance = load_inherited_files(manifest.job, provenance, waits=False)
    with register_attempt(output_url, attempt_id):
        parts = []
        for index, shards in enumerate(iterate_restored_shards(commit)):
            sources = [RowSource(local.shard, local.read_range) for local in shards]
            parts += write_part(
                output_url, manifest.job, commit.layouts, attempt_id, index, sources
            )
        summary = summarize_commit(head, manifest, provenance)
        publish_export(
            output_url,
            manifest.job,
            commit.layouts,
            dense_layout or manifest.dense_layout,
            parts,
            summary,
            manifest.progress,
            provenance,
        )
    return summary
