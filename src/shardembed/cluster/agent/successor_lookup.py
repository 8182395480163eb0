"""How a member without the metadata store finds the coordinator that adopts its generation."""

import contextlib
import random

from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.membership import Membership
from shardembed.errors import PeerError

COORDINATOR_METHOD = "coordinator"
ASKED_MEMBER_COUNT = 3


class SuccessorLookup:
    """Only the store's transactions fence a coordinator, so a wrong answer costs only time."""

    def __init__(self, host: Host, client: HeartbeatClient, membership: Membership) -> None:
        self._host, self._client, self._membership = host, client, membership
        host.control_rpc.register_method(
            COORDINATOR_METHOD, type(None), lambda _: self._get_leased_coordinator()
        )

    def find_successor(self) -> MemberRecord | None:
        """Ask some other members, if this one trains without the store and a valid coordinator."""
        host, executor = self._host, self._client.executor
        if not (executor and executor.is_adoptable) or not self._is_needed():
            return None
        others = [address for address in executor.addresses if address != host.member.address]
        for address in random.sample(others, min(len(others), ASKED_MEMBER_COUNT)):
            with contextlib.suppress(PeerError):
                member = host.control_rpc.call_directly(
                    address,
                    COORDINATOR_METHOD,
                    None,
                    MemberRecord | None,
                    host.timeouts.relay_seconds,
                )
                if member and member != host.member and self._is_needed():
                    return member
        return None

    def _is_needed(self) -> bool:
        return not (self._membership.has_lease or self._get_leased_coordinator())

    def _get_leased_coordinator(self) -> MemberRecord | None:
        """Return the coordinator, if it has just confirmed that the store names it."""
        client = self._client
        seconds = self._host.clock.get_time() - client.contact_time
        is_recent = seconds < self._host.timeouts.probe_seconds
        return client.leased_coordinator if is_recent else None
