"""Which head a job restores, and which one the copies of leaving hosts protect."""

from collections.abc import Mapping

from shardembed.checkpoint.format.ancestry import (
    HeadType,
    build_run_record,
    get_position,
    is_head_of_run,
    is_obsolete,
    select_latest_head,
)
from shardembed.config.run_record import RunRecord


def select_restored_head(
    run: RunRecord,
    stored_head: HeadType | None,
    stored_reported_step: int,
    reported_steps: Mapping[HeadType, int],
) -> HeadType | None:
    """Return the latest head of `run` that continues the one in the metadata store.

    `reported_steps` has the heads of the disks and of `commit.url`, each with the highest step
    that its locations have reported. Of heads that diverge, the one with the highest is selected.
    """
    steps = {
        head: step
        for head, step in reported_steps.items()
        if is_head_of_run(head, run)
        if stored_head is None or is_obsolete(stored_head, head, stored_reported_step)
    }
    min_step = max((min(step, head.step) for head, step in steps.items()), default=-1)
    candidates = (head for head in steps if head.step >= min_step)
    return max(candidates, key=get_position, default=stored_head)


def select_protected_head(
    job_head: HeadType | None, reported_steps: Mapping[HeadType, int]
) -> HeadType | None:
    """Like `select_restored_head`, for the run of `job_head` or, without one, the longest run."""
    if (job_head := job_head or select_latest_head(reported_steps)) is None:
        return None
    return select_restored_head(build_run_record(job_head), job_head, -1, reported_steps)
