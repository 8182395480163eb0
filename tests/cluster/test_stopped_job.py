"""An agent joins a stopped job only while another agent may have files to hand over."""

import socket
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent.stopped_job import DeferredRefusal
from shardembed.cluster.common.job_metadata import GenerationRecord, JobState, MemberRecord
from shardembed.cluster.common.settings import Timeouts
from shardembed.errors import JobStoppedError
from shardembed.telemetry.outcome import Outcome


def test_member_without_a_lease_defers_the_refusal_while_its_port_is_open():
    member, settings = MemberRecord("new", "new:1", "new", "new"), SimpleNamespace(job_id="job")
    host = SimpleNamespace(member=member, settings=settings, timeouts=Timeouts())
    refusal = DeferredRefusal(host, SimpleNamespace(list_members=dict))
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{server.getsockname()[1]}"
        generation = GenerationRecord(1, "nonce", 3, 0, member_address=address)
        state = JobState(None, generation, None, None, {"stop": 5, "outcome": 0})
        with pytest.raises(JobStoppedError):
            refusal.admit_agent(state)
        server.listen()
        refusal.admit_agent(state)
    assert refusal.convert_outcome(Outcome(exit_status=75)).exit_status == 4


@pytest.mark.xfail(
    strict=True, raises=JobStoppedError, reason="the generation's record names only one member"
)
def test_recorded_member_is_admitted_while_the_others_may_be_leaving():
    member, settings = MemberRecord("a", "a:1", "a", "restarted"), SimpleNamespace(job_id="job")
    host = SimpleNamespace(member=member, settings=settings, timeouts=Timeouts())
    generation = GenerationRecord(1, "nonce", 4, 0, member_address=member.address)
    refusal = DeferredRefusal(host, SimpleNamespace(list_members=dict))
    refusal.admit_agent(JobState(None, generation, None, None, {"stop": 5, "outcome": 0}))
    assert refusal.convert_outcome(Outcome(exit_status=75)).exit_status == 4
