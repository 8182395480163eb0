"""Which run and head a generation selects, and that the disk of another run stays unchanged."""

import random

import pytest
from msgspec.structs import replace

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.ancestry import (
    MAX_ANCESTRY_LENGTH,
    build_run_record,
    extend_ancestry,
    is_ancestor,
)
from shardembed.checkpoint.format.records import CommitHead, Inventory, Piece, StoredFile
from shardembed.checkpoint.redundancy.piece_copier import COPY_METHOD, CopyRequest, CopyResult
from shardembed.cluster.common.job_metadata import JobState
from shardembed.cluster.coordinator.generation.run_selection import select_run
from shardembed.config.run_record import RunRecord
from shardembed.errors import InvalidJobError
from shardembed.transport.methods import call_method
from tests.support.checkpoints import CheckpointCluster, check_commit, read_files


def build_head(parent, nonce, step, run_id="run", generation=1):
    ancestry = extend_ancestry(parent, nonce)
    return CommitHead(
        job_id="job",
        sequence=ancestry[-1][1],
        generation=generation,
        step=step,
        sample_count=step,
        model_digest="",
        time=0,
        manifest=StoredFile(0, 0, 0, (Piece(f"manifest-{ancestry[-1]}", ""),)),
        run_id=run_id,
        ancestry=ancestry,
    )


def build_chain(parent, nonce, steps, **fields):
    for step in steps:
        parent = build_head(parent, nonce, step, **fields)
    return parent


def build_released_head(run_id, sequence, step):
    """The `run_id` is empty if the run began before 0.4.1."""
    return replace(
        build_head(None, f"{sequence}-{step}", step, run_id), sequence=sequence, ancestry=()
    )


def build_inventory(address, head, **fields):
    step = head.step if head else -1
    defaults = {"reported_step": step, "logged_step": step}
    defaults["reported_run_id"] = head.run_id if head else ""
    return Inventory(
        address=address,
        instance_id="",
        generation=1,
        head=head,
        files={},
        corrupt_files=frozenset(),
        **defaults | fields,
    )


def select(stored_head, inventories, shared_head=None, has_all_disks=False, **fields):
    run = build_run_record(stored_head) if stored_head else None
    fields = {"reported_head": stored_head, "run": run} | fields
    state = JobState(None, None, stored_head, None, {}, **fields)
    return select_run(state, inventories, shared_head, "url", has_all_disks)


ROOT = build_chain(None, "root", [0, 4])
LATER = build_chain(ROOT, "later", [8, 12], generation=2)
OTHER_RUN = build_chain(None, "other", [0, 2], run_id="other")


@pytest.mark.parametrize("seed", range(20))
def test_ancestry_equals_the_parent_relation_of_a_random_tree(seed):
    rng, ancestors = random.Random(seed), {ROOT: {ROOT}}
    for generation in range(2, 20):
        parent = rng.choice(list(ancestors))
        for _ in range(rng.randint(1, 3)):
            step = parent.step + rng.randint(0, 2)
            head = build_head(parent, f"nonce-{generation}", step, generation=generation)
            ancestors[head], parent = {head, *ancestors[parent]}, head
    for head, expected in ancestors.items():
        assert {other for other in ancestors if is_ancestor(other, head)} == expected


def test_ancestry_is_bounded_and_keeps_all_ancestors():
    heads = [ROOT]
    for generation in range(2, 200):
        heads.append(build_head(heads[-1], f"nonce-{generation}", 4, generation=generation))
    assert len(heads[-1].ancestry) == MAX_ANCESTRY_LENGTH
    assert all(is_ancestor(head, heads[-1]) for head in heads)
    assert not is_ancestor(OTHER_RUN, heads[-1])


def test_run_is_created_only_without_any_trace_of_the_job():
    empty, disk = build_inventory("a", None), build_inventory("b", LATER)
    assert select(None, [empty]).run.run_id != select(None, [empty]).run.run_id
    with pytest.raises(
        CommitUnavailableError, match=f"{LATER.commit_id} of step 12.*--from-commit"
    ):
        select(None, [empty, disk])
    with pytest.raises(CommitUnavailableError, match="a has seen step 20 reported"):
        select(None, [replace(empty, reported_step=20)])


@pytest.mark.parametrize("source", ["running agent", "url", "train", "backup"])
def test_run_is_recovered_without_a_command(source):
    run = RunRecord(run_id="run") if source == "running agent" else None
    inventories = [build_inventory("a", None, run=run), build_inventory("b", LATER)]
    inventories.append(build_inventory("c", OTHER_RUN))
    stored_head, shared_head = (ROOT if source == name else None for name in ("backup", "url"))
    selection = select(stored_head, inventories, shared_head, source == "train")
    assert (selection.run.run_id, selection.head, [*selection.refusals]) == ("run", LATER, ["c"])


