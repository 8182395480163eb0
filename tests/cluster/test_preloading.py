"""The rounds before a join, with simulated hosts whose commits shrink as the test says."""

import threading
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from shardembed.checkpoint.early_segments import EarlySegment
from shardembed.checkpoint.format.records import Piece, Segment, SlotMapInfo, StoredFile
from shardembed.cluster.coordinator.generation import preloading
from shardembed.errors import PeerError

STEP_SECONDS = 0.3


def build_segment(name):
    file = StoredFile(0, 0, 0, (Piece(name, "a"),))
    counts = dict.fromkeys(Segment.__struct_fields__, 0)
    return Segment(**counts | {"file": file, "slot_map": SlotMapInfo(0, 0, 0)})


class SimulatedJoin:
    def __init__(self, is_join=True, transfer_seconds=10.0, steps_per_commit=100):
        self.commit_requests, self.preload_requests, self.is_failing = [], [], False
        self.is_repairing = False
        self.can_load = threading.Event()
        self.can_load.set()
        host = SimpleNamespace(control_rpc=self, timeouts=SimpleNamespace(wait_seconds=1))
        prepared = SimpleNamespace(dense_layout=SimpleNamespace(row_count=1), layouts=())
        host.get_prepared_job = lambda: prepared
        self.preloader = preloading.Preloader(host, "ab", {2: "c"}, is_join)
        self.transfer_seconds, self.sequence = transfer_seconds, 0
        self.steps_per_commit = steps_per_commit

    def start_calls(self, name, requests, reply_type, timeout):
        ((address, request),) = requests.items()
        self.commit_requests += [request] * (address == "a")
        self.sequence = request.sequence
        segment = build_segment(f"{address}{request.sequence}")
        (call := Future()).set_result({address: EarlySegment(request.sequence, segment)})
        return call

    def call(self, address, name, request, reply_type, timeout):
        self.preload_requests.append(request)
        self.can_load.wait()
        if self.is_failing:
            raise PeerError("the preload failed")

    def advance_rounds(self, step_count):
        state = SimpleNamespace(
            generation=SimpleNamespace(number=1),
            confirmed_head=SimpleNamespace(
                sequence=self.sequence, step=self.steps_per_commit * self.sequence
            ),
            confirmed_manifest="manifest",
            transfer_seconds=self.transfer_seconds,
            is_repairing=self.is_repairing,
        )
        can_stop = self.preloader.advance_rounds(None, state, step_count, STEP_SECONDS)
        if self.can_load.is_set() and self.preloader._task:
            self.preloader._task.result()
        return can_stop


@pytest.fixture(autouse=True)
def assign_one_segment(monkeypatch):
    monkeypatch.setattr(preloading, "assign_segments", lambda *_: [[build_segment("head")]] * 3)


@pytest.mark.parametrize("step_counts", [(90, 12, 4, 2), (90, 12, 9), (2,)])
def test_commits_are_requested_until_they_are_small_or_stop_shrinking(step_counts):
    join = SimulatedJoin()
    results = [join.advance_rounds(count) for count in (50, *step_counts)]
    assert results == [False] * len(step_counts) + [True]
    assert [request.sequence for request in join.commit_requests] == [*range(1, len(step_counts))]


def test_commit_that_was_running_at_the_first_request_need_not_shrink():
    join = SimulatedJoin(steps_per_commit=40)
    assert [join.advance_rounds(count) for count in (30, 65, 60, 50)] == [False] * 3 + [True]


@pytest.mark.parametrize("options", [{"is_join": False}, {"transfer_seconds": 0.1}])
def test_no_commit_is_requested_for_a_spare_or_a_small_model(options):
    join = SimulatedJoin(**options)
    assert [join.advance_rounds(90) for _ in range(2)] == [False, True]
    assert not join.commit_requests


@pytest.mark.parametrize("is_join", [True, False])
def test_only_a_spare_preloads_the_slots_of_its_predecessor(is_join):
    join = SimulatedJoin(is_join)
    for _ in range(2):
        join.advance_rounds(90)
    segments = [segment for request in join.preload_requests for segment in request.segments]
    assert {segment.name for segment in segments} == ({"head", "a1", "b1"} if is_join else {"head"})
    assert {segment.slot_map is None for segment in segments} == {is_join}


@pytest.mark.parametrize(("step_count", "is_overlapped"), [(5, True), (90, False)])
def test_stop_overlaps_only_with_the_load_of_a_small_commit(step_count, is_overlapped):
    join = SimulatedJoin()
    join.advance_rounds(0)
    join.can_load.clear()
    join.advance_rounds(step_count)
    join.sequence = 1
    assert join.advance_rounds(1) == is_overlapped
    join.can_load.set()


def test_host_whose_preloads_fail_joins_without_one():
    join = SimulatedJoin()
    join.is_failing = True
    assert [join.advance_rounds(90) for _ in range(4)] == [False, False, False, True]
    assert not join.commit_requests


@pytest.mark.parametrize("is_failing", [False, True])
def test_training_does_not_stop_for_a_join_before_the_files_are_repaired(is_failing):
    join = SimulatedJoin()
    join.is_repairing, join.is_failing = True, is_failing
    assert not any(join.advance_rounds(0) for _ in range(6))
    join.is_repairing = False
    assert join.advance_rounds(0)
