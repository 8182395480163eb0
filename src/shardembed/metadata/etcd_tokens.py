"""The authentication token of an etcd client. See journal/design/operational-faults.md."""

import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future

from shardembed.outages import draw_backoff_seconds


class AttemptError(Exception):
    """One request to one endpoint failed. Another attempt may succeed."""

    def __init__(self, message: str, may_have_applied: bool) -> None:
        super().__init__(message)
        self.may_have_applied = may_have_applied


class TokenCache:
    """Thread-safe. At most one authentication per endpoint is in flight.

    etcd computes a bcrypt hash for each authentication, even if the client has disconnected. So an
    authentication outlives the call that started it, and later calls wait for the same reply.
    """

    def __init__(self, request_token: Callable[[str], str]) -> None:
        self._request_token = request_token
        self._changed = threading.Condition()
        self._token: str | None = None
        self._requests: dict[str, Future[str]] = {}
        self._failure_counts: Counter[str] = Counter()

    def get_cached_token(self) -> str | None:
        return self._token

    def get_token(self, url: str, timeout: float | None) -> str:
        """Return the cached token, or wait up to `timeout` seconds for a new one."""
        with self._changed:
            if self._token:
                return self._token
            if url not in self._requests:
                self._requests[url] = Future()
                threading.Thread(
                    target=self._run_request, args=(url,), name="etcd authentication", daemon=True
                ).start()
            request = self._requests[url]
            if not self._changed.wait_for(lambda: self._token or request.done(), timeout):
                raise AttemptError("authentication is pending", may_have_applied=False)
            try:
                return self._token or request.result()
            except AttemptError as error:
                raise AttemptError(f"authentication: {error}", may_have_applied=False) from error

    def invalidate_token(self, token: str | None) -> None:
        """Discard `token`, unless another thread has already replaced it."""
        with self._changed:
            if self._token == token:
                self._token = None

    def _run_request(self, url: str) -> None:
        if failure_count := self._failure_counts[url]:
            time.sleep(draw_backoff_seconds(failure_count))
        try:
            token = self._request_token(url)
        except Exception as error:
            with self._changed:
                # A request that etcd did not process has cost no hash.
                was_processed = isinstance(error, AttemptError) and error.may_have_applied
                self._failure_counts[url] = failure_count + 1 if was_processed else 0
                self._requests.pop(url).set_exception(error)
                self._changed.notify_all()
        else:
            with self._changed:
                self._token = token
                self._failure_counts.clear()
                self._requests.pop(url).set_result(token)
                self._changed.notify_all()
