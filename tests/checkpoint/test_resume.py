"""A generation continues from the hosts' memory, whatever the last commit was doing."""

import numpy as np
import pytest

from shardembed.checkpoint import restorer
from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import DigestMismatchError
from shardembed.checkpoint.snapshot import tracker
from shardembed.storage.slots import SlotChanges
from tests.checkpoint.test_relocated_rows import SHAPES, RelocatingCluster
from tests.support.checkpoints import build_job, inject_faults

COMMIT_STATES = ("confirmed", "not swept", "written", "published")


class ResumingCluster(RelocatingCluster):
    def mark_unfinished_steps(self, step_count):
        """Record and perform moves, but no update. Return each host's moves, the latest first."""
        locations, host_moves = dict(self.locations), [[] for _ in self.members]
        for step in range(step_count if locations else 0):
            moves = self.choose_moves(self.rng.permutation(list(locations))[:40])
            vacated = [locations[owner_slot] for owner_slot in moves]
            locations |= moves
            self.locations |= {(step, slot): slot for slot in moves.values()}  # Never reused.
            for index, host in enumerate(self.members):
                filled = {
                    k: v for k, v in moves.items() if self.slot_rows[v][0].host_index == index
                }
                changes = SlotChanges(
                    self.list_keys(vacated, index),
                    np.array(list(filled.values()), np.int32) - host.store.slots.first_slot,
                    np.array(list(filled), np.int32) // len(self.members),
                )
                host_moves[index].insert(0, changes)
                if step < step_count - 1 or self.rng.random() < 0.7:
                    host.checkpointer.rows.record_moves(changes)
                    host.checkpointer.rows.prepare_update(self.list_keys(filled.values(), index))
            for item, row in map(self.slot_rows.get, moves.values()):
                self.get_local_shard(item).weights[row] = np.nan
        return host_moves

    def resume_generation(self, plan, host_moves):
        checkpointers = [host.checkpointer for host in self.members]
        for checkpointer in checkpointers:
            checkpointer.rows.fence_generation()
            commit_id = (self.head.generation, self.head.sequence)
            assert commit_id in checkpointer.rows.list_resumable_commits()
        self.generation += 1
        inventories = [checkpointer.get_inventory() for checkpointer in checkpointers]
        self.coordinator = CommitCoordinator(checkpointers[0], self.head, inventories)
        addresses = [host.server.address for host in self.members]
        self.coordinator.begin_generation(self.generation, plan, addresses)
        digests = [
            each.restorer.resume_rows(i, host_moves[i]) for i, each in enumerate(checkpointers)
        ]
        if self.step == self.head.step:
            self.coordinator.check_digests(digests)
        self.check_rows()


@pytest.mark.parametrize("seed", range(6))
def test_resumed_rows_are_committed_and_restored(tmp_path, monkeypatch, gate, seed):
    """Each commit checks the digest, and each generation compares every row with the model."""
    monkeypatch.setattr(restorer, "get_snapshot_budget", lambda *_: 2**20)
    monkeypatch.setattr(tracker, "MAX_CHUNK_SPAN", 16)
    with ResumingCluster(tmp_path, build_job(SHAPES), seed) as cluster:
        rng, plan = cluster.rng, cluster.build_plan(3, pool_row_count=60 * (seed > 0))
        gate.is_open.set()
        cluster.begin_generation(range(3), plan)
        cluster.train()
        for commit_state in rng.permutation(COMMIT_STATES * 3):
            cluster.update_rows(rng.random() / 2)
            if commit_state == "not swept":
                gate.is_open.clear()
            cluster.take_snapshot()
            for _ in range(rng.integers(3)):
                cluster.update_rows(rng.random() / 2)
            host_moves = cluster.mark_unfinished_steps(rng.integers(3))
            if commit_state == "written":
                [future.result() for future in cluster.futures]
            elif commit_state == "published":
                cluster.swap_head()
            elif commit_state == "confirmed":
                cluster.finish_commit()
            cluster.resume_generation(plan, host_moves)
            gate.is_open.set()
            if rng.random() < 0.7:
                cluster.commit()
            if rng.random() < 0.4:
                cluster.begin_generation(range(3), plan, is_full=rng.random() < 0.5)
        cluster.commit()
        cluster.stop_hosts(*cluster.hosts)
        cluster.begin_generation([0], spares=range(3))


def test_resume_reads_no_row_and_the_next_commit_writes_only_changed_rows(tmp_path):
    with ResumingCluster(tmp_path, build_job(SHAPES)) as cluster:
        plan, read_paths = cluster.build_plan(3), []
        cluster.begin_generation(range(3), plan)
        cluster.train(fraction=1.0)
        cluster.update_rows(0.1)
        with inject_faults(lambda name, path=None, **_: read_paths.append(str(path))):
            cluster.resume_generation(plan, [[]] * 3)
        assert not [path for path in read_paths if "-h0" in path or "-h1" in path]
        cluster.commit()
        row_bytes = sum(commit.segment.row_bytes for commit in cluster.host_commits)
        assert row_bytes <= int(0.1 * len(cluster.locations)) * 4 * 33


def test_host_with_a_corrupt_row_cannot_resume(cluster):
    cluster.begin_generation([0])
    cluster.train(fraction=1.0)
    cluster.list_files("*-h0-*")[0].unlink()  # The next commit rewrites the unchanged rows.
    cluster.members[0].store.shards[0].weights[5, 0] += 1
    with pytest.raises(DigestMismatchError):
        cluster.commit()
    assert cluster.members[0].checkpointer.rows.list_resumable_commits() == ()
