"""Faults of some hosts that must not stop a job while enough healthy hosts remain."""

import errno
import math
import shutil
from concurrent.futures import Future
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import psutil
import pyarrow.fs
import pytest

from shardembed.checkpoint.errors import CommitWriteError
from shardembed.checkpoint.format.records import SHARED_ADDRESS
from shardembed.checkpoint.object_store import ObjectStore, open_store
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.cluster.agent import host_checks
from shardembed.cluster.agent.host_checks import (
    check_listed_file,
    create_file_check,
    list_storage_reads,
)
from shardembed.cluster.common.failures import classify_error
from shardembed.cluster.common.job_metadata import JobState
from shardembed.cluster.common.membership import Membership, Refusal
from shardembed.cluster.common.messages import FENCE_CHECK_NAME, Failure, StorageCheck
from shardembed.cluster.common.rpc import build_ping_payload
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.hosts.exclusions import Exclusions, delay_suspect_joins
from shardembed.cluster.coordinator.hosts.input_errors import InputErrors
from shardembed.cluster.coordinator.hosts.probes import probe_agents
from shardembed.cluster.coordinator.observation import GenerationView, ProbeResult
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.members import find_excluded
from shardembed.data.input_files.read_errors import FileKey
from shardembed.data.listing import list_dataset
from shardembed.data.reading.extents import InputReader
from shardembed.errors import InvalidInputError, InvalidJobError, PeerError, ShardembedError
from shardembed.faults import fault_handlers
from tests.cluster.test_decisions import IDS, POLICY, observe
from tests.cluster.test_member_choice import build_heartbeat, build_member
from tests.support.checkpoints import CheckpointCluster, build_job, inject_faults
from tests.support.control_network import InMemoryNetwork
from tests.support.jobs import create_job
from tests.support.scripted_s3 import start_scripted_s3

MAX_PACKET_BYTES = 1400
LOCAL_PATTERN, BUCKET_PATTERN = "train/*.parquet", "s3://bucket/remote/*.parquet"
INPUT_FAILURE = Failure(
    kind="storage",
    message="0.parquet is missing",
    exit_status=2,
    is_input_error=True,
    file_key=FileKey("train", 0, "0.parquet"),
)