@pytest.mark.parametrize(
    ("shorter", "longer"),
    [
        (build_chain(ROOT, "fork", [4, 5, 6, 7], generation=2), LATER),
        (build_chain(ROOT, "fork", [5, 6], generation=2), LATER),
        (OTHER_RUN, LATER),
        (build_released_head("a", 9, 26), build_released_head("a", 2, 316)),
        (build_released_head("a", 1, 26), build_released_head("b", 2, 316)),
        (build_released_head("", 9, 26), build_released_head("", 2, 316)),
        (build_released_head("", 1, 26), build_released_head("", 2, 316)),
        (build_released_head("", 1, 26), build_released_head("b", 2, 316)),
    ],
)
def test_heads_that_do_not_continue_each_other_are_never_merged(shorter, longer):
    for own, other in ((shorter, longer), (longer, shorter)):
        own_disk = build_inventory("own", own)
        selection = select(own, [own_disk, build_inventory("other", other)])
        assert (selection.head, [*selection.refusals]) == (own, ["other"])
        for stored_head in (own, None):
            with pytest.raises(InvalidJobError, match="Use another commit"):
                select(stored_head, [own_disk], other)
        assert select(None, [], other).head == other


def test_run_without_a_commit_does_not_hide_the_run_at_the_url():
    run = RunRecord(run_id="empty")
    spare = build_inventory("a", None, run=run, reported_run_id="empty")
    assert select(None, [spare], LATER, run=run).head == LATER
    with pytest.raises(InvalidJobError, match="Use another commit"):
        select(None, [replace(spare, reported_step=4)], LATER, run=run)


@pytest.mark.parametrize("run_id", ["", "released"])
def test_released_head_in_the_store_is_converted(run_id):
    released = build_released_head(run_id, 3, 10)
    run = select(released, [build_inventory("a", released)]).run
    head = build_chain(released, "new", [10, 14], run_id=run.run_id, generation=2)
    for stored_head in (released, head):
        selection = select(
            stored_head, [build_inventory("a", released), build_inventory("b", head)]
        )
        assert (selection.head, selection.refusals) == (head, {})


def test_unreported_head_of_a_fenced_run_does_not_replace_its_successor():
    late = replace(build_head(ROOT, "root", 400), commit_url="url")
    disk = build_inventory("a", late, reported_step=4, logged_step=4)
    selection = select(late, [disk], LATER, reported_head=ROOT)
    assert (selection.head, selection.refusals) == (LATER, {})
    assert select(LATER, [build_inventory("a", late)]).refusals


@pytest.mark.parametrize("logged_step", [-1, 4])
def test_diverged_head_with_more_steps_is_kept_although_its_log_lacks_the_report(logged_step):
    """A power loss has removed the last lines of `events.jsonl`, and etcd is from a backup."""
    reported = build_head(ROOT, "root", 400)
    disk = build_inventory("a", reported, reported_step=logged_step, logged_step=logged_step)
    assert list(select(LATER, [disk]).refusals) == ["a"]
    assert select(ROOT, [disk, build_inventory("b", LATER)]).head == reported
    caught_up = build_head(LATER, "caught-up", 400, generation=3)
    assert not select(caught_up, [disk]).refusals


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="README.md")
def test_backup_is_not_continued_while_only_absent_disks_have_a_later_commit():
    """The absent disks have LATER. etcd and the only connected disk are from the time of ROOT."""
    with pytest.raises(CommitUnavailableError):
        select(ROOT, [build_inventory("a", ROOT), build_inventory("b", None)])


def test_no_head_is_selected_below_a_step_that_a_spare_has_seen_in_the_run():
    spare = build_inventory("a", None, reported_step=20, reported_run_id="run")
    with pytest.raises(CommitUnavailableError, match="a has seen step 20 reported"):
        select(LATER, [spare])
    assert select(OTHER_RUN, [spare]).head == OTHER_RUN


def test_resumed_commit_is_not_replaced_by_a_later_one_of_its_former_run():
    run = RunRecord(run_id="resumed", base_commit_id=ROOT.commit_id)
    heads = {"a": build_head(None, "root", 0), "b": ROOT, "c": LATER}
    selection = select(ROOT, [build_inventory(*item) for item in heads.items()], run=run)
    assert (selection.head, [*selection.refusals]) == (ROOT, ["c"])


@pytest.mark.parametrize("commit_count", [1, 5])
def test_host_of_another_run_takes_no_generation_and_no_copies(cluster, tmp_path, commit_count):
    with CheckpointCluster(tmp_path, seed=1) as other:
        other.begin_generation([3])
        other.train(commit_count)
    expected_files = read_files(tmp_path / "host-3")
    cluster.begin_generation(range(3))
    cluster.train(2)
    cluster.begin_generation(range(3), spares=[3])
    cluster.train(6, fraction=1.0)
    host, request = cluster.hosts[3], CopyRequest([], [], cluster.head, cluster.head.sequence)
    result = call_method(host.client, host.server.address, COPY_METHOD, request, CopyResult, 60)
    assert "another run" in result.error_message
    assert read_files(tmp_path / "host-3") == expected_files


def test_archive_of_release_0_4_1_opens_and_is_kept(cluster, tmp_path):
    with CheckpointCluster(tmp_path / "other", seed=1) as other:
        other.begin_generation([0])
        other.train()
    archive = tmp_path / "host-0" / "commits" / f"history-{other.run_id}-c0-g1"
    archive.parent.mkdir(parents=True)
    (tmp_path / "other" / "host-0" / "commits").rename(archive)
    cluster.begin_generation([0])
    cluster.train(3, fraction=1.0)
    check_commit([archive], other.head)
    check_commit([tmp_path / "host-0"], cluster.head)
