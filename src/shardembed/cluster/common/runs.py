"""The refusal of a state directory with the commits of another run."""

from shardembed.checkpoint.format.ancestry import is_location_usable
from shardembed.checkpoint.format.records import CommitHead, Inventory
from shardembed.config.run_record import RunRecord

REFUSAL_METHOD = "refuse_disk"
FROM_COMMIT_COMMAND = "`shardembed resume --from-commit COMMIT_ID`"


def find_disk_refusal(inventory: Inventory, run: RunRecord, head: CommitHead | None) -> str | None:
    """Return why `run`, which is at `head`, must not use the disk of `inventory`."""
    disk_head = inventory.head
    if disk_head is None or is_location_usable(disk_head, inventory.logged_step, run, head):
        return None
    position = (
        f"is at commit {head.commit_id} of step {head.step}, which is not known to continue it"
        if head
        else "has no commit"
    )
    return (
        f"has commit {disk_head.commit_id} of step {disk_head.step} of another run with this job "
        f"ID, and is unchanged. The job {position}. "
        "To join it, use an empty state directory. To continue the directory's commit instead, "
        f"stop all agents and run {FROM_COMMIT_COMMAND}."
    )
