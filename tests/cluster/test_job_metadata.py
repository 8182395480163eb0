"""Generations and heads are decided by comparisons in the store, whatever replies are lost."""

import contextlib
import threading

import pytest

from shardembed.checkpoint.format.records import CommitHead, Piece, StoredFile
from shardembed.cluster.common import job_metadata
from shardembed.cluster.common.job_metadata import FencedError, JobMetadata, MemberRecord
from shardembed.errors import AbortedError, InvalidJobError
from shardembed.metadata.embedded import EmbeddedStore
from shardembed.metadata.etcd import EtcdStore
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.telemetry.outcome import Outcome

FIRST = MemberRecord("first", "127.0.0.1:1", "disk-1", "agent-1")
SECOND = MemberRecord("second", "127.0.0.1:2", "disk-2", "agent-2")


@pytest.fixture(params=["embedded", "etcd"])
def metadata(request, tmp_path, monkeypatch):
    monkeypatch.setattr(job_metadata, "RETRY_SECONDS", 0)
    if request.param == "etcd":
        store = EtcdStore(request.getfixturevalue("etcd").urls)
    else:
        store = EmbeddedStore(tmp_path / "metadata.sqlite")
    with contextlib.closing(store):
        yield JobMetadata(store, "job")


def create_head(sequence):
    manifest = StoredFile(0, 0, 0, (Piece("name", "address"),))
    return CommitHead(
        job_id="job",
        sequence=sequence,
        generation=1,
        step=sequence,
        sample_count=0,
        model_digest="0",
        time=0.0,
        manifest=manifest,
    )


def elect(metadata, member):
    assert metadata.elect_coordinator(
        metadata.read_state(), member, metadata.store.grant_lease(600)
    )


def raise_generation(metadata, member):
    return metadata.raise_generation(member, 1, 3, False, True, threading.Event())


def intercept_next_write(metadata, handler):
    """Call `handler(write)` instead of the next transaction. `write()` performs it."""
    store = metadata.store
    transact = store.transact

    def intercept(*arguments):
        del store.transact
        return handler(lambda: transact(*arguments))

    store.transact = intercept


def test_old_generation_cannot_publish_and_old_coordinator_cannot_raise(metadata):
    elect(metadata, FIRST)
    old, head = raise_generation(metadata, FIRST)
    assert head is None
    metadata.publish_head(old, None, create_head(0), threading.Event())
    elect(metadata, SECOND)
    new, head = raise_generation(metadata, SECOND)
    assert (new.number, head) == (2, create_head(0))
    with pytest.raises(FencedError):
        metadata.publish_head(old, head, create_head(1), threading.Event())
    with pytest.raises(FencedError):
        metadata.publish_head(new, None, create_head(1), threading.Event())
    with pytest.raises(FencedError):
        raise_generation(metadata, FIRST)
    with pytest.raises(FencedError):
        metadata.publish_outcome(FIRST, Outcome(exit_status=0))
    assert metadata.read_state().head == head


def test_adoption_keeps_the_generation_and_fences_its_earlier_coordinator(metadata):
    elect(metadata, FIRST)
    old, _ = raise_generation(metadata, FIRST)
    metadata.publish_head(old, None, create_head(0), threading.Event())
    with pytest.raises(FencedError):
        metadata.adopt_generation(SECOND, old, threading.Event())
    elect(metadata, SECOND)
    adopted, head = metadata.adopt_generation(SECOND, old, threading.Event())
    assert (adopted.number, adopted.recovery_count, head) == (1, 1, create_head(0))
    assert adopted.generation_id != old.generation_id
    with pytest.raises(FencedError):
        metadata.publish_head(old, head, create_head(1), threading.Event())
    metadata.publish_head(adopted, head, create_head(1), threading.Event())
    raise_generation(metadata, SECOND)
    with pytest.raises(FencedError):
        metadata.adopt_generation(SECOND, adopted, threading.Event())


@pytest.mark.parametrize("arrives_before_the_fence", [False, True])
def test_delayed_head_update_is_adopted_or_never_applied(metadata, arrives_before_the_fence):
    delayed_writes, aborted = [], threading.Event()

    def delay_write(write):
        delayed_writes.append(write)
        aborted.set()
        raise MetadataUnavailableError("timeout")

    def lose_reply(write):
        if arrives_before_the_fence:
            assert delayed_writes[0]()
        write()
        raise MetadataUnavailableError("timeout")

    elect(metadata, FIRST)
    old, _ = raise_generation(metadata, FIRST)
    intercept_next_write(metadata, delay_write)
    with pytest.raises(AbortedError):
        metadata.publish_head(old, None, create_head(0), aborted)
    elect(metadata, SECOND)
    intercept_next_write(metadata, lose_reply)
    adopted, head = metadata.adopt_generation(SECOND, old, threading.Event())
    assert not delayed_writes[0]()
    assert head == (create_head(0) if arrives_before_the_fence else None)
    assert (metadata.read_state().generation, metadata.read_state().head) == (adopted, head)


@pytest.mark.parametrize("is_applied", [False, True])
def test_lost_reply_is_settled(metadata, is_applied):
    def lose_reply(write):
        if is_applied:
            write()
        raise MetadataUnavailableError("timeout")

    elect(metadata, FIRST)
    intercept_next_write(metadata, lose_reply)
    generation, _ = raise_generation(metadata, FIRST)
    assert (generation.number, generation.recovery_count) == (1, 1)
    intercept_next_write(metadata, lose_reply)
    metadata.publish_head(generation, None, create_head(0), threading.Event())
    assert metadata.read_state().head == create_head(0)


@pytest.mark.parametrize("arrives_before_the_fence", [False, True])
def test_delayed_head_update_is_restored_or_never_applied(metadata, arrives_before_the_fence):
    delayed_writes, aborted = [], threading.Event()

    def delay_write(write):
        delayed_writes.append(write)
        aborted.set()
        raise MetadataUnavailableError("timeout")

    elect(metadata, FIRST)
    generation, _ = raise_generation(metadata, FIRST)
    intercept_next_write(metadata, delay_write)
    with pytest.raises(AbortedError):
        metadata.publish_head(generation, None, create_head(0), aborted)
    if arrives_before_the_fence:  # Between the read and the write of the next generation.
        intercept_next_write(metadata, lambda write: delayed_writes[0]() and write())
    _, head = raise_generation(metadata, FIRST)
    assert not delayed_writes[0]()
    assert head == metadata.read_state().head
    assert (head is not None) == arrives_before_the_fence


def test_generation_with_a_reused_number_is_fenced_by_its_nonce(metadata):
    elect(metadata, FIRST)
    old, _ = raise_generation(metadata, FIRST)
    metadata.store.transact({}, {}, list(metadata.store.list_prefix(metadata.prefix)))
    elect(metadata, SECOND)
    assert raise_generation(metadata, SECOND)[0].number == old.number
    with pytest.raises(FencedError):
        metadata.publish_head(old, None, create_head(0), threading.Event())


def test_jobs_do_not_share_records(metadata):
    elect(metadata, FIRST)
    assert JobMetadata(metadata.store, "job2").read_state().coordinator is None
    with pytest.raises(InvalidJobError, match="--job-id"):
        JobMetadata(metadata.store, "job/state")
