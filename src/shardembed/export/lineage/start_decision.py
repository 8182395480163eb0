"""Whether a new run trains, has already been done, or is refused. See docs/warm-start.md."""

from typing import Literal, NamedTuple

from msgspec.structs import replace

from shardembed.export.lineage.run_outcome import (
    find_run_outcome,
    is_run_withdrawn,
    is_unnamed_run_withdrawn,
)
from shardembed.export_format.index import Publication
from shardembed.export_format.provenance import Ancestor, Provenance

StartDecision = Literal[
    "train",
    "finished",
    "key_in_warm_start",
    "name_in_warm_start",
    "withdrawn",
    "replaced",
    "repeated_file",
    "unknown_files",
    "unknown_withdrawals",
]

NAME_LINE = 'run_name = "NEW_NAME"'
NAME_REMEDY = f"set a new training.run_name, such as the date: add {NAME_LINE} to [training]"
REPEAT_REMEDY = (
    "set data.allow_repeated_files = true and a new training.run_name, such as the date: add "
    f"allow_repeated_files = true to [data] and {NAME_LINE} to [training]"
)
ROLLBACK_REMEDY = "start from the export before it, for example after `shardembed rollback`"
SAME_RUN = "a run with the same settings and training files"


class StartFacts(NamedTuple):
    provenance: Provenance  # Of the new run, with its ancestors.
    has_steps: bool = True
    # The lineage of the published export. Empty if there is none, or if one of its files is absent.
    published: tuple[Ancestor, ...] = ()
    publication: Publication | None = None
    # Both are unset with `data.allow_repeated_files`.
    repeated_url: str | None = None
    has_unknown_files: bool = False
    stops_at_deadline: bool = False
    is_resumed: bool = False
    has_new_evaluation: bool = False  # The published export was not evaluated on the run's data.


def find_own_ancestors(provenance: Provenance) -> list[Ancestor]:
    run_keys = provenance.list_run_keys()
    return [ancestor for ancestor in provenance.ancestors if ancestor.run_key in run_keys]


def find_result(facts: StartFacts) -> Ancestor | None:
    """Return the member of the published lineage that is the result of an earlier attempt."""
    run, published = facts.provenance, facts.published
    # A warm start without steps applies no sample, so it may return to earlier settings.
    is_relabeling = bool(run.ancestors) and not facts.has_steps
    own_ancestors = find_own_ancestors(run)
    if is_relabeling:
        own_ancestors = [each for each in run.ancestors[:1] if each.run_key == run.run_key]
    finished_keys = {each.result_key for each in own_ancestors if each.exported_step is None}
    finished_keys.add(run.list_result_keys()[0])
    candidates = published[: 1 if is_relabeling else None]
    return next((each for each in candidates if each.result_key in finished_keys), None)


def decide_start(facts: StartFacts) -> StartDecision:
    """The first condition that holds decides."""
    run, published, publication = facts.provenance, facts.published, facts.publication
    is_relabeling, own_ancestors = (
        bool(run.ancestors) and not facts.has_steps,
        find_own_ancestors(run),
    )
    if result := find_result(facts):
        # A run that does not start from its own result computes it again, for its new metrics.
        is_repeatable = result == published[0] and not own_ancestors
        return "train" if facts.has_new_evaluation and is_repeatable else "finished"
    if facts.has_steps and own_ancestors:
        return "key_in_warm_start"
    if facts.has_steps and run.run_name in {each.run_name for each in run.ancestors} - {None}:
        return "name_in_warm_start"
    if publication and (
        is_run_withdrawn(run.get_identity(), publication)
        or is_unnamed_run_withdrawn(run, publication)
    ):
        return "withdrawn"
    # More steps from a run's own commit are no retry, although they keep its name.
    identity = replace(run.get_identity(), run_name=None if facts.is_resumed else run.run_name)
    outcome = publication and find_run_outcome(identity, published, publication)
    if outcome in ("continued", "replaced") and not is_relabeling:
        return "replaced"
    if facts.repeated_url:
        return "repeated_file"
    if facts.has_unknown_files:
        return "unknown_files"
    needs_name = publication and publication.has_unkeyed_markers and facts.stops_at_deadline
    return "unknown_withdrawals" if needs_name and run.run_name is None else "train"


def select_withdrawal_remedy(provenance: Provenance, publication: Publication | None) -> str:
    """A name alone does not distinguish a new run from the retry of one that had none."""
    is_unnamed = provenance.run_name is None or (
        publication and is_unnamed_run_withdrawn(provenance, publication)
    )
    return REPEAT_REMEDY if is_unnamed else NAME_REMEDY


def describe_refusal(decision: StartDecision, facts: StartFacts, output_url: str | None) -> str:
    repetition = f"To train on them again, {REPEAT_REMEDY}."
    name = facts.provenance.run_name
    same_run = f'a run with training.run_name = "{name}"' if name else SAME_RUN
    match decision:
        case "key_in_warm_start":
            ancestor = find_own_ancestors(facts.provenance)[0]
            relation = "is" if ancestor == facts.provenance.ancestors[0] else "continues"
            result, remedy = "the result", "Retry with that run's --output"
            if ancestor.exported_step is not None:
                result = f"an export of step {ancestor.exported_step:,}"
                remedy = "Resume that run from its state directory"
            return (
                f"warm_start.path {relation} {result} of {SAME_RUN}, which would be trained on "
                f"twice. {remedy}, or {ROLLBACK_REMEDY}. {repetition}"
            )
        case "name_in_warm_start":
            return (
                "warm_start.path already has the result of a run with training.run_name = "
                f'"{facts.provenance.run_name}", whose files would be trained on twice. To replace '
                f"that run, {ROLLBACK_REMEDY}. To continue it, {NAME_REMEDY}."
            )
        case "withdrawn":
            remedy = select_withdrawal_remedy(facts.provenance, facts.publication)
            same_run = SAME_RUN if remedy == REPEAT_REMEDY else same_run
            return (
                f"The model of {same_run} was rolled back in {output_url}. To train and publish "
                f"it again, also with corrected model code, {remedy}."
            )
        case "replaced":
            return (
                f"The model of {same_run} was published in {output_url}, and a later one has "
                f"replaced it. To return to it, use `shardembed rollback`, or {NAME_REMEDY}."
            )
        case "repeated_file":
            return (
                f"The model in warm_start.path has trained on {facts.repeated_url}, which would be "
                f"trained on twice. Set data.train to the new files only, or {ROLLBACK_REMEDY}. "
                f"For a window or a second stage, {REPEAT_REMEDY}."
            )
        case "unknown_files":
            return (
                "The export in warm_start.path does not record its training files, like all of "
                "release 0.4.0 or earlier, so those of data.train may be trained on twice. Unless "
                f"this is a retry of its run, {REPEAT_REMEDY}. The next run does not need them."
            )
    return (
        f"{output_url} has a rollback of an earlier release, which may be that of this run with "
        f"training.stop_at_deadline. Unless this is a retry of the withdrawn run, {NAME_REMEDY}."
    )
