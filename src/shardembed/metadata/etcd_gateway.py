"""Requests to the v3 JSON gateway of an etcd cluster: failover, timeouts, TLS, authentication."""

import contextlib
import itertools
import json
import time
from collections.abc import Generator, Iterator, Sequence
from typing import Any

import httpx

from shardembed.errors import InvalidJobError
from shardembed.metadata.etcd_tls import EtcdTls, create_tls_context
from shardembed.metadata.etcd_tokens import AttemptError, TokenCache
from shardembed.metadata.store import LeaseExpiredError, MetadataUnavailableError

# The first timeout of a repeatable request. It doubles after each round over all endpoints.
FIRST_ATTEMPT_SECONDS = 1.0
RETRY_SECONDS = 0.1
# etcd hashes the passwords of all hosts that start together before it answers most of them.
AUTHENTICATION_TIMEOUT = httpx.Timeout(120.0, connect=8.0)
# A member without a leader then refuses a request before proposing it, and ends a watch.
REQUIRE_LEADER_HEADERS = {"Grpc-Metadata-hasleader": "true"}
# gRPC status codes.
INVALID_ARGUMENT, NOT_FOUND, PERMISSION_DENIED, FAILED_PRECONDITION = 3, 5, 7, 9
UNAUTHENTICATED = 16
NO_SPACE_MESSAGE = "database space exceeded"
# Their code is UNAVAILABLE before etcd 3.6, and FAILED_PRECONDITION from then on.
UNREADY_MEMBER_MESSAGES = ("rpc not supported for learner", "etcdserver: not capable")
# A simple token contains a Raft index, and etcd blocks a request until it has reached that index.
# A restore resets the index. So a token is discarded if a call with it has timed out for this long.
BLOCKED_TOKEN_SECONDS = 5.0


def normalize_url(text: str, has_tls: bool) -> str:
    """As in etcdctl, `host:port` is accepted. TLS files never combine with a plain connection."""
    schemes = ["https"] if has_tls else ["http", "https"]
    text = text.strip()
    with contextlib.suppress(httpx.InvalidURL, UnicodeError):
        url = httpx.URL(text if "://" in text else f"{schemes[0]}://{text}")
        has_valid_port = url.port is None or 0 < url.port < 2**16
        if (
            url.scheme in schemes
            and url.host.encode("idna")
            and has_valid_port
            and not url.userinfo
        ):
            return str(url).rstrip("/")
    raise InvalidJobError(
        f"the etcd URL {text.rpartition('@')[2]!r} must be {' or '.join(schemes)}://HOST:PORT"
    )


