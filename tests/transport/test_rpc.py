import contextlib
import math
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from shardembed.errors import AbortedError, InvalidInputError, InvalidJobError, PeerError
from shardembed.transport import rpc as rpc_module
from shardembed.transport import server as server_module
from shardembed.transport import tuning
from shardembed.transport.event_loop import ACCEPT_LOOP, BULK_LOOP, get_event_loop, start_coroutine
from shardembed.transport.frames import MAX_MESSAGE_BYTES, compute_stream_id, encode_header
from shardembed.transport.handlers import MAX_BULK_THREAD_COUNT, MAX_THREAD_COUNT
from shardembed.transport.handshake import MAGIC, NONCE_BYTES, Hello
from shardembed.transport.rpc import RpcClient
from shardembed.transport.send_counters import read_send_counters
from shardembed.transport.server import Server
from shardembed.transport.sockets import parse_address
from tests.support.clusters import wait_until
from tests.support.mesh import JOB_ID, TIMEOUT_SECONDS, TOKEN, request_connection, start_servers


class ShortfallError(InvalidJobError):
    def __init__(self, shortfall_bytes, host_count):
        super().__init__(f"{shortfall_bytes} bytes on {host_count} hosts")
        self.shortfall_bytes = shortfall_bytes


def echo_request(header, payload):
    return header, payload


@pytest.fixture(params=[False, True], ids=["control", "bulk"])
def server(request):
    with start_servers(1) as (server,):
        server.register_method("echo", echo_request, is_bulk=request.param)
        yield server


@pytest.fixture
def client():
    with contextlib.closing(RpcClient(JOB_ID, TOKEN)) as client:
        yield client


def open_connection(server):
    return socket.create_connection(parse_address(server.address), TIMEOUT_SECONDS)


def read_until_closed(connection):
    data = b""
    with contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(4096):
            data += chunk
    return data


def call_in_event_loop(client, *arguments, **options):
    return start_coroutine(client.call_async(*arguments, **options)).result()


@pytest.mark.parametrize("call", [RpcClient.call, call_in_event_loop])
def test_concurrent_calls_return_their_own_replies(server, client, call, monkeypatch):
    monkeypatch.setattr(rpc_module, "MAX_IDLE_CONNECTIONS_PER_ADDRESS", 8)

    def check_call(index):
        payload = np.random.default_rng(index).random((index % 5 * 50_000, 2))
        header, reply = call(client, server.address, "echo", b"%d" % index, payload)
        assert (header, bytes(reply)) == (b"%d" % index, payload.tobytes())
        return 2 * payload.nbytes

    with ThreadPoolExecutor(8) as executor:
        payload_bytes = sum(executor.map(check_call, range(40)))
    (pool,) = client._pools[server.address].values()
    connections = [channel.stream.connection for channel in pool.idle_channels]
    connections += server._tasks

    def count_sent_bytes():
        return sum(read_send_counters(each).acknowledged_bytes for each in connections)

    wait_until(lambda: count_sent_bytes() > payload_bytes, "the last acknowledgements")
    assert count_sent_bytes() < payload_bytes * 1.01


def test_threads_do_not_grow_with_connections_and_a_hung_method_delays_no_other(server, client):
    may_reply, thread_count = threading.Event(), threading.active_count()
    server.register_method("wait", lambda header, payload: (may_reply.wait(), (header, b""))[1])
    headers = [b"%d" % index for index in range(300)]
    calls = [start_coroutine(client.call_async(server.address, "wait", each)) for each in headers]
    wait_until(lambda: len(server._tasks) == len(calls), "all connections")
    assert client.call(server.address, "echo", b"alive")[0] == b"alive"
    assert threading.active_count() <= thread_count + MAX_THREAD_COUNT + 1
    may_reply.set()
    assert [call.result()[0] for call in calls] == headers


@pytest.mark.parametrize(
    "error", [InvalidInputError("row 7"), PeerError("lost", 3), ShortfallError(10, 2)]
)
def test_error_of_a_handler_is_raised_at_the_caller(server, client, error):
    def raise_error(header, payload):
        raise error

    server.register_method("fail", raise_error)
    with pytest.raises(type(error)) as raised:
        client.call(server.address, "fail", b"")
    assert (str(raised.value), vars(raised.value)) == (str(error), vars(error))


