"""Executes the commands of the real state machine. Mirrors `Replicator`."""

import dataclasses

from msgspec.structs import replace

from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, CopyResult
from shardembed.cluster.coordinator.replicator import COPY_TIMEOUT_SECONDS
from shardembed.errors import PeerError
from shardembed.replication import commands, events, machine
from shardembed.replication.state import ReplicationState
from tests.replication.simulator.event_loop import Future
from tests.replication.simulator.network import BYTES_PER_SECOND, LATENCY_SECONDS

STORE_TIMEOUT_SECONDS = 2


class Executor:
    def __init__(self, cluster, agent, on_event):
        self._cluster, self._agent, self._on_event = cluster, agent, on_event
        self.state = ReplicationState()
        self._replies, self._repairs, self._fence = [], {}, Future()

    def apply_event(self, event):
        """Apply `event` and the queued replies. Return the commands that concern the caller."""
        if isinstance(event, events.ClusterObserved):
            event = dataclasses.replace(event, link_bytes_per_second=BYTES_PER_SECOND)
        cluster, batch, self._replies = self._cluster, [event, *self._replies], []
        cluster.log(*batch[event == self.state.cluster :])
        self.state, results = machine.apply_events(self.state, batch, cluster.loop.now)
        cluster.log(*results)
        return [command for command in results if not self._execute_command(command)]

    def request_repair(self, request):
        self._repairs[request.generation_key] = result = Future()
        self._queue_reply(request)
        return result

    def stop_copies(self):
        for address, record in self.state.records.items():
            if record.running:
                self._execute_command(commands.StopCopies(address))

    def cancel_fence(self):
        self._fence.set_result()

    def _queue_reply(self, event):
        self._replies.append(event)
        self._on_event()

    def _execute_command(self, command):
        start_task = self._cluster.loop.start_task
        match command:
            case commands.FetchInventory(request_id, address):
                self._fetch_inventory(request_id, address)
            case commands.CopyPieces():
                start_task(self._copy_pieces(command))
            case commands.FenceGeneration(request_id):
                self.cancel_fence()
                self._fence = start_task(self._fence_generation(request_id))
            case commands.ReadManifest(head, file):
                start_task(self._read_manifest(head, file))
            case commands.StopCopies(address):
                self._send_request(address, CopyRequest([], [], None, 0))
            case commands.CompleteRepair(request, files):
                result = self._repairs.pop(request.generation_key)
                self._cluster.loop.call_later(0, result.set_result, files)
            case _:
                return False
        return True

    def _fence_generation(self, request_id):
        store = self._cluster.store
        has_route = self._cluster.has_store_route(self._agent)
        yield 2 * LATENCY_SECONDS if has_route and not store.is_stalled else STORE_TIMEOUT_SECONDS
        coordinator = self._cluster.coordinator
        if store.is_stalled or not (has_route and coordinator and coordinator.executor is self):
            self._queue_reply(events.GenerationFenced(request_id, None, "etcd is unavailable"))
        else:
            store.raise_generation(increment=0)
            self._queue_reply(events.GenerationFenced(request_id, store.state.head))

    def _fetch_inventory(self, request_id, address):
        def queue_inventory(reply):
            fields = (None, str(reply)) if isinstance(reply, PeerError) else (reply,)
            self._queue_reply(events.InventoryReceived(request_id, address, *fields))

        call = self._cluster.network.start_call(address, lambda agent: agent.get_inventory())
        call.callbacks.append(queue_inventory)

    def _read_manifest(self, head, located_file):
        yield 2 * LATENCY_SECONDS
        if head in self._cluster.manifests and self._agent.read_file(located_file):
            files = (segment.file for segment in self._cluster.manifests[head].segments)
            self._queue_reply(events.ManifestRead(head, (head.manifest, *files)))
        else:
            self._queue_reply(events.ManifestRead(head, (), "the manifest is unreadable"))

    def _copy_pieces(self, command):
        result = yield self._send_request(command.address, command.request)
        if isinstance(result, PeerError):
            result = CopyResult(error_message=str(result))
        self._queue_reply(events.CopyFinished(command.request_id, command.address, result))

    def _send_request(self, address, request):
        request = replace(request, is_from_peer=not self.state.cluster.is_coordinator)
        return self._cluster.network.start_call(
            address, lambda agent: agent.handle_copy(request), COPY_TIMEOUT_SECONDS
        )
