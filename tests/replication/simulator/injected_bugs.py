"""Reintroduces the bugs of journal/bugs/ with these anchors, each by an edit of a function."""

import contextlib
import inspect
import textwrap
from typing import NamedTuple

from shardembed.checkpoint.degraded_files import DegradedFiles
from shardembed.checkpoint.directory import DurableFile
from shardembed.checkpoint.format import ancestry
from shardembed.checkpoint.redundancy import retention
from shardembed.cluster.agent import peer_decommission
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.cluster.coordinator.generation import run_selection
from shardembed.cluster.coordinator.rules import adoption, leaving, members, running
from shardembed.redundancy import groups, regrouping
from shardembed.replication import (
    commit_point,
    decommission,
    heads,
    planning,
    runs,
    scheduling,
    state,
)


class Bug(NamedTuple):
    promise: str  # The check of the oracle that must fail.
    first_seed: int  # A search has found it with this one, so the test begins here.
    function: object
    correct_text: str
    faulty_text: str
    prerequisite: "Bug | None" = None  # Removes a later fix that makes this bug harmless.


UNREPAIRED_COMMIT = Bug(
    "tolerance", 22582, DegradedFiles.repair_segments, "and self.is_degraded(f)]", "and False]"
)
NO_SOURCE_RETRY = Bug(
    "notice", 0, planning.allow_suspension, "names & planner.replaceable_names", "False"
)
BUGS = {
    # The four entries under "Lost data" in the README of release 0.4.1.
    "slow-outbound-link-delays-copies": Bug(
        "notice", 2548, commit_point.protect_commits, "result is None and has_receiver", "False"
    ),
    "upgraded-job-waits-at-complete-url": Bug(
        "other_run",
        1019,
        ancestry.is_obsolete,
        "return is_ancestor(other, head)",
        "return is_ancestor(other, head) or (not other.run_id and is_ordered(other, head))",
    ),
    "leaving-host-drops-archived-pieces": Bug(
        "release", 185, runs.find_disk_refusal, "disk_head is None or", "True or"
    ),
    "leaving-members-prevent-repair": Bug(
        "tolerance",
        46,
        planning.build_copy_requests,
        'goal.kind == "repaired"',
        "False",
        UNREPAIRED_COMMIT,
    ),
    "commit-reported-after-failed-repair": UNREPAIRED_COMMIT,  # See journal/design/piece-repair.md.
    "withheld-head-published-after-notice": Bug(
        "publication",
        859,
        commit_point.protect_commits,
        "if state.is_restorable or ",
        "if False and ",
    ),
    "slow-member-delays-hand-over": Bug(
        "publication",
        10,
        commit_point.needs_protection,
        "    holder_ids = {",
        "    return False\n    holder_ids = {",
    ),
    "corrupt-piece-on-remaining-host": Bug(
        "release", 3103, decommission.list_goals, 'Goal("verified", head), ', ""
    ),
    "corrupt-stripe-during-repair": Bug(
        "progress", 41, planning.PieceLocations.__init__, "sizes.pop(piece.name, None)", "pass"
    ),
    "hand-over-protects-other-history": Bug(
        "release", 1156, heads.select_protected_head, "job_head or select_latest", "select_latest"
    ),
    "early-hand-over-ignores-lost-receiver": Bug(
        "release",
        6047,
        state.DecommissionState.is_current,
        " and self.remaining_ids <= remaining_ids",
        "",
    ),
    "early-hand-over-ignores-replacement": Bug(
        "notice", 114161, scheduling.can_hedge, "MAX_RUNNING_ROUND_COUNT", "0", NO_SOURCE_RETRY
    ),
    # This one has no note in journal/bugs/.
    "restore-prefers-head-of-etcd-backup": Bug(
        "progress",
        117,
        heads.select_restored_head,
        "max(candidates,",
        "stored_head or max(candidates,",
    ),
    "etcd-loss-deletes-commit-of-absent-hosts": Bug(
        "other_run", 11, heads.select_restored_head, "if is_head_of_run(head, run)", ""
    ),
    "hand-over-without-coordinator": Bug(
        "notice", 314, decommission.list_goals, "if not state.cluster.is_coordinator:", "if False:"
    ),
    "hand-over-omits-pending-head": Bug(
        "notice",
        7538,
        decommission.list_goals,
        'goals.append(Goal("readable", proposed_head))',
        "pass",
    ),
    "stop-releases-leaving-hosts": Bug(
        "release", 37670, leaving.find_exit_delay, "is_blocked=True", "is_blocked=False"
    ),
}