def test_other_failures_of_a_handler_are_peer_errors(server, client):
    server.register_method("divide", lambda header, payload: 1 / 0)
    with pytest.raises(PeerError, match="ZeroDivisionError"):
        client.call(server.address, "divide", b"")
    with pytest.raises(PeerError, match="no method missing"):
        client.call(server.address, "missing", b"")


@pytest.mark.parametrize("call", [RpcClient.call, call_in_event_loop])
def test_late_reply_does_not_answer_the_next_call(server, client, call):
    may_reply = threading.Event()
    server.register_method("wait", lambda header, payload: (may_reply.wait(), (b"late", b""))[1])
    with pytest.raises(PeerError, match="no progress"):
        call(client, server.address, "wait", b"", timeout=0.2)
    may_reply.set()
    assert client.call(server.address, "echo", b"next")[0] == b"next"


@pytest.mark.parametrize("call", [RpcClient.call, call_in_event_loop])
def test_close_aborts_calls(server, client, call):
    may_reply = threading.Event()
    server.register_method("close", lambda *_: (client.close(), may_reply.wait(), (b"", b""))[2])
    for method in ("close", "echo"):
        with pytest.raises(AbortedError):
            call(client, server.address, method, b"")
    may_reply.set()


def test_client_reconnects_to_a_restarted_server(server, client):
    client.call(server.address, "echo", b"")
    server.close()
    with contextlib.closing(Server(server.address, JOB_ID, TOKEN)) as restarted:
        restarted.register_method("echo", echo_request)
        assert client.call(server.address, "echo", b"again")[0] == b"again"


@pytest.mark.parametrize(
    ("job_id", "token", "reason"),
    [(JOB_ID, "other", "tokens"), (JOB_ID, None, "tokens"), ("other", TOKEN, "runs job")],
)
def test_client_with_another_token_or_job_is_refused(server, job_id, token, reason):
    with pytest.raises(PeerError, match=reason):
        RpcClient(job_id, token).call(server.address, "echo", b"")


@pytest.mark.parametrize(
    ("address", "token", "reason"),
    [
        ("0.0.0.0:0", None, "token is required"),
        ("0.0.0.0:0", "", "token is required"),
        ("0.0.0.0:0", TOKEN, "host name or IP address"),
        ("[fe80::1%lo]:0", TOKEN, "link-local"),
        ("127.0.0.1", TOKEN, "HOST:PORT"),
        ("127.0.0.1:70000", TOKEN, "HOST:PORT"),
    ],
)
def test_invalid_listening_address_is_refused(address, token, reason):
    with pytest.raises(InvalidJobError, match=reason):
        Server(address, JOB_ID, token)


def test_port_in_use_is_reported(server):
    with pytest.raises(InvalidJobError, match="cannot listen"):
        Server(server.address, JOB_ID, TOKEN)


def test_recorded_handshake_has_no_token_and_is_valid_only_once(server):
    recording = bytearray()

    class RecordingSocket(socket.socket):
        def sendall(self, data):
            recording.extend(data)
            super().sendall(data)

    with RecordingSocket(fileno=open_connection(server).detach()) as connection:
        request_connection(connection, Hello(JOB_ID))
    assert TOKEN.encode() not in recording
    with open_connection(server) as connection:
        connection.sendall(recording)
        assert set(read_until_closed(connection)[len(MAGIC) + NONCE_BYTES :]) == {0}


def test_server_continues_after_malformed_input(server, client):
    generator = random.Random(1)
    stream_id = compute_stream_id(JOB_ID, "")
    oversized_header = encode_header(stream_id, 0, False, 1, MAX_MESSAGE_BYTES + 1, 0, 0)
    for index in range(90):
        with open_connection(server) as connection:
            data = generator.randbytes(generator.randrange(300))
            if index % 3 == 1:
                data = MAGIC + data
            elif index % 3 == 2:
                request_connection(connection, Hello(JOB_ID))
                data = generator.choice([data, oversized_header])
            with contextlib.suppress(OSError):
                connection.sendall(data)
                if data is not oversized_header:
                    connection.shutdown(socket.SHUT_WR)
            read_until_closed(connection)
    assert client.call(server.address, "echo", b"alive")[0] == b"alive"


def test_idle_unauthenticated_connections_do_not_block_clients(server, client, monkeypatch):
    monkeypatch.setattr(server_module, "MAX_HANDSHAKE_COUNT", 4)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_connection(server)) for _ in range(10)]
        assert client.call(server.address, "echo", b"alive")[0] == b"alive"
        assert len(read_until_closed(connections[0])) <= len(MAGIC) + NONCE_BYTES


