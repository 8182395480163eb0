"""The copies that no coordinator requests. Mirrors `PeerDecommission`, with instant polls."""

from types import SimpleNamespace

from shardembed.cluster.agent import peer_decommission
from shardembed.cluster.agent.peer_decommission import PeerReport
from shardembed.replication.events import (
    STORAGE_TIMEOUT_COUNT,
    ClusterObserved,
    DecommissionRequested,
    HostStatus,
)
from shardembed.replication.peer_copies import PeerCopyResult, get_attempt_phase
from tests.replication.simulator.coordinator import HOST_SECONDS
from tests.replication.simulator.executor import Executor


class PeerDecommission:
    def __init__(self, cluster):
        self._cluster, self._driver, self._executor = cluster, None, None
        self._request, self._ended_phase = None, "pending"

    def poll_agents(self):
        agents = {agent.agent_id: agent for agent in self._cluster.list_peers()}
        lacks_receiver = all(agent.is_leaving for agent in agents.values())
        driver_id = peer_decommission.select_driver_id(
            [self._build_report(agent, lacks_receiver) for agent in agents.values()]
        )
        if (driver := agents.get(driver_id)) is not self._driver:
            self.end_attempt()
            self._driver = driver
            self._executor = driver and Executor(self._cluster, driver, self._apply_replies)
        if driver:
            self._request_copies(agents.values())
        phase = self._get_phase() or "no_receiver"
        for coordinator in self._cluster.list_coordinators():
            if request := coordinator.peer_copies.request:
                result = PeerCopyResult(request, phase)
                if result != coordinator.peer_copies.result:
                    coordinator.peer_copies.result = result
                    coordinator.request_pass()

    def end_attempt(self):
        if self._executor and self._driver.is_reachable:
            self._executor.stop_copies()
        self._driver = self._executor = None

    def _get_phase(self):
        return self._executor and get_attempt_phase(self._executor.state, self._ended_phase)

    def _get_request(self, agent):
        coordinator = self._cluster.find_coordinator(agent)
        return (
            coordinator.peer_copies.request if coordinator and coordinator.agent is agent else None
        )

    def _build_report(self, agent, lacks_receiver):
        coordinator, cluster = self._cluster.find_coordinator(agent), self._cluster
        is_holder = agent.is_leaving and agent.needs_release and not agent.is_disk_expendable
        is_overdue = coordinator is None and cluster.loop.now > cluster.peer_time
        return PeerReport(
            heartbeat=SimpleNamespace(member=agent, is_leaving=agent.is_leaving),
            coordinator_name=coordinator and coordinator.agent.agent_id,
            has_last_copies=is_holder,
            is_attempt_due=bool(self._get_request(agent)) or (is_holder and is_overdue),
            attempt_phase=self._get_phase() if agent is self._driver else None,
            peer_count=0,
            lacks_receiver=lacks_receiver,
        )

    def _request_copies(self, agents):
        timeout, executor = STORAGE_TIMEOUT_COUNT * HOST_SECONDS, self._executor
        hosts = tuple(
            HostStatus(
                a.agent_id, a.address, a.is_leaving, False, a.get_blocked_seconds() > timeout
            )
            for a in agents
        )
        has_url = self._cluster.url is not None
        event = ClusterObserved(hosts, is_coordinator=False, has_shared_storage=has_url)
        executor.apply_event(event)
        attempt, request = executor.state.decommission, self._get_request(self._driver)
        is_repeated = attempt and request == self._request
        is_retry = is_repeated and attempt.error_message
        if is_retry or not (
            is_repeated and attempt.is_current(event.leaving_ids, event.remaining_ids)
        ):
            self._request = request
            self._ended_phase = (
                get_attempt_phase(executor.state, "pending") if is_retry else "pending"
            )
            executor.apply_event(DecommissionRequested())

    def _apply_replies(self):
        if self._executor and self._driver.is_reachable:
            self._executor.apply_event(self._executor.state.cluster)
