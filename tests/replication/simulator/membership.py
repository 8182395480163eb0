"""A coordinator that adopts running generations, and chooses members by racks and disks."""

import dataclasses
import math
from types import SimpleNamespace

from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.hosts.failed_disks import FailedDisks
from shardembed.cluster.coordinator.rules import adoption, running
from tests.replication.simulator.coordinator import HOST_SECONDS, IDLE_POLL_SECONDS, Coordinator
from tests.replication.simulator.network import POLL_SECONDS


class MembershipCoordinator(Coordinator):
    """Unlike its base class, it avoids a full disk only by the product's rules."""

    def __init__(self, cluster, agent):
        super().__init__(cluster, agent)
        count = cluster.schedule.coordinator_host_count
        self._policy = dataclasses.replace(self._policy, coordinator_host_count=count)
        self._failed_disks, self._preloaded_ids = FailedDisks(), ()

    def end_term(self):
        """The members continue their commit."""
        generation = self.generation
        if generation and generation.phase == "training" and not generation.task.is_done:
            generation.task.set_result()
            self.generation = None
        super().end_term()

    def end_generation(self, reason):
        if (generation := self.generation) and isinstance(generation.error, OSError):
            agent_ids = [
                a.agent_id for a in generation.members.values() if a.has_fault("full_disk")
            ]
            if agent_ids:
                self._failed_disks.record_failure(agent_ids[0], agent_ids, self._loop.now)
        self._preloaded_ids = ()
        super().end_generation(reason)

    def _observe_cluster(self):
        observation, generation = super()._observe_cluster(), self.generation
        commit = self._cluster.oracle.commits.get(observation.head)
        member_disks = commit.member_disks if commit else ()
        head = generation and generation.confirmed_head
        if head and head.generation == generation.number:
            self._failed_disks.record_commit(generation.agent_ids)
        views = [
            dataclasses.replace(
                view,
                failure_domain=(agent := self._agents[view.agent_id]).disk.rack,
                is_commit_member=agent.disk in member_disks,
                is_backing_off=view.has_recent_disk_stall,
                disk_error="its disk is full" if agent.has_fault("full_disk") else "",
            )
            for view in observation.agents
        ]
        running_ids = generation.agent_ids if generation else ()
        views = self._failed_disks.mark_agents(views, running_ids, self._loop.now)
        return dataclasses.replace(
            observation, agents=views, committed_host_count=len(member_disks)
        )

    def _observe_generation(self, generation):
        return dataclasses.replace(
            super()._observe_generation(generation),
            is_adopting=generation.is_adopting,
            age_seconds=self._loop.now - generation.start_time,
            preloading_ids=self._preloaded_ids,
            preloaded_ids=self._preloaded_ids,
        )

    def _get_poll_seconds(self, observation, connected):
        generation, seconds = self.generation, super()._get_poll_seconds(observation, connected)
        if generation.is_adopting if generation else self._find_adoptable_state():
            return POLL_SECONDS
        has_failed_disk = any(view.has_failed_disk for view in observation.agents)
        return min(seconds, IDLE_POLL_SECONDS if has_failed_disk else math.inf)

    def _find_adoptable_state(self):
        """Members whose peer has exited abort their generation."""
        state = self._cluster.member_state
        if self._last_generation or self._has_outcome or not state or state.is_aborted:
            return None
        is_intact = all(agent.is_running for agent in state.driver.members.values())
        return state if is_intact and state.record == self._stored.generation else None

    def _decide_action(self, observation, connected):
        if state := self._find_adoptable_state():
            agent_ids, members = state.driver.agent_ids, state.driver.members.values()
            record = SimpleNamespace(nonce=state.record, host_count=len(agent_ids))
            heartbeats = [
                SimpleNamespace(
                    member=view,
                    fingerprint=view.fingerprint,
                    is_leaving=view.is_leaving,
                    generation=record if (is_member := view.agent_id in agent_ids) else None,
                    training_index=agent_ids.index(view.agent_id) if is_member else None,
                    step_age_seconds=0 if all(a.is_reachable for a in members) else HOST_SECONDS,
                    times=SimpleNamespace(step_seconds=0),
                )
                for view in connected
            ]
            if decision := adoption.decide_adoption(observation, self._policy, record, heartbeats):
                return decision
        return super()._decide_action(observation, connected)

    def _decide_during_generation(self, observation, connected):
        return running.decide_during_generation(observation, observation.generation, self._policy)

    def _apply_decision(self, decision, connected):
        match decision:
            case decisions.SearchPlan():
                pass
            case decisions.Preload(agent_ids):
                if agent_ids != self._preloaded_ids:
                    self._preloaded_ids = agent_ids
                    self.request_pass()
            case adoption.Adoption(agent_ids):
                self._cluster.log(decision)
                self.executor.cancel_fence()
                self._available_ids = frozenset(view.agent_id for view in connected)
                spares = [
                    self._agents[v.agent_id] for v in connected if v.agent_id not in agent_ids
                ]
                driver = self._cluster.member_state.driver.start_adoption(self, 1, spares)
                self.generation = self._last_generation = driver
                self.request_pass()
            case _:
                super()._apply_decision(decision, connected)

    def _start_generation(self, agent_ids, connected):
        self._cluster.abort_members()
        super()._start_generation(agent_ids, connected)
