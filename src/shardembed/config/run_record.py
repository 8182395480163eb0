"""The record of a run: all commits of a job that continue one start. See docs/commit-format.md."""

from msgspec import Struct

from shardembed.config.deadline import Deadline


class RunRecord(Struct, frozen=True, kw_only=True):
    run_id: str
    # The commit that the run began with, if `resume --from-commit` or a conversion created it.
    base_commit_id: str = ""
    # Whether earlier heads without a `run_id` are declared to precede that commit.
    includes_unidentified_heads: bool = False
    # That of the latest generation. Empty unless the run was created without a commit.
    job_fingerprint: str = ""
    # Of the initial values that `job_fingerprint` omits: a warm start's or a factory's.
    initial_model_hash: str = ""
    deadline: Deadline | None = None  # Used until the first commit, which stores it.
    commit_location_id: str | None = None  # Of `commit.url`.


class RunIdentity(Struct, frozen=True):
    """What all attempts of a run share, and by which an output records it. See `run_outcome`."""

    result_keys: tuple[str, ...]
    run_keys: tuple[str, ...] = ()
    work_keys: tuple[str, ...] = ()
    run_name: str | None = None
