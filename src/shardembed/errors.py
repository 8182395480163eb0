"""Exception types. The type determines the exit status and whether the job recovers."""

# EX_TEMPFAIL of sysexits.h: the same command, run again, resumes the job.
RESUMABLE_EXIT_STATUS = 75
# PyTorch raises RuntimeError with these texts instead of MemoryError.
ALLOCATION_ERROR_TEXTS = ("DefaultCPUAllocator:", "std::bad_alloc")


class ShardembedError(Exception):
    """An error with a message for the user. It ends the job unless it is a RecoverableError."""

    exit_status = 1


class InvalidJobError(ShardembedError):
    """The job file, a command line option or the model is invalid."""

    exit_status = 2


class ModelAllocationError(InvalidJobError):
    """PyTorch cannot allocate memory for the model's code. In a generation, it is a host fault."""


class InvalidInputError(ShardembedError):
    """An input file is unreadable or contains an invalid value."""

    exit_status = 2


class QualityGateError(ShardembedError):
    """The model is worse than `export.max_log_loss_increase` allows, and was not published."""

    exit_status = 3

    def __init__(self, message: str, summary: dict[str, object] | None = None) -> None:
        super().__init__(message)
        self.summary = summary


class JobStoppedError(ShardembedError):
    """An agent was started after `shardembed stop` and before `shardembed resume`."""

    exit_status = 4


class NumericError(ShardembedError):
    """A tensor is not finite, or is outside the range in which sums are exact."""


class RecoverableError(ShardembedError):
    """A fault after which training resumes from the last commit in a new generation."""

    exit_status = RESUMABLE_EXIT_STATUS


class AbortedError(RecoverableError):
    """Another thread canceled the operation."""


class PeerError(RecoverableError):
    """Another host is unreachable or sent an invalid frame."""

    def __init__(self, message: str, host_index: int | None = None) -> None:
        super().__init__(message)
        self.host_index = host_index


class InvalidMessageError(PeerError):
    """A message has a valid checksum but invalid contents, so its sender's memory is in doubt."""


class WorkerError(RecoverableError):
    """A worker process exited or made no progress."""


class ReplicaMismatchError(RecoverableError):
    """The checksum of a replica differs from that of the owning shards."""
