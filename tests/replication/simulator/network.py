"""Calls and transfers between simulated agents."""

from types import GeneratorType

from shardembed.checkpoint.redundancy.remote import READ_TIMEOUT_SECONDS, WRITE_TIMEOUT_SECONDS
from shardembed.errors import PeerError
from tests.replication.simulator.event_loop import Future

LATENCY_SECONDS = 0.005
POLL_SECONDS = 1.0
COPY_SLICE_SECONDS = 0.25
BYTES_PER_SECOND = 10**6
SLOW_BYTES_PER_SECOND = BYTES_PER_SECOND // 20
MAX_MESSAGE_DELAY_SECONDS = 3


def compute_rate(source, receiver):
    """The transfers of `receiver` divide its link, and the part that a slow source leaves idle."""
    capacity, count = receiver.get_inbound_rate(), len(receiver.sources)
    if receiver.send_count:  # Its requests and acknowledgments wait in its outbound queue.
        capacity = min(capacity, receiver.get_outbound_rate())
    for limit in sorted(each.get_outbound_rate() / each.send_count for each in receiver.sources):
        if limit * count >= capacity or count == 1:
            break
        capacity, count = capacity - limit, count - 1
    return min(source.get_outbound_rate() / source.send_count, capacity / count)


class Network:
    def __init__(self, loop, generator, find_location):
        self._loop, self._generator, self._find_location = loop, generator, find_location
        self.transfer_time = 0.0  # When any transfer last advanced.

    def start_call(self, address, handler, timeout=WRITE_TIMEOUT_SECONDS):
        """The result is `handler(agent)` or a PeerError. A call may still run after its timeout."""
        reply = Future()
        agent = self._find_location(address)
        self._loop.start_task(self._deliver_call(agent, handler, reply, timeout))
        return reply

    def _deliver_call(self, agent, handler, reply, timeout):
        if agent and agent.fault_end_times:
            self._loop.call_later(timeout, reply.set_result, PeerError("the call timed out"))
        yield from self._deliver_message(agent)
        result = handler(agent) if agent and agent.is_running else None
        if type(result) is GeneratorType:
            result = yield from result
        yield from self._deliver_message(agent)
        if not (agent and agent.is_running):
            result = PeerError("the connection was refused")
        elif agent.has_fault("lost_replies") and self._generator.random() < 0.5:
            result = PeerError("the connection was reset")
        reply.set_result(result)

    def _deliver_message(self, agent):
        yield LATENCY_SECONDS
        if agent and agent.fault_end_times:
            if agent.has_fault("delayed_messages"):
                yield MAX_MESSAGE_DELAY_SECONDS * self._generator.random() ** 2
            yield from agent.wait_for_recovery("pause")

    def transfer_bytes(
        self, source, receiver, byte_count, is_canceled=bool, is_suspended=bool, count_bytes=None
    ):
        """Return whether all bytes have arrived. Concurrent transfers share a link equally.

        `count_bytes` gets the bytes as they arrive.
        """
        loop, slice_seconds = self._loop, COPY_SLICE_SECONDS if count_bytes else POLL_SECONDS
        start_time = progress_time = loop.now
        while source.is_running and receiver.is_running and not is_canceled():
            if byte_count < 1:
                return True
            if source.has_fault("pause") or receiver.has_fault(("broken_link", source.address)):
                if loop.now - progress_time > READ_TIMEOUT_SECONDS:
                    break
                yield POLL_SECONDS
                continue
            if receiver.has_fault("pause") or is_suspended():
                yield POLL_SECONDS
                continue
            source.send_count += 1
            receiver.sources.append(source)
            try:
                if count_bytes and loop.now == start_time:
                    yield 0  # The other copies of its request begin too.
                rate = compute_rate(source, receiver)
                seconds = min(slice_seconds, byte_count / rate)
                yield seconds
            finally:
                source.send_count -= 1
                receiver.sources.remove(source)
            byte_count -= seconds * rate
            if count_bytes:
                count_bytes(seconds * rate)
            progress_time = self.transfer_time = loop.now
        return False
