"""Faults of some hosts that stop a job although enough healthy hosts remain. See Known issues."""

import errno
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardembed.checkpoint.object_store import open_store
from shardembed.cluster.agent.host_checks import list_storage_reads
from shardembed.cluster.common.failures import classify_error
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import GenerationView, ProbeResult
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.data.files import translate_read_errors
from shardembed.data.listing import list_dataset
from shardembed.errors import ShardembedError
from shardembed.faults import fault_handlers
from tests.cluster.test_decisions import IDS, POLICY, observe
from tests.support.jobs import create_job
from tests.support.scripted_s3 import start_scripted_s3

MAX_PACKET_BYTES = 1400
LOCAL_PATTERN, BUCKET_PATTERN = "train/*.parquet", "s3://bucket/remote/*.parquet"


def mark_open_bug(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=mark)


def build_storage_checks(job, shared_store=None):
    host = SimpleNamespace(
        job=job,
        checkpointer=SimpleNamespace(locations=SimpleNamespace(shared_store=shared_store)),
        settings=SimpleNamespace(output=None),
    )
    prepared = SimpleNamespace(
        listing=list_dataset(job, "train"), eval_listing=list_dataset(job, "eval")
    )
    checks = list(list_storage_reads(host, prepared).values())
    for check in checks:  # Each passes before the fault.
        check()
    return checks


def count_failed_checks(checks):
    failure_count = 0
    for check in checks:
        try:
            check()
        except (OSError, ShardembedError):
            failure_count += 1
    return failure_count


def fail_replies(server, min_body_bytes):
    """Status 400 replaces a timeout or a 503, which the client would retry for seconds."""

    def alter_reply(reply):
        if reply.operation == "GET" and len(reply.body) >= min_body_bytes:
            reply.set_error(400, "BadRequest")

    server.alter_reply = alter_reply


@pytest.fixture
def bucket_server(tmp_path):
    create_job(tmp_path / "source", sample_counts=(1000,))
    (path,) = (tmp_path / "source").glob(LOCAL_PATTERN)
    with start_scripted_s3() as server:
        server.objects["remote/part.parquet"] = path.read_bytes()
        yield server


@pytest.mark.parametrize(
    "error_number",
    [errno.ESTALE, mark_open_bug(errno.ENOENT, "ENOENT is fatal before hosts are compared")],
    ids=errno.errorcode.get,
)
def test_input_mount_lost_by_one_member_pauses_the_job(error_number):
    with pytest.raises(ShardembedError) as raised, translate_read_errors("/mnt/train/0.parquet"):
        raise OSError(error_number, errno.errorcode[error_number])
    generation = GenerationView(IDS, failures=(("b", classify_error(raised.value, IDS)),))
    assert isinstance(decide_action(observe(generation=generation), POLICY), decisions.Pause)


@pytest.mark.parametrize(
    "fault", ["unreachable", mark_open_bug("read_only", "The check of commit.url does not write")]
)
def test_storage_check_fails_if_commit_url_cannot_be_written(tmp_path, fault):
    def fail_creation(point, **_):
        if point == "commit.create":
            raise OSError(errno.EROFS, "Read-only file system")

    (directory := tmp_path / "commits").mkdir()
    store = open_store(str(directory))
    checks = build_storage_checks(create_job(tmp_path / "job"), store)
    if fault == "unreachable":
        directory.rmdir()
        directory.touch()  # Every access to a file in it now fails with ENOTDIR.
    else:
        fault_handlers.append(fail_creation)
    try:
        with pytest.raises(OSError):
            store.publish_file("manifest", b"content")
        assert count_failed_checks(checks) > 0
    finally:
        if fail_creation in fault_handlers:
            fault_handlers.remove(fail_creation)


@pytest.mark.parametrize(
    "bucket_index", [0, mark_open_bug(1, "Only the first file of data.train is checked")]
)
def test_storage_check_fails_if_any_input_storage_is_lost(tmp_path, bucket_server, bucket_index):
    patterns = [LOCAL_PATTERN]
    patterns.insert(bucket_index, BUCKET_PATTERN)
    checks = build_storage_checks(create_job(tmp_path / "job", data={"train": patterns}))
    fail_replies(bucket_server, min_body_bytes=0)
    assert count_failed_checks(checks) > 0


@pytest.mark.parametrize(
    "min_body_bytes", [0, mark_open_bug(MAX_PACKET_BYTES, "The check of the input reads one byte")]
)
def test_storage_check_fails_if_large_replies_are_lost(tmp_path, bucket_server, min_body_bytes):
    job = create_job(tmp_path / "job", data={"train": BUCKET_PATTERN})
    checks = build_storage_checks(job)
    fail_replies(bucket_server, min_body_bytes)
    with pytest.raises(ShardembedError):
        list_dataset(job, "train", hashes_content=True)
    assert count_failed_checks(checks) > 0


@pytest.mark.parametrize(
    "member_count", [3, mark_open_bug(2, "A coordinator in a minority needs most members")]
)
def test_hosts_with_the_commit_train_although_more_spares_are_cut_off(member_count):
    """A commit of four hosts survives the loss of two, and three connected hosts can train."""
    changes = {name: {"is_commit_member": True, "has_head": True} for name in IDS[:member_count]}
    observation = observe("abc", changes, committed_host_count=4, unconnected_agent_count=4)
    observation = replace(observation, probe=ProbeResult(frozenset("abc")), ready_seconds=100)
    assert decide_action(observation, POLICY) == decisions.Start(("a", "b", "c"), False)
