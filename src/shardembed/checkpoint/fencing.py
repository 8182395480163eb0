"""Fences the earlier runs of a job at `commit.url`. See journal/design/run-fencing.md.

A run publishes its token before it reads the head, and compares tokens after it has written a head.
So either the successor restores that head, or its writer neither reports it nor deletes a file.
"""

import re
import secrets
from collections.abc import Iterable
from typing import NamedTuple

from shardembed.checkpoint.errors import CommitUnavailableError, RunSupersededError
from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.format.names import get_job_tag

# The fields are the job's tag, the run's token and a generation of the run. The files are empty.
# They are never deleted, because a concurrent listing could then miss both an old and a new one.
FENCE_PATTERN = re.compile(r"fence-([0-9a-f]{8})-r([0-9]+)-([0-9a-f]+)-g([0-9]+)")


class RunToken(NamedTuple):
    """Only the run with the greatest token may commit."""

    number: int
    nonce: str


def list_fences(store: ManagedFileStore, job_id: str) -> list[tuple[RunToken, int]]:
    """Return the token and the generation of each fence file of `job_id`."""
    matches, job_tag = map(FENCE_PATTERN.fullmatch, store.list_files()), get_job_tag(job_id)
    return [
        (RunToken(int(match[2]), match[3]), int(match[4]))
        for match in matches
        if match and match[1] == job_tag
    ]


def publish_fence(store: ManagedFileStore, job_id: str, token: RunToken, generation: int) -> str:
    name = f"fence-{get_job_tag(job_id)}-r{token.number}-{token.nonce}-g{generation}"
    store.publish_file(name, b"")
    return name


def create_run_token(fences: Iterable[tuple[RunToken, int]]) -> RunToken:
    """Return a token that supersedes `fences` once it is published."""
    return RunToken(max((token.number for token, _ in fences), default=0) + 1, secrets.token_hex(8))


def read_fences(store: ManagedFileStore, job_id: str) -> list[tuple[RunToken, int]]:
    """Like `list_fences`, but raise CommitUnavailableError."""
    try:
        return list_fences(store, job_id)
    except OSError as error:
        raise CommitUnavailableError(f"cannot list {store.location}: {error}") from error


def acquire_run_token(store: ManagedFileStore, job_id: str) -> RunToken:
    token = create_run_token(list_fences(store, job_id))
    publish_fence(store, job_id, token, 0)
    return token


class RunFence:
    def __init__(self, store: ManagedFileStore, job_id: str, token: RunToken) -> None:
        self._store = store
        self._job_id = job_id
        self._token = token
        # A head of one of these generations may still appear, however late.
        self.other_generations: frozenset[int] = frozenset()

    def register_generation(self, generation: int) -> str:
        """Return its fence's name. Call before `generation` writes a file.

        It must exceed all `other_generations`.
        """
        try:
            name = publish_fence(self._store, self._job_id, self._token, generation)
        except OSError as error:
            message = f"cannot write to {self._store.location}: {error}"
            raise CommitUnavailableError(message) from error
        self.other_generations = self._list_other_generations()
        return name

    def check_token(self) -> None:
        """Raise RunSupersededError if another run has a greater token."""
        self._list_other_generations()

    def _list_other_generations(self) -> frozenset[int]:
        fences = read_fences(self._store, self._job_id)
        if any(token > self._token for token, _ in fences):
            raise RunSupersededError(
                f"A later run has resumed the job {self._job_id!r} at commit.url "
                f"{self._store.location} with another state directory or etcd cluster, so this "
                "run has ended. Jobs that share a commit.url need different job IDs."
            )
        return frozenset(generation for token, generation in fences if token != self._token)
