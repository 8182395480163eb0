"""A connection that drops its packets is detected, and one that is only silent is not."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.lost_connections import LossDetector, read_tcp_state
from shardembed.transport.rpc import RpcClient, UnreachableError
from tests.support.clusters import wait_until
from tests.support.mesh import (
    JOB_ID,
    SO_DETACH_FILTER,
    TOKEN,
    create_silent_listener,
    drop_packets,
    start_servers,
)

CALL_TIMEOUT_SECONDS = 300


def call_after_loss(is_blocking, stage):
    """Return the error of a call whose connection is lost before its `stage`."""

    def drop_client_packets():
        for pool in client._pools[server.address].values():
            for channel in (*pool.idle_channels, *pool._active_channels):
                drop_packets(channel.stream.connection)

    def handle_call(header, payload):
        if header == b"reply":
            (pool,) = client._pools[server.address].values()
            (channel,) = pool._active_channels
            wait_until(lambda: channel.stream._detector, "the wait for the reply")
            drop_client_packets()
        return b"", b""

    def call(header, payload=b""):
        arguments = (server.address, "method", header, payload, CALL_TIMEOUT_SECONDS)
        if is_blocking:
            return client.call(*arguments)
        return start_coroutine(client.call_async(*arguments)).result()

    with start_servers(1) as (server,), contextlib.closing(RpcClient(JOB_ID, TOKEN)) as client:
        server.register_method("method", handle_call, is_bulk=True)
        call(b"")
        if stage == "request":
            drop_client_packets()
        with pytest.raises(UnreachableError) as error:
            call(stage.encode(), bytes(2**23))
        call(b"")
    return str(error.value)


def test_call_on_a_lost_connection_fails_before_its_timeout():
    with ThreadPoolExecutor(4) as executor:
        cases = [(mode, stage) for mode in (False, True) for stage in ("request", "reply")]
        for message in executor.map(lambda case: call_after_loss(*case), cases):
            assert "drops its packets" in message


def test_partition_is_no_loss_even_after_it_has_healed():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as connection,
        contextlib.closing(LossDetector(connection, listener.getsockname())) as detector,
    ):
        drop_packets(listener)
        drop_packets(connection)
        connection.sendall(b"frame")
        while read_tcp_state(connection).timeout_count < 5:
            assert not detector.is_lost()
            time.sleep(0.1)
        time.sleep(0.5)
        for each in (listener, connection):
            each.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        while read_tcp_state(connection).timeout_count:
            assert not detector.is_lost()
            time.sleep(0.1)


@pytest.mark.parametrize("timeout", [0.2, 10])
def test_connection_attempt_without_an_answer_times_out(timeout):
    with (
        create_silent_listener("127.0.0.1") as listener,
        contextlib.closing(RpcClient(JOB_ID, TOKEN)) as client,
        pytest.raises(UnreachableError, match=f"no progress for {timeout} s"),
    ):
        client.call(f"127.0.0.1:{listener.getsockname()[1]}", "method", b"", timeout=timeout)
