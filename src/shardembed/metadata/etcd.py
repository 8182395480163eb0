"""The metadata store of a cluster of machines: etcd 3.4 or later.

In the JSON gateway, bytes are base64, 64-bit integers are strings, and default values are omitted.
"""

import base64
import contextlib
import math
from collections.abc import Collection, Mapping, Sequence
from typing import Any

from shardembed.errors import ShardembedError
from shardembed.metadata.etcd_gateway import EtcdGateway
from shardembed.metadata.etcd_tls import EtcdTls
from shardembed.metadata.store import ROOT_PREFIX, Entry, LeaseExpiredError, check_transaction
from shardembed.system.threads import start_thread

__all__ = ["EtcdStore", "EtcdTls"]

PAGE_ENTRY_COUNT = 500
COMPACTION_INTERVAL_REVISIONS = 1000
# A paged listing needs its first revision, while thousands of agents may register.
RETAINED_REVISION_COUNT = 10_000


def encode_bytes(value: bytes) -> str:
    return base64.b64encode(value).decode()


def encode_key(key: str) -> str:
    return encode_bytes(key.encode())


def encode_prefix_range(prefix: str) -> dict[str, str]:
    # UTF-8 has no byte 0xFF, so the last byte can be incremented. A range_end of 0 is unbounded.
    start = prefix.encode()
    stop = start[:-1] + bytes([start[-1] + 1]) if start else b"\0"
    return {"key": encode_bytes(start or b"\0"), "range_end": encode_bytes(stop)}


def decode_entries(reply: dict[str, Any]) -> dict[str, Entry]:
    return {
        base64.b64decode(item["key"]).decode(): Entry(
            base64.b64decode(item.get("value", "")), int(item["mod_revision"])
        )
        for item in reply.get("kvs", ())
    }


class EtcdStore:
    """A MetadataStore. `auth` is a user name and a password. A call takes at most `timeout`."""

    def __init__(
        self,
        urls: Sequence[str],
        tls: EtcdTls | None = None,
        auth: tuple[str, str] | None = None,
        timeout: float = 8.0,
    ) -> None:
        self._gateway = EtcdGateway(urls, tls, auth, timeout)

    def get(self, key: str) -> Entry | None:
        reply = self._gateway.send_request("kv/range", {"key": encode_key(key)})
        return decode_entries(reply).get(key)

    def list_prefix(self, prefix: str) -> dict[str, Entry]:
        request: dict[str, Any] = {**encode_prefix_range(prefix), "limit": PAGE_ENTRY_COUNT}
        entries: dict[str, Entry] = {}
        while True:
            reply = self._gateway.send_request("kv/range", request)
            entries |= decode_entries(reply)
            if not reply.get("more"):
                return entries
            request["key"] = encode_key(next(reversed(entries)) + "\0")
            request.setdefault("revision", reply["header"]["revision"])

    def get_revision(self) -> int:
        return self._read_header_field("revision")

    def get_term(self) -> int:
        return self._read_header_field("raft_term")

    def _read_header_field(self, name: str) -> int:
        # An empty transaction needs no permission for any key.
        return int(self._gateway.send_request("kv/txn", {})["header"][name])

    def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        deletes: Collection[str] = (),
        lease: int | None = None,
    ) -> bool:
        check_transaction(comparisons, puts, deletes)
        compare = [
            {"key": encode_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}
            for key, revision in comparisons.items()
        ]
        put_requests = [
            {"key": encode_key(key), "value": encode_bytes(value), "lease": str(lease or 0)}
            for key, value in puts.items()
        ]
        operations: list[dict[str, Any]] = [{"request_put": put} for put in put_requests]
        operations += [{"request_delete_range": {"key": encode_key(key)}} for key in deletes]
        if is_read_only := not operations:
            # etcd evaluates a transaction without any operation on possibly stale local state.
            operations = [{"request_range": {"key": encode_key(key)}} for key in comparisons]
        request = {"compare": compare, "success": operations}
        reply = self._gateway.send_request("kv/txn", request, is_read_only)
        is_applied, revision = reply.get("succeeded", False), int(reply["header"]["revision"])
        # Each put has its own revision, so one of all clients compacts per interval.
        if is_applied and puts and revision % COMPACTION_INTERVAL_REVISIONS == 0:
            start_thread("compaction", self._compact_history, revision - RETAINED_REVISION_COUNT)
        return is_applied

    def _compact_history(self, revision: int) -> None:
        """Free the revisions before `revision`, unless etcd has keys of another application.

        etcd keeps all revisions by default, and refuses writes once they fill its space quota.
        """
        # The user may lack the permission, or etcd may have compacted a later revision itself.
        with contextlib.suppress(ShardembedError):
            request = {**encode_prefix_range(""), "count_only": True}
            total = self._gateway.send_request("kv/range", request)
            request |= {**encode_prefix_range(ROOT_PREFIX), "revision": total["header"]["revision"]}
            own = self._gateway.send_request("kv/range", request)
            if revision > 0 and own.get("count") == total.get("count"):
                self._gateway.send_request("kv/compaction", {"revision": revision}, False)

    def grant_lease(self, seconds: float) -> int:
        # A repeated request can leave a second lease without keys, which expires.
        return int(self._gateway.send_request("lease/grant", {"TTL": math.ceil(seconds)})["ID"])

    def renew_lease(self, lease: int) -> float:
        reply = self._gateway.send_request("lease/keepalive", {"ID": str(lease)})
        return max(0, int(reply.get("TTL", 0)))

    def revoke_lease(self, lease: int) -> None:
        with contextlib.suppress(LeaseExpiredError):
            self._gateway.send_request("lease/revoke", {"ID": str(lease)})

    def wait_for_change(self, prefix: str, revision: int, timeout: float) -> bool:
        request = {**encode_prefix_range(prefix), "start_revision": str(revision + 1)}
        return self._gateway.wait_for_event(request, timeout)

    def close(self) -> None:
        self._gateway.close()