def build_storage_checks(job, shared_store=None, locations=None):
    locations = locations or Locations("a", None, shared_store, None)
    host = SimpleNamespace(
        job=job,
        member=build_member("a"),
        checkpointer=SimpleNamespace(locations=locations),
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


def prepare_listings(job):
    return SimpleNamespace(
        listing=list_dataset(job, "train", hashes_content=True),
        eval_listing=list_dataset(job, "eval"),
    )


@pytest.mark.parametrize("fault", ["deleted", "truncated", "overwritten"])
def test_unreadable_input_file_pauses_agents_and_fails_the_check_of_that_file(tmp_path, fault):
    job = create_job(tmp_path, sample_counts=(100, 100))
    prepared = prepare_listings(job)
    first, file = prepared.listing.files
    content = (path := tmp_path / "train" / file.name).read_bytes()
    path.unlink()
    if fault != "deleted":
        path.write_bytes(content[:-1] if fault == "truncated" else bytes(len(content)))
    with pytest.raises(InvalidInputError, match=file.name) as raised:
        list(InputReader.create_for_listing(job, prepared.listing).read_batches(file, 0, 100))
    failure = classify_error(raised.value, IDS)
    observation = observe(generation=GenerationView(IDS, failures=(("b", failure),)))
    assert decide_action(observation, POLICY) == decisions.Pause(failure, reader_id="b")
    local_decision = decide_action(observation, replace(POLICY, fixed_agent_count=4))
    assert local_decision == decisions.End(2, failure.message, is_input_error=True)
    check_listed_file(job, prepared, failure.file_key._replace(name=first.name))
    assert count_failed_checks([lambda: check_listed_file(job, prepared, failure.file_key)]) == 1


def decide_after_input_error(input_errors, errors, seconds):
    """`errors` has the result of each host's check, which has been the same for `seconds`."""
    heartbeats = [
        build_heartbeat(
            name,
            fingerprint="job",
            storage_checks={}
            if error is None
            else {INPUT_FAILURE.file_key.describe_file(): StorageCheck(error, seconds)},
        )
        for name, error in zip(IDS, errors, strict=False)
    ]
    observation = observe(IDS[: len(errors)], probe=ProbeResult(frozenset(IDS)))
    agents = Exclusions().mark_agents(observation.agents, heartbeats, POLICY, 0)
    view = input_errors.compare_hosts(agents, heartbeats, POLICY.timeouts.host_seconds, seconds)
    return decide_action(replace(observation, agents=agents, input_error=view), POLICY)


def test_member_that_alone_cannot_read_a_file_is_left_out():
    input_errors = InputErrors()
    for _ in range(5):
        input_errors.record_failure("b", INPUT_FAILURE, 0)
        for errors, seconds in (([None] * 4, 0), (["", "ENOENT", "", ""], 7)):
            assert "is missing" in decide_after_input_error(input_errors, errors, seconds).reason
        decision = decide_after_input_error(input_errors, ["", "ENOENT", "", ""], 8)
        assert decision == decisions.Start(("a", "c", "d"), False)


def test_job_that_needs_the_member_without_the_file_continues_when_the_file_returns():
    input_errors = InputErrors()
    for errors in [["", "ENOENT", ""]] * 5 + [["", "", ""]]:
        input_errors.record_failure("b", INPUT_FAILURE, 0)
        decision = decide_after_input_error(input_errors, errors, 17)
        assert decision == decisions.Start(("a", "b", "c"), False)


@pytest.mark.parametrize(
    ("errors", "seconds"),
    [
        (["ENOENT"] * 4, 0),
        (["ENOENT"] * 3 + [None], 17),
        ([""] * 4, 0),  # A corrupt page that the check does not read.
        (["", "", "", "ENOENT"], 17),
    ],
)
def test_input_error_that_is_no_fault_of_its_reporter_ends_the_job(errors, seconds):
    input_errors, decision_types = InputErrors(), []
    for _ in range(3):
        input_errors.record_failure("b", INPUT_FAILURE, 0)
        decision_types.append(
            type(decision := decide_after_input_error(input_errors, errors, seconds))
        )
    assert decision_types == [decisions.Start, decisions.Start, decisions.End]
    assert decision == decisions.End(2, INPUT_FAILURE.message, is_input_error=True)


def test_new_coordinator_requests_the_checks_that_fail_on_a_host():
    heartbeats = [build_heartbeat("b", unreadable_files=(INPUT_FAILURE.file_key,))]
    assert InputErrors().list_checked_files(heartbeats) == (INPUT_FAILURE.file_key,)


@pytest.mark.parametrize("fault", ["unreachable", "read_only"])
def test_storage_check_fails_if_commit_url_cannot_be_written(tmp_path, fault):
    def fail_creation(point, **_):
        if point == "commit.create":
            raise OSError(errno.EROFS, "Read-only file system")

    (directory := tmp_path / "commits").mkdir()
    store = open_store(str(directory))
    checks = build_storage_checks(create_job(tmp_path / "job"), store)
    if fault == "unreachable":  # The probe has left no file.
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


def test_storage_check_fails_if_only_large_uploads_fail(tmp_path):
    def fail_large_upload(point, path=None, **_):
        if point == "commit.fsync" and path.parent == url and path.stat().st_size > 2**16:
            raise OSError(errno.EIO, "502 Bad Gateway")

    url = tmp_path / "url"
    with CheckpointCluster(tmp_path, build_job(((1000, 64),), url=str(url))) as cluster:
        cluster.begin_generation([0])
        locations = cluster.members[0].checkpointer.locations
        checks = build_storage_checks(create_job(tmp_path / "job"), locations=locations)
        with inject_faults(fail_large_upload):
            with pytest.raises(CommitWriteError, match="502"):
                cluster.train(fraction=1.0)
            assert [count_failed_checks(checks) for _ in range(2)] == [1, 1]
        assert count_failed_checks(checks) == 0
        with inject_faults(fail_large_upload):  # After a success, the probes are small again.
            assert count_failed_checks(checks) == 0
    assert not list(url.glob("probe-*"))


def test_storage_check_fails_if_only_large_downloads_fail(tmp_path, monkeypatch):
    def read_small_range(name, offset, byte_count):
        if byte_count > 2**16:
            raise OSError(errno.EIO, "502 Bad Gateway")
        return read_range(name, offset, byte_count)

    url = tmp_path / "url"
    url.mkdir()
    store = ObjectStore(pyarrow.fs.LocalFileSystem(), str(url), str(url))
    store.publish_file("segment", bytes(2**17))
    read_range = store.read_range
    with CheckpointCluster(tmp_path, build_job(((1000, 64),), url=str(url))) as cluster:
        cluster.begin_generation([0])
        checkpointer = cluster.members[0].checkpointer
        checkpointer.locations.shared_store = store
        job = create_job(tmp_path / "job")
        checks = build_storage_checks(job, locations=checkpointer.locations)
        with monkeypatch.context() as patch:
            patch.setattr(store, "read_range", read_small_range)
            with pytest.raises(OSError, match="502"):
                reader = checkpointer.files.create_reader()
                reader.read_piece("segment", SHARED_ADDRESS, [(0, 2**17)])
            assert [count_failed_checks(checks) for _ in range(2)] == [1, 1]
        assert count_failed_checks(checks) == 0


def test_storage_check_fails_if_only_listings_fail(tmp_path, monkeypatch):
    def list_files():
        if errors:
            raise errors.pop()
        return {}

    clock, errors = SimpleNamespace(monotonic=lambda: 0.0), []
    store = open_store(str(tmp_path / "url"))
    monkeypatch.setattr(store, "list_files", list_files)
    monkeypatch.setattr(host_checks, "time", clock)
    checks = build_storage_checks(create_job(tmp_path / "job"), store)
    errors += [OSError(errno.EIO, "503 Slow Down")] * 2
    assert count_failed_checks(checks) == 0  # A listing that has succeeded is not repeated at once.
    clock.monotonic = lambda: 30.0
    assert [count_failed_checks(checks) for _ in range(3)] == [1, 1, 0]


@pytest.mark.parametrize("bucket_index", [0, 1])
def test_storage_check_fails_if_any_input_storage_is_lost(tmp_path, bucket_server, bucket_index):
    patterns = [LOCAL_PATTERN]
    patterns.insert(bucket_index, BUCKET_PATTERN)
    checks = build_storage_checks(create_job(tmp_path / "job", data={"train": patterns}))
    fail_replies(bucket_server, min_body_bytes=0)
    assert count_failed_checks(checks) > 0


@pytest.mark.parametrize("lost_index", [1, 10, 19])
def test_repeated_storage_checks_cover_every_input_pattern(tmp_path, lost_index):
    patterns = [f"train/part-{index}.parquet" for index in range(20)]
    create_job(tmp_path / "source", sample_counts=(10,))
    (source,) = (tmp_path / "source").glob(LOCAL_PATTERN)
    (tmp_path / "job" / "train").mkdir(parents=True)
    paths = [shutil.copy(source, tmp_path / "job" / pattern) for pattern in patterns]
    checks = build_storage_checks(
        create_job(tmp_path / "job", sample_counts=(), data={"train": patterns})
    )
    paths[lost_index].unlink()
    assert [count_failed_checks(checks) for _ in range(6)][2:] == [1] * 4


@pytest.mark.parametrize("min_body_bytes", [0, MAX_PACKET_BYTES])
def test_storage_check_fails_if_large_replies_are_lost(tmp_path, bucket_server, min_body_bytes):
    job = create_job(tmp_path / "job", data={"train": BUCKET_PATTERN})
    checks = build_storage_checks(job)
    fail_replies(bucket_server, min_body_bytes)
    with pytest.raises(ShardembedError):
        list_dataset(job, "train", hashes_content=True)
    assert count_failed_checks(checks) > 0


@pytest.mark.parametrize("member_count", [3, 2])
def test_hosts_with_the_commit_train_although_more_spares_are_cut_off(member_count):
    """A commit of four hosts survives the loss of two, and three connected hosts can train."""
    changes = {name: {"is_commit_member": True, "has_head": True} for name in IDS[:member_count]}
    observation = observe("abc", changes, committed_host_count=4, unconnected_agent_count=4)
    observation = replace(observation, probe=ProbeResult(frozenset("abc")), ready_seconds=100)
    assert decide_action(observation, POLICY) == decisions.Start(("a", "b", "c"), False)


@pytest.mark.parametrize("has_shared_storage", [False, True])
def test_coordinator_with_one_member_and_too_few_hosts_resigns_at_once(has_shared_storage):
    changes = {"a": {"is_commit_member": True}}
    observation = observe("ab", changes, committed_host_count=3, unconnected_agent_count=3)
    policy = replace(POLICY, required_host_count=1, has_shared_storage=has_shared_storage)
    assert isinstance(decide_action(observation, policy), decisions.Resign)


@pytest.mark.parametrize(
    ("member_count", "expected_type"), [(3, decisions.Start), (2, decisions.Resign)]
)
def test_failing_minority_stays_if_the_other_side_cannot_restore(member_count, expected_type):
    changes = {name: {"is_commit_member": True} for name in IDS[:member_count]}
    fields = {"probe": ProbeResult(frozenset("abc")), "is_failing_repeatedly": True}
    observation = observe(
        "abc", changes, committed_host_count=4, unconnected_agent_count=4, **fields
    )
    assert isinstance(decide_action(observation, POLICY), expected_type)
    observation = replace(observation, is_elected_by_minority=True)
    assert isinstance(decide_action(observation, POLICY), decisions.Start)


@pytest.mark.parametrize(("holder_names", "refused_names"), [("abc", "defg"), ("a", "abc")])
def test_more_new_hosts_do_not_refuse_those_with_the_commit(holder_names, refused_names):
    changes = {name: {"fingerprint": "first", "has_head": name in holder_names} for name in "abc"}
    fields = {"has_trained": False, "committed_host_count": 3, "ready_seconds": 100}
    decision = decide_action(observe("abcdefg", changes, **fields), POLICY)
    assert decision.agent_ids == tuple(refused_names)


@pytest.mark.parametrize(
    ("seeing_names", "member_names", "offline_names", "excluded_names"),
    [
        ("abc", "", "", "d"),
        ("a", "", "", "a"),
        ("a", "a", "", "bcd"),  # Only the location of the last commit's hosts has that commit.
        ("ab", "", "", ""),
        ("", "", "", ""),  # The directory was emptied.
        ("a", "", "bcd", "bcd"),
    ],
)
def test_hosts_at_a_copy_of_commit_url_are_left_out(
    seeing_names, member_names, offline_names, excluded_names
):
    heartbeats = [
        build_heartbeat(
            name,
            fingerprint="job",
            storage_checks={
                "commit.url": StorageCheck("503" if name in offline_names else "", 9),
                FENCE_CHECK_NAME: StorageCheck("" if name in seeing_names else "missing", 9),
            },
        )
        for name in IDS
    ]
    agents = observe(changes={name: {"is_commit_member": True} for name in member_names}).agents
    agents = Exclusions().mark_agents(agents, heartbeats, replace(POLICY, required_host_count=1), 0)
    assert "".join(agent.name for agent in agents if agent.lacks_storage) == excluded_names


@pytest.mark.parametrize(("mtu", "expected_bytes"), [(1500, 2048), (9000, 9000), (65520, 65520)])
def test_ping_fills_a_frame_of_the_network(monkeypatch, mtu, expected_bytes):
    interfaces = {"lo": SimpleNamespace(mtu=65536), "eth0": SimpleNamespace(mtu=mtu)}
    monkeypatch.setattr(psutil, "net_if_stats", lambda: interfaces)
    assert len(build_ping_payload()) == expected_bytes


@pytest.mark.parametrize("flag_name", ["has_head", "has_trained"])
def test_coordinator_with_another_token_ends_a_former_member_only_after_a_commit(flag_name):
    coordinator, metadata = build_member("other"), SimpleNamespace(job_id="job")
    membership = Membership(metadata, build_member("a"), None, 4, 1, None, None, None, None)
    membership.refusal = Refusal(coordinator, "different tokens", -math.inf)
    setattr(membership, flag_name, True)
    revisions = {"head": 1, "coordinator": 2, "generation": 3}
    membership._check_refusal(JobState(coordinator, None, None, None, revisions))
    with pytest.raises(InvalidJobError, match="different tokens"):
        membership._check_refusal(JobState(coordinator, None, None, None, revisions | {"head": 4}))
    membership.has_head = membership.has_trained = True
    membership._check_refusal(JobState(coordinator, None, None, None, revisions | {"head": 4}))


def test_probe_looks_for_a_detour_to_a_host_that_did_not_answer():
    """Only a spare reaches c, and a probe uses that route once an earlier call has found it."""
    routed_addresses = {"a", "b"}

    def start_calls(name, requests, reply_type, timeout):
        if name != "probe":
            routed_addresses.update(requests)
        replies = Future()
        replies.set_result({k: ["c"] if k in routed_addresses else PeerError("") for k in requests})
        return replies

    arguments = (SimpleNamespace(start_calls=start_calls), {key: key for key in "abc"}, {}, 2)
    assert [probe_agents(*arguments).failed_ids for _ in range(2)] == [{"c"}, set()]


def test_probe_blames_a_coordinator_that_reaches_most_hosts_only_through_another():
    network = InMemoryNetwork(6)
    network.blocked_pairs |= {pair for key in "2345" for pair in (("0", key), (key, "0"))}
    control_rpc = network.control_clients["0"]
    control_rpc.router.intermediaries = list("2345")  # Its random choice has missed host 1.
    probe = probe_agents(control_rpc, {key: key for key in "012345"}, {}, 2)
    assert (probe.failed_ids, find_excluded(probe, "0")) == (set(), ("0",))


@pytest.mark.parametrize("is_footer_intact", [False, True])
def test_check_of_a_file_fails_if_this_hosts_copy_is_silently_corrupt(tmp_path, is_footer_intact):
    job = create_job(tmp_path, sample_counts=(100,))
    prepared = prepare_listings(job)
    (file,) = prepared.listing.files
    content = (path := tmp_path / "train" / file.name).read_bytes()

    def write_silently(new_content):
        path.write_bytes(new_content)
        listed = msgspec.structs.replace(file, change_time=path.stat().st_ctime_ns)
        prepared.listing = msgspec.structs.replace(prepared.listing, files=(listed,))
        return listed

    corrupt_bytes = 200 if is_footer_intact else file.size
    listed = write_silently(bytes(corrupt_bytes) + content[corrupt_bytes:])
    with pytest.raises(InvalidInputError) as raised:
        list(InputReader.create_for_listing(job, prepared.listing).read_batches(listed, 0, 100))
    failure = msgspec.msgpack.encode(classify_error(raised.value, IDS))
    check = create_file_check(job, prepared, msgspec.msgpack.decode(failure, type=Failure).file_key)
    assert count_failed_checks([check, check]) == 2
    write_silently(content)
    check()


@pytest.mark.parametrize(
    ("member_error", "joining_error", "is_pending", "may_join"),
    [
        (None, None, False, True),
        (None, None, True, False),
        (None, "no reply", False, False),
        ("", "no reply", False, False),
        ("", "", False, True),
        ("missing", "missing", False, True),
    ],
)
def test_host_joins_only_after_its_storage_check(member_error, joining_error, is_pending, may_join):
    heartbeats = [
        build_heartbeat(
            name,
            storage_checks={} if error is None else {"--output": StorageCheck(error, 0)},
            has_pending_check=is_pending,
        )
        for name, error in zip(IDS, [*[member_error] * 3, joining_error], strict=True)
    ]
    observation = observe(generation=GenerationView(IDS[:3]))
    agents = delay_suspect_joins(observation.agents, heartbeats, IDS[:3])
    decision = decide_action(replace(observation, agents=agents), POLICY)
    assert decision == (decisions.Probe(IDS) if may_join else decisions.Continue())