class EtcdGateway:
    """Thread-safe. All requests go to one endpoint until it fails."""

    def __init__(
        self, urls: Sequence[str], tls: EtcdTls | None, auth: tuple[str, str] | None, timeout: float
    ) -> None:
        self._urls = [normalize_url(url, any(tls or ())) for url in urls]
        if not self._urls:
            raise InvalidJobError("the list of etcd URLs is empty")
        self._auth = auth
        self._timeout = timeout
        self._url_index = 0
        self._has_written = False
        self._tokens = TokenCache(self._request_token)
        # The environment's proxy settings are for the internet, not for the cluster's network.
        self._client = httpx.Client(
            verify=create_tls_context(tls or EtcdTls()),
            headers=REQUIRE_LEADER_HEADERS,
            trust_env=False,
        )

    def send_request(self, path: str, body: dict[str, Any], is_repeatable: bool = True) -> Any:
        """Try endpoints until the timeout. Repeat other requests only if they were not applied."""
        start_time, token = time.monotonic(), self._tokens.get_cached_token()
        deadline = start_time + self._timeout
        errors: dict[str, str] = {}
        for attempt_index in itertools.count():
            round_index, position = divmod(attempt_index, len(self._urls))
            if round_index and not position:
                # Later, etcd's certificate may be renewed before the file of its authority.
                if not self._has_written and all(
                    "CERTIFICATE_VERIFY_FAILED" in error for error in errors.values()
                ):
                    raise InvalidJobError(f"cannot verify the certificate of etcd: {errors}")
                time.sleep(RETRY_SECONDS)
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                break
            short_seconds = min(remaining_seconds, FIRST_ATTEMPT_SECONDS * 2 ** min(round_index, 8))
            read_seconds = short_seconds if is_repeatable else remaining_seconds
            url = self._urls[self._url_index]
            try:
                timeout = httpx.Timeout(read_seconds, connect=short_seconds)
                # Reading the whole response keeps the connection reusable.
                reply, *_ = self._iterate_replies(url, path, body, timeout)
                self._has_written |= not is_repeatable
                return reply
            except AttemptError as error:
                errors[url] = str(error)
                is_slow = time.monotonic() - start_time > BLOCKED_TOKEN_SECONDS
                if is_slow and isinstance(error.__cause__, httpx.ReadTimeout):
                    self._tokens.invalidate_token(token)
                self._skip_endpoint(url)
                if error.may_have_applied and not is_repeatable:
                    break
        reasons = "; ".join(f"{url}: {error}" for url, error in errors.items())
        raise MetadataUnavailableError(f"etcd did not complete {path} ({reasons})")

    def wait_for_event(self, create_request: dict[str, Any], timeout: float) -> bool:
        """Return whether a watch reports an event or a compaction before `timeout` or a failure."""
        url = self._urls[self._url_index]
        body = {"create_request": create_request}
        replies = self._iterate_replies(url, "watch", body, httpx.Timeout(max(timeout, 0.05)))
        try:
            with contextlib.closing(replies):
                for reply in replies:
                    if "events" in reply or "compact_revision" in reply:
                        return True
                    if reply.get("canceled"):  # If the token expired, the next read renews it.
                        break
        except AttemptError as error:
            if isinstance(error.__cause__, httpx.ReadTimeout):
                return False
            self._skip_endpoint(url)
        time.sleep(max(0, min(timeout, RETRY_SECONDS)))
        return False

    def close(self) -> None:
        self._client.close()

    def _skip_endpoint(self, url: str) -> None:
        if self._urls[self._url_index] == url:
            self._url_index = (self._url_index + 1) % len(self._urls)

    def _iterate_replies(
        self, url: str, path: str, body: dict[str, Any], timeout: httpx.Timeout
    ) -> Generator[Any, None, None]:
        token = self._tokens.get_token(url, timeout.connect) if self._auth else None
        yield from self._post_body(url, path, body, timeout, token)

    def _request_token(self, url: str) -> str:
        assert self._auth
        body = {"name": self._auth[0], "password": self._auth[1]}
        reply, *_ = self._post_body(url, "auth/authenticate", body, AUTHENTICATION_TIMEOUT, None)
        return reply["token"]

    def _post_body(
        self, url: str, path: str, body: dict[str, Any], timeout: httpx.Timeout, token: str | None
    ) -> Iterator[Any]:
        """Yield at least one reply, or raise."""
        if self._client.is_closed:
            raise MetadataUnavailableError("the etcd client is closed")
        headers = {"Authorization": token} if token else {}
        reply = None
        try:
            with self._client.stream(
                "POST", f"{url}/v3/{path}", json=body, headers=headers, timeout=timeout
            ) as response:
                for line in filter(None, response.iter_lines()):
                    reply = self._decode_reply(url, response.status_code, line, token)
                    yield reply
        except httpx.HTTPError as error:
            was_sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
            raise AttemptError(f"{type(error).__name__}: {error}", was_sent) from error
        if reply is None:
            raise AttemptError(f"HTTP {response.status_code} with no body", may_have_applied=True)

    def _decode_reply(self, url: str, status_code: int, line: str, token: str | None) -> Any:
        reply = {}
        with contextlib.suppress(ValueError, TypeError):
            reply = dict(json.loads(line))
        # A streaming method wraps each reply in "result", and its status in "error".
        if status_code == httpx.codes.OK and "header" in reply.get("result", reply):
            return reply.get("result", reply)
        status = reply["error"] if isinstance(reply.get("error"), dict) else reply
        code, message = status.get("grpc_code", status.get("code")), status.get("message", line)
        if self._auth and (code == UNAUTHENTICATED or "revision of auth store is old" in message):
            self._tokens.invalidate_token(token)
            raise AttemptError(message, may_have_applied=False)
        if any(text in message for text in UNREADY_MEMBER_MESSAGES):
            raise AttemptError(message, may_have_applied=False)
        if NO_SPACE_MESSAGE in message:
            raise MetadataUnavailableError(
                f"etcd at {url} refuses writes because of its NOSPACE alarm ({NO_SPACE_MESSAGE}). "
                "Run `etcdctl compact REVISION`, `etcdctl defrag` and `etcdctl alarm disarm`"
            )
        if code == NOT_FOUND and "lease" in message:
            raise LeaseExpiredError(message)
        if code in (INVALID_ARGUMENT, PERMISSION_DENIED, FAILED_PRECONDITION) or (
            code is None and status_code in (httpx.codes.BAD_REQUEST, httpx.codes.NOT_FOUND)
        ):
            reason = f"etcd at {url} refused a request: {message[:300]}"
            if code is None and status_code == httpx.codes.NOT_FOUND:
                reason += ". Its JSON gateway is required: set `enable-grpc-gateway: true`"
            if self._has_written and code != PERMISSION_DENIED:
                # The settings have worked, so etcd has changed, as it does during a restore.
                self._tokens.invalidate_token(token)
                raise AttemptError(reason, may_have_applied=False)
            raise InvalidJobError(reason)
        raise AttemptError(message[:300], may_have_applied=message != "etcdserver: no leader")