# The losses of release 0.5.0. They need `generate_extended_schedule`.
EXTENDED_BUGS = {
    "url-setting-counts-as-protection": Bug(
        "notice",
        9,
        commit_point.needs_protection,
        "    holder_ids = {",
        "    if cluster.has_shared_storage:\n        return False\n    holder_ids = {",
    ),
    "snapshots-block-copies": Bug(
        "notice", 45, DurableFile._retry_if_full, "not self._release_space()", "True"
    ),
    "coordinator-of-a-peer-prevents-copies": Bug(
        "notice",
        53,
        peer_decommission.select_driver_id,
        "(len(names) == 1 and None not in names)",
        "names != {None}",
    ),
    "replaced-coordinator-ends-the-job": Bug(
        "release", 36, leaving.find_exit_delay, "observation.awaits_peer_copies", "False"
    ),
    "head-published-before-peer-copies": Bug(
        "publication",
        3,
        commit_point.protect_commits,
        "elif cluster.awaits_peer_copies",
        "elif False",
    ),
}


# They need `generate_membership_schedule`.
MEMBERSHIP_BUGS = {
    "members-in-one-domain": Bug(
        "members", 90, members.select_members, "if not policy.has_shared_storage:", "if False:"
    ),
    "later-spare-protects-no-domain": Bug(
        "members", 265, running.decide_during_generation, " and not protects_domain", ""
    ),
    "failed-disks-stay-members": Bug(
        "progress",
        11,
        members.select_members,
        "len(working) >= policy.required_host_count",
        "False",
    ),
    "refilled-group-is-unsafe": Bug(
        "tolerance", 28, regrouping.refill_groups, "if is_safe(option, policy)", "if True"
    ),
    "round-robin-groups": Bug("tolerance", 47, groups.build_groups, "% period %", "%"),
}

# This check refuses an outdated head too, in every generation.
NO_CHECK_OF_LATER_FILES = Bug(
    "order", 0, retention.get_proven_sequence, "for name in names", "for name in ()"
)
# They need `generate_adoption_schedule`.
ADOPTION_BUGS = {
    "adoption-waits-for-absent-members": Bug(
        "departure",
        77,
        adoption.decide_adoption,
        " and not any(b.is_leaving for b in connected)",
        "",
    ),
    "adoption-waits-for-stalled-store": Bug(
        "further_loss",
        75,
        running.decide_during_generation,
        "departure or Continue()",
        "Continue()",
    ),
    "adoption-aborts-decommission": Bug(
        "further_loss",
        931,
        adoption.decide_adoption,
        "observation.decommission.is_running",
        "False",
    ),
    "adoption-without-fence": Bug(
        "order", 23, JobMetadata.adopt_generation, "generation.term + 1", "generation.term"
    ),
    "adoption-of-outdated-head": Bug(
        "order",
        22,
        run_selection.check_adoptable,
        "selection.head != head or ",
        "",
        NO_CHECK_OF_LATER_FILES,
    ),
}


@contextlib.contextmanager
def inject_bug(bug):
    """Replace the code object, so that every module that has imported the function has the bug."""
    source, code = textwrap.dedent(inspect.getsource(bug.function)), bug.function.__code__
    assert source.count(bug.correct_text) == 1, f"{code.co_name} lacks {bug.correct_text!r}"
    definitions = {}
    exec(source.replace(bug.correct_text, bug.faulty_text), bug.function.__globals__, definitions)
    bug.function.__code__ = definitions[code.co_name].__code__
    try:
        with inject_bug(bug.prerequisite) if bug.prerequisite else contextlib.nullcontext():
            yield
    finally:
        bug.function.__code__ = code
