import contextlib
import socket
import struct
import threading

from shardembed.telemetry.monitoring import MonitoringServer
from tests.support.clusters import wait_until


def test_connection_that_is_reset_prints_nothing(capfd):
    def list_request_threads():
        started_threads = filter(threading.Thread.is_alive, threading.enumerate())
        return [thread for thread in started_threads if "process_request" in thread.name]

    earlier_threads = set(list_request_threads())
    with contextlib.closing(MonitoringServer("127.0.0.1:0", None, None)) as server:
        host, _, port = server.address.rpartition(":")
        with socket.create_connection((host, int(port))) as connection:
            threads = wait_until(lambda: set(list_request_threads()) - earlier_threads, "a request")
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        threads.pop().join()
    assert capfd.readouterr().err == ""
