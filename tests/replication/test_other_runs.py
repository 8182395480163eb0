"""After etcd was emptied, the run of the agents outlives each of them, and refuses other disks."""

import msgspec
import pytest

from shardembed.config.run_record import RunRecord
from shardembed.replication import commands, events
from shardembed.replication.runs import KnownRun, merge_known_runs
from tests.replication.simulator.schedules import generate_schedule
from tests.replication.simulator.simulation import run_schedule
from tests.replication.test_machine import HEAD, Machine, build_head

RUN, OTHER_RUN = RunRecord(run_id="run"), RunRecord(run_id="other")
OTHER_HEAD = msgspec.structs.replace(build_head(50), run_id="other", ancestry=(("other", 50),))


def test_coordinator_learns_only_a_unique_run_with_its_highest_reported_step():
    others = [None, KnownRun(RUN, 9), KnownRun(RUN, -1)]
    assert merge_known_runs(None, others) == KnownRun(RUN, 9)
    others.append(KnownRun(OTHER_RUN, 50))
    assert merge_known_runs(None, others) is None
    assert merge_known_runs(KnownRun(RUN, 4), others) == KnownRun(RUN, 9)


@pytest.mark.parametrize("has_own_head", [True, False])
@pytest.mark.parametrize("fence_error", [None, "etcd is unavailable"])
def test_fenced_decommission_refuses_another_run_once_and_never_copies_it(
    has_own_head, fence_error
):
    machine = Machine()
    machine.heads = (machine.heads if has_own_head else {}) | {"x": OTHER_HEAD}
    hosts = tuple(events.HostStatus(a, a, a == "x") for a in "abcdx")
    machine.apply(events.ClusterObserved(hosts))
    machine.fence_generation(None, fence_error)
    machine.finish_requests()
    refusals = machine.list_commands(commands.RefuseDisk)
    assert [each.address for each in refusals] == ([] if fence_error else ["x"])
    assert machine.state.head == (HEAD if has_own_head else None)
    assert machine.state.decommission.error_message


@pytest.mark.parametrize("seed", [502505, 625038, 648473])
def test_schedule_with_an_emptied_store_and_another_run_refuses_its_disk(seed):
    trace = []
    assert run_schedule(generate_schedule(seed), trace).error_message is None
    assert any(isinstance(entry, commands.RefuseDisk) for _, entry in trace)
