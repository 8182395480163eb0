"""A read-only S3 bucket in this process, with arbitrary keys and replies that a test can alter."""

import contextlib
import dataclasses
import hashlib
import http.server
import threading
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

import pytest

PAGE_SIZE = 2


@dataclasses.dataclass
class Reply:
    operation: str  # "HEAD", "GET" or "LIST"
    key: str
    status: int
    body: bytes
    headers: dict

    def set_error(self, status, code):
        self.status, self.headers = status, {}
        self.body = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


def get_entity_tag(content):
    return f'"{hashlib.md5(content).hexdigest()}"'


def encode_page(objects, query):
    prefix, token = query.get("prefix", ""), query.get("continuation-token", "")
    suffixes = (key[len(prefix) :].partition("/") for key in objects if key.startswith(prefix))
    items = sorted({(prefix + name + slash, bool(slash)) for name, slash, _ in suffixes})
    start = int(token or 0)
    stop = start + min(PAGE_SIZE, int(query.get("max-keys", PAGE_SIZE)))
    text = f"<IsTruncated>{str(stop < len(items)).lower()}</IsTruncated>"
    text += f"<NextContinuationToken>{stop}</NextContinuationToken>" * (stop < len(items))
    for key, is_prefix in items[start:stop]:
        text += (
            f"<CommonPrefixes><Prefix>{escape(key)}</Prefix></CommonPrefixes>"
            if is_prefix
            else f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size>"
            f"<ETag>{get_entity_tag(objects[key])}</ETag>"
            "<LastModified>2024-03-01T00:00:00.250Z</LastModified></Contents>"
        )
    return f"<ListBucketResult>{text}</ListBucketResult>".encode()


class BucketHandler(http.server.BaseHTTPRequestHandler):
    """Like some gateways, it ends a body by closing the connection, without Content-Length."""

    def create_reply(self):
        url, objects = urlsplit(self.path), self.server.objects
        query, key = dict(parse_qsl(url.query)), unquote(url.path)[len("/bucket/") :]
        if "list-type" in query:
            return Reply("LIST", query.get("prefix", ""), 200, encode_page(objects, query), {})
        content = objects.get(key, b"")
        headers = {
            "ETag": get_entity_tag(content),
            "Last-Modified": "Fri, 01 Mar 2024 00:00:00 GMT",
        }
        reply = Reply(self.command, key, 200, content, headers)
        if key and key not in objects:
            reply.set_error(404, "NoSuchKey")
        elif self.command == "HEAD":
            headers["Content-Length"] = str(len(content))
        elif text := self.headers.get("Range"):
            first, last = map(int, text.removeprefix("bytes=").split("-"))
            reply.status, reply.body = 206, content[first : last + 1]
            if not reply.body:
                reply.set_error(416, "InvalidRange")
        return reply

    def send_reply(self):
        reply = self.create_reply()
        self.server.alter_reply(reply)
        self.server.replies.append(reply)
        with contextlib.suppress(OSError):
            self.send_response(reply.status)
            for name, value in reply.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply.body * (self.command != "HEAD"))

    do_GET = do_HEAD = send_reply

    def log_message(self, *arguments):
        pass


class BucketServer(http.server.ThreadingHTTPServer):
    request_queue_size = 128


@contextlib.contextmanager
def start_scripted_s3():
    """Yield the server of `s3://bucket`. Tests set its `objects` and `alter_reply`.

    All objects have the same modification time.
    """
    with (
        BucketServer(("127.0.0.1", 0), BucketHandler) as server,
        pytest.MonkeyPatch.context() as monkeypatch,
    ):
        server.objects, server.replies, server.alter_reply = {}, [], lambda reply: None
        endpoint = f"http://127.0.0.1:{server.server_port}"
        for name, value in {
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_ENDPOINT_URL_S3": endpoint,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "no_proxy": "127.0.0.1",
        }.items():
            monkeypatch.setenv(name, value)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
