"""The errors of commits and restores."""

from shardembed.errors import InvalidJobError, RecoverableError


class CommitUnavailableError(RecoverableError):
    """A file of the last commit cannot be read or reconstructed from the reachable hosts."""


class UnknownStartTimeError(CommitUnavailableError):
    """Two heads cannot be compared, since the start time of one is only in a missing manifest."""


class CommitReplacedError(RecoverableError):
    """A running job deleted the files of a commit that a reader could not pin."""


class CommitWriteError(RecoverableError):
    """A commit could not be written with its full redundancy. The previous commit is intact."""

    def __init__(self, message: str, address: str | None = None) -> None:
        super().__init__(message)
        self.address = address  # Of the host whose disk has failed.


class RunSupersededError(InvalidJobError):
    """A later run of the job has taken over `commit.url`. This one must not be restarted."""


class DigestMismatchError(RecoverableError):
    """The rows in memory differ from those that were committed."""


class LocalSnapshotError(RecoverableError):
    """A local snapshot could not be loaded, and has been deleted. The commit is unaffected."""


class CorruptFileError(RecoverableError):
    """A commit file is missing, unreadable or invalid. Another copy may be intact."""
