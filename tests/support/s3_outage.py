"""A loopback proxy in front of the test S3 server or etcd that can simulate an outage."""

import contextlib
import os
import select
import socket
import socketserver
import threading
from types import SimpleNamespace
from unittest import mock
from urllib.parse import urlsplit

UNAVAILABLE_RESPONSE = (
    b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
)


class ProxyHandler(socketserver.BaseRequestHandler):
    def get_outage_response(self, content):
        """Return None to forward `content`, or the last bytes of the connection."""
        return UNAVAILABLE_RESPONSE if self.server.outage.is_set() else None

    def handle(self):
        address = self.server.upstream_address
        with contextlib.suppress(OSError), socket.create_connection(address) as upstream:
            while True:
                source = select.select([self.request, upstream], [], [])[0][0]
                if not (content := source.recv(2**16)):
                    return
                if source is upstream:
                    self.request.sendall(content)
                elif (response := self.get_outage_response(content)) is not None:
                    self.request.sendall(response)
                    return
                else:
                    upstream.sendall(content)


@contextlib.contextmanager
def start_proxy(upstream_url):
    """Yield a second URL of the server, and an event. While it is set, requests get status 503."""
    endpoint = urlsplit(upstream_url)
    with socketserver.ThreadingTCPServer((endpoint.hostname, 0), ProxyHandler) as server:
        server.daemon_threads = True
        server.upstream_address = (endpoint.hostname, endpoint.port)
        server.outage = threading.Event()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://{endpoint.hostname}:{server.server_address[1]}", server.outage
        finally:
            server.shutdown()


@contextlib.contextmanager
def start_outage_proxy():
    """Use inside `start_s3`. Yield an event; while it is set, all requests get HTTP status 503."""
    with (
        start_proxy(os.environ["AWS_ENDPOINT_URL"]) as (url, outage),
        mock.patch.dict(os.environ, AWS_ENDPOINT_URL=url, AWS_ENDPOINT_URL_S3=url),
    ):
        yield outage


@contextlib.contextmanager
def start_etcd_proxy(etcd):
    """Yield a second route to `etcd`, on which all requests fail while its `outage` is set."""
    with start_proxy(etcd.urls[0]) as (url, outage):
        yield SimpleNamespace(urls=[url], outage=outage)