@pytest.mark.parametrize("loop_name", [ACCEPT_LOOP, BULK_LOOP])
def test_control_call_waits_for_no_handshake_and_no_bulk_call(client, loop_name):
    is_released = threading.Event()
    with start_servers(1) as (server,), ThreadPoolExecutor(1) as executor:
        server.register_method("echo", echo_request)
        server.register_method("read", echo_request, is_bulk=True)
        call_in_event_loop(client, server.address, "echo", b"")
        client.call(server.address, "read", b"")
        with client._pools[server.address]["read"]._lock:
            get_event_loop(loop_name).call_soon_threadsafe(is_released.wait)
            transfer = executor.submit(client.call, server.address, "read", b"rows")
            try:
                assert call_in_event_loop(client, server.address, "echo", b"beat")[0] == b"beat"
            finally:
                is_released.set()
        assert transfer.result()[0] == b"rows"


def test_one_connection_serves_control_and_bulk_calls(client):
    with start_servers(1) as (server,):
        server.register_method("echo", echo_request)
        server.register_method("read", echo_request, is_bulk=True)
        for method in ("read", "echo", "echo", "read", "read", "echo"):
            assert call_in_event_loop(client, server.address, method, b"header")[0] == b"header"
        assert len(server._tasks) == 1


def test_consecutive_bulk_calls_need_no_event_loop(client, monkeypatch):
    monkeypatch.setattr(server_module, "BULK_IDLE_SECONDS", 3600)
    is_released = threading.Event()
    with start_servers(1) as (server,):
        server.register_method("read", echo_request, is_bulk=True)
        client.call(server.address, "read", b"")
        get_event_loop(BULK_LOOP).call_soon_threadsafe(is_released.wait)
        try:
            assert client.call(server.address, "read", b"rows")[0] == b"rows"
        finally:
            is_released.set()


def test_idle_bulk_connections_leave_threads_for_others(monkeypatch):
    monkeypatch.setattr(server_module, "BULK_IDLE_SECONDS", 3600)
    with start_servers(1) as (server,), contextlib.ExitStack() as stack:
        server.register_method("read", echo_request, is_bulk=True)
        for _ in range(MAX_BULK_THREAD_COUNT + 1):
            client = stack.enter_context(contextlib.closing(RpcClient(JOB_ID, TOKEN)))
            assert client.call(server.address, "read", b"rows")[0] == b"rows"


def test_send_buffer_of_a_reused_connection_follows_its_lowest_round_trip(client, monkeypatch):
    def read_buffer_sizes():
        (channel,) = client._pools[server.address]["read"].idle_channels
        connections = [channel.stream.connection, *server._tasks]
        return [each.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) for each in connections]

    monkeypatch.setattr(tuning, "QUEUED_BYTES", 2**16)
    monkeypatch.setattr(tuning.limit_send_buffer, "__defaults__", (2**16,))
    monkeypatch.setattr(tuning, "read_round_trip_microseconds", lambda connection: 100)
    monkeypatch.setattr(tuning, "read_send_buffer_limit", lambda: math.inf)
    with start_servers(1) as (server,):
        server.register_method("read", echo_request, is_bulk=True)
        client.call(server.address, "read", b"")
        initial_sizes = read_buffer_sizes()
        monkeypatch.setattr(tuning, "read_round_trip_microseconds", lambda connection: 0)
        client.call(server.address, "read", b"")
        assert read_buffer_sizes() == [2**16] * 2 != initial_sizes


def test_large_payload_arrives_although_its_last_bytes_come_alone(client):
    class SplittingSocket:
        def __init__(self, connection):
            self.connection = connection

        def __getattr__(self, name):
            return getattr(self.connection, name)

        def sendmsg(self, buffers, *arguments):
            content = b"".join(buffers)
            time.sleep(0.01)  # The receiver has then consumed the earlier bytes.
            return self.connection.send(content[: -(-len(content) // 2)])

    payload = random.Random(0).randbytes(2**20)
    with start_servers(1) as (server,):
        server.register_method("read", echo_request, is_bulk=True)
        client.call(server.address, "read", b"")
        (channel,) = client._pools[server.address]["read"].idle_channels
        channel.stream.connection = SplittingSocket(channel.stream.connection)
        assert client.call(server.address, "read", b"", payload)[1] == payload
