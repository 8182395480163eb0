"""One term of a coordinator. The decisions are the product's rules."""

import dataclasses
import math
from types import SimpleNamespace

from shardembed.checkpoint.format.ancestry import select_latest_head
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
    ProbeResult,
    RetryState,
    select_connected,
    select_ready,
)
from shardembed.cluster.coordinator.rules import action, copies, leaving
from shardembed.replication.commands import LogDecommission, PublishHead, RefuseDisk
from shardembed.replication.events import DecommissionRequested
from shardembed.replication.peer_copies import PeerCopies
from shardembed.replication.runs import KnownRun, merge_known_runs
from tests.replication.simulator.executor import Executor
from tests.replication.simulator.generation import Generation
from tests.replication.simulator.network import LATENCY_SECONDS, POLL_SECONDS

HOST_SECONDS = Policy().timeouts.host_seconds
PASS_SECONDS = 0.001
IDLE_POLL_SECONDS = RETRY_SECONDS = 4
TRANSFER_SECONDS = 2


class Coordinator:
    """Mirrors the control loop. Heartbeats are not events: a pass reads the reachable agents."""

    def __init__(self, cluster, agent):
        self._cluster, self._loop, self.agent = cluster, cluster.loop, agent
        self.executor = Executor(cluster, agent, self.request_pass)
        self.checkpointer = SimpleNamespace(
            locations=cluster.locations,
            files=SimpleNamespace(is_striped=True),
            unrepairable_head=None,
        )
        self.generation = self.proposed_head = self._last_generation = None
        self.peer_copies, has_url = PeerCopies(), cluster.url is not None
        self._policy = Policy(
            3,
            cluster.schedule.member_count,
            required_host_count=1 if has_url else 3,
            has_shared_storage=has_url,
        )
        self._stored, self._is_stop_requested = cluster.store.state, False  # As last read.
        self._agents, self._views = {}, {}  # By agent ID, of all that have been connected.
        self._departure_times = {}  # By agent ID, since when it follows another coordinator.
        self._election_time, self._pass_time = cluster.loop.now, math.inf
        self._failure, self._has_outcome = None, False
        self.request_pass()

    def request_pass(self, seconds=PASS_SECONDS):
        if (time := self._loop.now + seconds) < self._pass_time:
            self._pass_time = time
            self._loop.call_later(seconds, self._run_pass, time)

    def end_term(self):
        self.end_generation("the term has ended")

    def end_generation(self, reason):
        if self.generation:
            self._cluster.log(f"the generation ends: {reason}")
            self.generation.abort_tasks()
            self.generation = None
            self.request_pass()

    def _run_pass(self, time):
        if self not in self._cluster.list_coordinators() or time != self._pass_time:
            return
        self._pass_time = math.inf
        if not self.agent.is_reachable:
            return self.request_pass(POLL_SECONDS)
        if (generation := self.generation) and generation.task.is_done:
            self._failure = generation.error and (str(generation.error), time + RETRY_SECONDS)
            self.end_generation(generation.error)
        observation, policy = self._observe_cluster(), self._policy
        connected = select_connected(observation, policy)
        heartbeats = [self._build_heartbeat(view) for view in connected]
        self._advance_replication(self._build_event(observation, heartbeats))
        observation = copies.add_replication_state(observation, self.executor.state)
        observation = dataclasses.replace(
            observation, awaits_peer_copies=self.peer_copies.delays_exit
        )
        decision = self._decide_action(observation, connected)
        self._apply_decision(decision, connected)
        if released_ids := leaving.select_released_ids(observation, policy, decision):
            self._cluster.release_agents([self._agents[each] for each in sorted(released_ids)])
        self.request_pass(self._get_poll_seconds(observation, connected))

    def _build_event(self, observation, heartbeats):
        event = copies.build_cluster_event(observation, self._policy, heartbeats)
        if self.peer_copies.annotate_event(event, self.executor.state).awaits_peer_copies:
            self._cluster.peers.poll_agents()
        return self.peer_copies.annotate_event(event, self.executor.state)

    def is_heard(self, agent):
        return agent.is_reachable and self._cluster.find_coordinator(agent) is self

    def _get_poll_seconds(self, observation, connected):
        """Most passes of the real loop change nothing. They are rarer here, or omitted."""
        state, generation = self.executor.state, self.generation
        if (
            state.retry_time < math.inf
            or any(
                record.running or record.inventory_request_id for record in state.records.values()
            )
            or any(0 < view.heartbeat_age_seconds < HOST_SECONDS for view in observation.agents)
        ):
            return POLL_SECONDS
        is_stable = generation and not any(
            v.is_leaving or v.disk_blocked_seconds for v in connected
        )
        return math.inf if is_stable else IDLE_POLL_SECONDS

    def _distribute_run(self):
        agents = [agent for agent in self._cluster.agents.values() if self.is_heard(agent)]
        if run := self._stored.run:
            known_run = KnownRun(run, -1)
        else:
            others = (agent.get_known_run() for agent in agents)
            known_run = merge_known_runs(self.agent.get_known_run(), others)
        for agent in agents if known_run else ():
            agent.join_run(*known_run)

    def _observe_agents(self):
        now, views = self._loop.now, []
        self._distribute_run()
        for agent in self._cluster.agents.values():
            is_changed = agent.agent_id not in self._views or agent.is_leaving
            if (is_changed or agent.fault_end_times) and self.is_heard(agent):
                blocked_seconds = agent.get_blocked_seconds()
                self._agents[agent.agent_id] = agent
                self._cluster.peer_addresses.add(agent.address)
                self._views[agent.agent_id] = AgentView(
                    agent.agent_id,
                    agent.agent_id,
                    age_seconds=math.inf,
                    is_leaving=agent.is_leaving,
                    leaving_seconds=now - agent.signal_time if agent.is_leaving else 0.0,
                    needs_release=agent.needs_release,
                    is_disk_expendable=agent.is_disk_expendable,
                    has_trained=True,
                    is_backing_off=agent.has_fault("full_disk") or blocked_seconds > HOST_SECONDS,
                    has_recent_disk_stall=blocked_seconds > HOST_SECONDS,
                    address=agent.address,
                    disk_blocked_seconds=blocked_seconds,
                )
        for agent_id, view in self._views.items():
            if self.is_heard(agent := self._agents[agent_id]):
                views.append(view)
                self._departure_times.pop(agent_id, None)
                continue
            silence_time = agent.silence_time
            if agent.is_reachable or agent_id in self._departure_times:
                silence_time = self._departure_times.setdefault(agent_id, now)
            if (age := now - silence_time) < 2 * HOST_SECONDS:
                views.append(dataclasses.replace(view, heartbeat_age_seconds=age))
        return tuple(views)

    def _observe_cluster(self):
        cluster = self._cluster
        if cluster.has_store_route(self.agent):
            self._stored, self._is_stop_requested = cluster.store.state, cluster.is_stop_requested
        now, stored, last = self._loop.now, self._stored, self._last_generation
        views, retry_state = self._observe_agents(), None
        head = select_latest_head([self.agent.confirmed_head, last and last.head, stored.head])
        if self._failure:
            message, retry_time = self._failure
            retry_state = RetryState(message, None, self._available_ids, 1, now >= retry_time)
        return Observation(
            self.agent.agent_id,
            views,
            generation=self.generation and self._observe_generation(self.generation),
            has_head=True,
            probe=ProbeResult(frozenset(self._views)),
            head=head,
            is_head_missing_at_url=bool(cluster.url and head and not head.commit_url),
            proposed_head=self.proposed_head,
            has_outcome=self._has_outcome,
            retry_state=retry_state,
            is_stop_requested=self._is_stop_requested,
            term_seconds=now - self._election_time,
            transfer_seconds=TRANSFER_SECONDS,
        )

    def _observe_generation(self, generation):
        now = self._loop.now
        return GenerationView(
            generation.agent_ids,
            generation.phase,
            stalled_seconds=now
            - max(self._cluster.network.transfer_time, generation.stop_time or now),
            is_stopping=generation.stop_time is not None,
            stopping_seconds=now - (generation.stop_time or now),
            is_redundant=generation.is_redundant,
            store_seconds=now - (generation.store_call_time or now),
            key=generation.key,
            pending_head=generation.pending_head,
        )

    def _build_heartbeat(self, view):
        last = self._last_generation
        is_member = last and view.agent_id in last.agent_ids
        return Heartbeat(
            member=view,
            worker_count=1,
            is_leaving=view.is_leaving,
            generation=SimpleNamespace(number=last.number) if is_member else None,
            training_index=0 if is_member and self.generation else None,
        )

    def _advance_replication(self, event):
        for command in self.executor.apply_event(event):
            match command:
                case PublishHead(head) if self.generation and head == self.generation.pending_head:
                    disks = {a.disk: self._views[i].is_leaving for i, a in self._agents.items()}
                    disks |= {a.disk: a.is_leaving for a in self._cluster.list_other_agents(self)}
                    self._cluster.oracle.check_publication(
                        head,
                        [agent.disk for agent in self._cluster.list_peers()],
                        [disk for disk, is_leaving in disks.items() if is_leaving],
                    )
                    self._loop.call_later(0, self.generation.publication.set_result)
                case RefuseDisk(address):
                    agent_id = self.executor.state.records[address].agent_id
                    self._loop.call_later(LATENCY_SECONDS, self._cluster.refuse_agent, agent_id)
                case LogDecommission():
                    self._cluster.reach_fault_point("decommissioned")

    def _decide_action(self, observation, connected):
        if not (generation := observation.generation):
            return action.decide_job_action(observation, self._policy)
        ages = {view.agent_id: view.heartbeat_age_seconds for view in observation.agents}
        if any(ages.get(each, math.inf) >= HOST_SECONDS for each in generation.agent_ids):
            return decisions.Pause("a member is silent")
        return self._decide_during_generation(observation, connected)

    def _decide_during_generation(self, observation, connected):
        generation = observation.generation
        if decision := leaving.handle_leaving_hosts(observation, generation, self._policy):
            return decision
        ready_count = sum(not view.is_backing_off for view in select_ready(connected))
        can_grow = len(generation.agent_ids) < min(ready_count, self._policy.max_host_count)
        if can_grow or self._is_stop_requested:
            return decisions.Stop("a host has joined, or a stop was requested")
        return decisions.Continue()

    def _apply_decision(self, decision, connected):
        match decision:
            case decisions.Continue() | decisions.Wait():
                return
            case decisions.Pause(failure):
                self.end_generation(failure)
            case decisions.Stop():
                self.generation.request_stop()
            case decisions.Decommission():
                self._advance_replication(DecommissionRequested())
            case decisions.Start(agent_ids):
                self._start_generation(agent_ids, connected)
            case decisions.Resign():
                self._cluster.end_own_term(self)
            case decisions.End():
                self._has_outcome = True
                self.request_pass()
            case decisions.PublishOutcome():
                self._cluster.end_job(self, [self._agents[view.agent_id] for view in connected])
            case _:
                raise NotImplementedError(decision)
        self._cluster.log(decision)

    def _start_generation(self, agent_ids, connected):
        self.executor.cancel_fence()
        attempt, last = self.executor.state.decommission, self._last_generation
        self._available_ids, self._failure = frozenset(view.agent_id for view in connected), None
        self.generation = self._last_generation = Generation(
            self._cluster,
            self,
            last.key + 1 if last else 1,
            [self._agents[agent_id] for agent_id in agent_ids],
            [self._agents[view.agent_id] for view in connected if view.agent_id not in agent_ids],
            attempt and attempt.error_message and any(view.is_leaving for view in connected),
        )
        self.request_pass()
