"""The interface of the metadata stores: a linearizable key-value store with leases."""

from collections.abc import Collection, Mapping
from typing import NamedTuple, Protocol

from shardembed.errors import RecoverableError, ShardembedError

ROOT_PREFIX = "/shardembed/"
# The defaults of etcd are 128 operations and 1.5 MiB. Both stores enforce the same limits.
MAX_OPERATION_COUNT = 128
MAX_TRANSACTION_BYTES = 1_400_000


class MetadataUnavailableError(RecoverableError):
    """The store did not answer. A write may have been applied, or may still be applied later."""


class LeaseExpiredError(RecoverableError):
    """The lease of a transaction no longer exists. The transaction was not applied."""


class Entry(NamedTuple):
    value: bytes
    # The store revision at which the key was last written. It is positive.
    revision: int


class MetadataStore(Protocol):
    """All methods are thread-safe and may raise MetadataUnavailableError."""

    def get(self, key: str) -> Entry | None: ...

    def list_prefix(self, prefix: str) -> dict[str, Entry]:
        """Return all entries whose key starts with `prefix`, at one revision, sorted by key."""

    def get_revision(self) -> int:
        """Return the store revision. Call it before the reads that precede `wait_for_change`."""

    def get_term(self) -> int:
        """Return the store's election term. Each election restarts all leases."""

    def transact(
        self,
        comparisons: Mapping[str, int],
        puts: Mapping[str, bytes],
        deletes: Collection[str] = (),
        lease: int | None = None,
    ) -> bool:
        """Apply `puts` and `deletes` atomically and durably if all `comparisons` hold.

        `comparisons` maps a key to its expected revision, or to 0 if it must be absent. The keys of
        `puts` are deleted when `lease` ends; if it has already ended, LeaseExpiredError is raised.
        """

    def grant_lease(self, seconds: float) -> int:
        """Return a new lease ID. etcd rounds `seconds` up to a whole number of at least 2."""

    def renew_lease(self, lease: int) -> float:
        """Restart `lease`. Return the seconds that the store has granted, or 0 if it has ended."""

    def revoke_lease(self, lease: int) -> None:
        """End `lease`, if it still exists, and delete its keys."""

    def wait_for_change(self, prefix: str, revision: int, timeout: float) -> bool:
        """Wait until a key that starts with `prefix` is written or deleted after `revision`.

        Return False after `timeout` seconds. The result is only a hint: read again in both cases.
        """

    def close(self) -> None: ...


def check_transaction(
    comparisons: Mapping[str, int], puts: Mapping[str, bytes], deletes: Collection[str]
) -> None:
    """Refuse a transaction that etcd would refuse."""
    operation_count = max(len(comparisons), len(puts) + len(deletes))
    byte_count = sum(len(key) for key in (*comparisons, *puts, *deletes))
    byte_count += sum(len(value) for value in puts.values())
    if operation_count > MAX_OPERATION_COUNT or byte_count > MAX_TRANSACTION_BYTES:
        raise ShardembedError(
            f"a metadata transaction has {operation_count} operations and {byte_count} bytes; "
            f"the limits are {MAX_OPERATION_COUNT} and {MAX_TRANSACTION_BYTES}"
        )
    if duplicate_keys := sorted(puts.keys() & set(deletes)):
        raise ValueError(f"the keys {duplicate_keys} are in both puts and deletes")
