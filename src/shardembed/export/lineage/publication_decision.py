"""Combines the checks that decide whether a trained model replaces the published one."""

from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.run_record import RunIdentity
from shardembed.data.listing import Listing
from shardembed.errors import QualityGateError
from shardembed.export.gate.baseline import Baseline, read_recorded_evaluation, starts_as_export
from shardembed.export.gate.input_checks import find_input_change
from shardembed.export.gate.quality_gate import (
    describe_inactive_gate,
    describe_unscored_export,
    find_gate_failure,
    find_shortfall,
)
from shardembed.export.gate.whole_input import estimate_whole_input
from shardembed.export.lineage.repeated_samples import find_repeated_samples
from shardembed.export.lineage.run import read_optional
from shardembed.export.lineage.run_key import has_url_arguments
from shardembed.export.lineage.run_outcome import (
    find_run_outcome,
    is_other_attempt_replaced,
    is_run_withdrawn,
    is_unnamed_run_withdrawn,
)
from shardembed.export.lineage.start_decision import (
    NAME_REMEDY,
    REPEAT_REMEDY,
    select_withdrawal_remedy,
)
from shardembed.export.publishing.ancestry import (
    get_commit_marker_name,
    get_result_key,
    get_result_marker_name,
    list_lineage,
)
from shardembed.export.publishing.attempts import delete_unused_exports, list_attempt_files
from shardembed.export.publishing.history import OutputState, read_output_state
from shardembed.export.publishing.publication import Precondition, undo_stored_publication
from shardembed.export.publishing.trained_files import load_inherited_files
from shardembed.export.publishing.writer import translate_write_errors
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportIndex, InvalidExportError
from shardembed.export_format.inspection import has_model
from shardembed.export_format.location import check_output_location, raise_unavailable
from shardembed.export_format.model_identity import (
    ModelIdentity,
    identify_model,
    is_same_model,
)
from shardembed.export_format.provenance import Ancestor, Provenance
from shardembed.models.evaluation.evaluation_result import EvaluationResult
from shardembed.models.layout import DenseLayout
from shardembed.outages import is_transient_error
from shardembed.telemetry.summary import Summary

# A job that its deadline ends sooner may replace only a model that it began as, or is as good as.
MIN_TRAINED_FRACTION = 0.5


class Candidate(NamedTuple):
    job: Job
    dense_layout: DenseLayout
    provenance: Provenance
    summary: Summary
    evaluation: EvaluationResult | None
    baseline: Baseline | None
    planned_step_count: int
    listing: Listing | None = None  # Of the training input.

    @property
    def has_prefix_statistics(self) -> bool:
        """Whether the input statistics cover only the beginning of the input."""
        statistics, count = self.provenance.input_statistics, self.summary.committed_samples
        return bool(statistics and count and statistics.size.is_prefix(count))


class PublicationDecision(NamedTuple):
    is_publishable: bool
    message: str = ""
    exit_status: int = 0
    # False if a change of the output, such as a rollback, can lift the refusal.
    is_final: bool = True
    reason: str | None = None  # The part of `message` that says why the model is withheld.


def withhold_model(reason: str, is_final: bool) -> PublicationDecision:
    message = (
        f"The model was not published: {reason}. The commit is kept, and `shardembed export` "
        "publishes it without this check."
    )
    return PublicationDecision(False, message, QualityGateError.exit_status, is_final, reason)


def keep_later_result(url: str) -> PublicationDecision:
    message = f"The model was not published, because {url} has a later result of this run."
    return PublicationDecision(False, message)


def withhold_withdrawn_model(url: str, remedy: str) -> PublicationDecision:
    reason = f"it was rolled back in {url}. To publish it again, {remedy}"
    return withhold_model(reason, is_final=False)


def withhold_replaced_model(url: str) -> PublicationDecision:
    reason = f"{url} has a model that was published after this job had finished"
    return withhold_model(f"{reason}. To replace it, {NAME_REMEDY}", is_final=False)


def has_export(ancestors: tuple[Ancestor, ...], index: ExportIndex) -> bool:
    """Two exports of one intermediate commit share only their digest and definition."""
    own = list_lineage(index)[0]
    return any(
        each.model_digest == own.model_digest
        and (each.result_key == own.result_key or each.definition_hash == own.definition_hash)
        for each in ancestors
    )


def describe_withdrawn_ancestor(url: str, state: OutputState, provenance: Provenance) -> str | None:
    """Name a withdrawn ancestor, unless the model at `url` descends from it too."""
    accepted_counts = Counter(each.result_key for each in state.list_accepted_lineage())
    for ancestor in reversed(provenance.ancestors):
        accepted_counts[ancestor.result_key] -= 1
        if accepted_counts[ancestor.result_key] < 0 and (
            get_result_marker_name(ancestor.result_key) in state.publication.marker_names
            or state.is_withdrawn(ModelIdentity(ancestor.model_digest, ancestor.definition_hash))
        ):
            digest = ancestor.model_digest
            remedy = ". Its restored index still names that model: run `shardembed rollback` again"
            remedy *= state.is_published_withdrawn
            return f"it descends from the model {digest}, which was rolled back in {url}{remedy}"
    return None


def describe_withdrawn_warm_start(url: str, provenance: Provenance) -> str | None:
    """Look for a rollback at `url`. Raise LocationUnavailableError if it never had the model."""

    def read_state() -> OutputState:
        return read_output_state(ExportDirectory(url))

    if provenance.has_oldest_warm_start:
        # Only a later copy of it can be withdrawn, so the run does not depend on this location.
        state = read_optional(read_state)
        return describe_withdrawn_ancestor(url, state, provenance) if state else None
    try:
        state = read_state()
    except InvalidExportError as error:
        if is_transient_error(error):
            raise
        return f"it is unknown whether its warm start was rolled back: {error}"
    reason = describe_withdrawn_ancestor(url, state, provenance)
    if provenance.ancestors and not reason:
        check_warm_start_location(url, state, provenance.ancestors[0].model_digest)
    return reason


def check_warm_start_location(url: str, state: OutputState, model_digest: str) -> None:
    digests = {entry.model_digest for entry in state.publication.publication_log}
    if model_digest not in digests.union(a.model_digest for a in list_lineage(state.published)):
        raise_unavailable(
            f"it is unknown whether the warm start was rolled back: warm_start.path {url} has no "
            f"record of the model {model_digest}. It is not mounted, or was moved or deleted. "
            "Restore it, or set warm_start.check_rollback = false: add check_rollback = false to "
            "[warm_start]"
        )


def is_model_withdrawn(candidate: Candidate, state: OutputState) -> bool:
    """Without a name, a run with another key must not publish a withdrawn model either."""
    provenance, digest = candidate.provenance, str(candidate.summary.model_digest)
    publication = state.publication
    marker_names = identify_model(digest, candidate.job, candidate.dense_layout).get_marker_names()
    has_key = any(e.run_key and e.model_digest == digest for e in publication.publication_log)
    is_marked = not set(marker_names[has_key:]).isdisjoint(publication.marker_names)
    is_withdrawn = is_run_withdrawn(provenance.get_identity(), publication)
    is_withdrawn |= is_unnamed_run_withdrawn(provenance, publication)
    if provenance.run_name:
        keys = filter(None, [provenance.run_name, provenance.unnamed_run_key])
        is_marked = any(get_commit_marker_name(x, digest) in publication.marker_names for x in keys)
    return is_withdrawn or is_marked


def find_equal_result(
    candidate: Candidate, url: str, state: OutputState
) -> PublicationDecision | None:
    """Only its digest shows an unnamed run of 0.5.0 whose `model.kwargs` had other credentials."""
    digest, lineage = candidate.summary.model_digest, state.list_accepted_lineage()
    if candidate.provenance.run_name or not (lineage and has_url_arguments(candidate.job)):
        return None
    if digest == lineage[0].model_digest:  # Corrected code may replace equal weights.
        return None
    if any(each.model_digest == digest for each in lineage):
        return keep_later_result(url)
    log = state.publication.publication_log
    is_replaced = any(each.run_key and each.model_digest == digest for each in log)
    return withhold_replaced_model(url) if is_replaced else None


def is_replaceable(provenance: Provenance, step: int, state: OutputState) -> bool:
    """Return whether the published export is one that the run has seen, or its own earlier one."""
    if (published := state.published) is None or has_export(provenance.ancestors, published):
        return True
    keys = [entry.result_key for entry in state.publication.publication_log]
    if not set(keys).isdisjoint(provenance.list_result_keys()):  # It has replaced this result.
        return False
    if published.provenance and published.provenance.start_time == provenance.start_time:
        return published.progress.step <= step
    stopped_keys = [x.result_key for x in provenance.ancestors[:1] if x.stop_reason == "deadline"]
    if get_result_key(published) in stopped_keys:
        return False  # The warm start's run has continued after its deadline.
    output = provenance.output
    return output is not None and (
        output.published_key == get_result_key(published)
        or published.export_id in output.earlier_export_ids
    )


def find_conflict(candidate: Candidate, url: str, state: OutputState) -> PublicationDecision | None:
    """Return why the lineage forbids `candidate` to replace `state` of the output `url`."""
    job, provenance, summary = candidate.job, candidate.provenance, candidate.summary
    step, run, published = summary.committed_step or 0, provenance.get_identity(), state.published
    lineage = state.list_accepted_lineage()
    outcome = find_run_outcome(run, lineage, state.publication)
    is_repeated = (
        published is not None
        and not state.is_published_withdrawn
        and (
            (outcome == "published" and published.progress.step <= step)
            or is_same_model(str(summary.model_digest), job, candidate.dense_layout, published)
        )
    )
    # A run without steps can return to the key of one of its own ancestors.
    is_successor = published is not None and has_export(provenance.ancestors, published)
    if not (is_repeated or is_successor) and outcome in ("published", "continued"):
        return keep_later_result(url)
    if not is_repeated and is_model_withdrawn(candidate, state):
        return withhold_withdrawn_model(
            url, select_withdrawal_remedy(provenance, state.publication)
        )
    if not is_successor and (decision := find_equal_result(candidate, url, state)):
        return decision
    conflict = describe_withdrawn_ancestor(url, state, provenance)
    if not (conflict or is_repeated or is_replaceable(provenance, step, state)):
        moment = "started" if job.warm_start else "finished"
        conflict = f"{url} has a model that was published after this job had {moment}"
        if not job.warm_start:
            conflict += f". To replace it, {NAME_REMEDY}"
    if not (job.warm_start or conflict or is_repeated) and is_other_attempt_replaced(
        provenance, lineage, state.publication
    ):
        conflict = (
            f'another attempt with training.run_name = "{provenance.run_name}" was published in '
            f"{url}, and a later model has replaced it. To replace that model, {NAME_REMEDY}"
        )
    if job.warm_start and job.warm_start.check_rollback and not (conflict or is_repeated):
        if job.warm_start.path != url:
            conflict = describe_withdrawn_warm_start(job.warm_start.path, provenance)
        elif provenance.ancestors and not provenance.has_oldest_warm_start:
            check_warm_start_location(url, state, provenance.ancestors[0].model_digest)
    return withhold_model(conflict, is_final=False) if conflict else None


def find_finished_conflict(
    run: RunIdentity, url: str, state: OutputState
) -> PublicationDecision | None:
    """Return why a run whose result `url` has had must leave it as it is, or None."""
    match find_run_outcome(run, state.list_accepted_lineage(), state.publication):
        case "continued":
            return keep_later_result(url)
        case "withdrawn":
            return withhold_withdrawn_model(url, NAME_REMEDY if run.run_name else REPEAT_REMEDY)
        case "replaced":
            return withhold_replaced_model(url)
    return None


def find_exported_result(
    run: RunIdentity, model_digest: str | None, url: str
) -> PublicationDecision | None:
    """Return status 0 if `shardembed export` has published a model that a check withholds."""

    def read_decision() -> PublicationDecision | None:
        state = read_output_state(ExportDirectory(url))
        for index, each in enumerate(state.list_accepted_lineage()):
            # The export of an intermediate commit has a result key of its own.
            is_own_commit = each.exported_step and each.run_key in run.run_keys
            is_own = is_own_commit or each.result_key in run.result_keys
            if is_own and each.model_digest == model_digest:
                if index:
                    return keep_later_result(url)
                message = f"The model is already published in {url}."
                is_complete = has_model(url, model_digest)
                return PublicationDecision(False, message, is_final=False) if is_complete else None
        return None

    return read_optional(read_decision)


def describe_early_stop(candidate: Candidate, published: ExportIndex | None) -> str | None:
    """Return why a model that `training.deadline` cut short must not replace the published one."""
    job, summary = candidate.job, candidate.summary
    is_checked = job.export.max_log_loss_increase != "off"
    if summary.stop_reason != "deadline" or published is None or not is_checked:
        return None
    if has_export(candidate.provenance.ancestors[:1], published) and (
        candidate.baseline or starts_as_export(job, candidate.dense_layout, published)
    ):
        return None
    step = summary.committed_step or 0
    # A job may use its deadline as a time budget, and never reach its last step.
    has_similar_budget = (
        published.summary.get("stop_reason") == "deadline"
        and (summary.committed_samples or 0)
        >= MIN_TRAINED_FRACTION * published.progress.sample_count
    )
    if has_similar_budget or step >= MIN_TRAINED_FRACTION * candidate.planned_step_count:
        return None
    recorded = read_recorded_evaluation(job, published)
    problem: str | None
    if recorded is None or candidate.evaluation is None:
        problem = "no evaluation compares it with the published model"
    else:
        is_same_data = recorded.evaluation_hash == candidate.provenance.evaluation_hash
        problem = find_shortfall(job, candidate.evaluation, recorded, is_same_data)
    return problem and (
        f"training.deadline ended the job at step {step:,} of "
        f"{candidate.planned_step_count:,}, and {problem}"
    )


def read_run_output(provenance: Provenance, url: str) -> OutputState:
    """Raise LocationUnavailableError unless `url` is the output that the run has recorded."""
    state = read_output_state(ExportDirectory(url))
    if provenance.output:
        with translate_write_errors(url):
            check_output_location(url, provenance.output.location_id)
    return state


def recheck_publication(candidate: Candidate, url: str) -> PublicationDecision | None:
    """Repeat the last check of `publish_index`, if a failure has interrupted this job's attempt.

    Return None unless that check withholds the model.
    """
    warm_start, provenance = candidate.job.warm_start, candidate.provenance
    if not (warm_start and warm_start.check_rollback and warm_start.path != url):
        return None
    state, directory = read_run_output(provenance, url), ExportDirectory(url)
    if (index := state.published) is None or index.is_exported_commit:
        return None
    if not index.provenance or index.provenance.start_time != provenance.start_time:
        return None
    with translate_write_errors(url):
        if not (attempt_names := list_attempt_files(directory, index.export_id)):
            return None
    reason = describe_withdrawn_warm_start(warm_start.path, provenance)
    with translate_write_errors(url):
        if reason is None:
            directory.delete_files(attempt_names, lambda: None)
            return None
        if undo_stored_publication(directory, state):
            delete_unused_exports(directory, index.export_id)
            return withhold_model(reason, is_final=False)
    message = f"The model was published in {url}, but {reason}. Do not serve it."
    return PublicationDecision(False, message, QualityGateError.exit_status, False, reason)


def decide_replacement(
    candidate: Candidate, output_url: str, state: OutputState
) -> PublicationDecision:
    """Decide whether a model that has passed the quality gate may replace `state`."""
    job = candidate.job
    if decision := find_conflict(candidate, output_url, state):
        return decision
    if reason := describe_early_stop(candidate, state.published):
        return withhold_model(reason, is_final=False)
    message = describe_inactive_gate(job, candidate.baseline is not None)
    return PublicationDecision(True, message or describe_unscored_export(candidate.baseline) or "")


def decide_publication(candidate: Candidate, output_url: str | None) -> PublicationDecision:
    summary = candidate.summary
    if summary.stop_reason == "deadline" and not summary.committed_step:
        return withhold_model("training.deadline ended the job before its first step", False)
    evaluations = (candidate.evaluation, candidate.baseline)
    evaluation_hash = candidate.provenance.evaluation_hash
    if reason := find_gate_failure(candidate.job, *evaluations, evaluation_hash):
        return withhold_model(reason, is_final=True)
    if reason := find_input_change(candidate.job.export, candidate.provenance.input_statistics):
        return withhold_model(reason, is_final=not candidate.has_prefix_statistics)
    if output_url is None:
        return PublicationDecision(False)
    state = read_run_output(candidate.provenance, output_url)
    return decide_replacement(candidate, output_url, state)


def estimate_statistics(candidate: Candidate, on_progress: Callable[[], None]) -> Candidate:
    """An input may be ordered, so its beginning is comparable with no other input."""
    job, provenance = candidate.job, candidate.provenance
    statistics, listing = provenance.input_statistics, candidate.listing
    if not (statistics and listing and candidate.has_prefix_statistics and job.export.checks_input):
        return candidate
    statistics = estimate_whole_input(job, listing, statistics, on_progress)
    return candidate._replace(provenance=replace(provenance, input_statistics=statistics))


def publish_candidate(
    candidate: Candidate,
    output_url: str | None,
    export_model: Callable[[str, Provenance, Precondition], None],
    on_progress: Callable[[], None] = lambda: None,
) -> PublicationDecision:
    """Call `export_model` unless a check forbids it. The last decision is on the replaced state."""
    if output_url or candidate.job.warm_start:
        candidate = estimate_statistics(candidate, on_progress)
    decision = decide_publication(candidate, output_url)

    def is_publishable(state: OutputState) -> bool:
        nonlocal decision
        decision = decide_replacement(candidate, str(output_url), state)
        return decision.is_publishable

    if output_url and decision.is_publishable:
        if refusal := recheck_publication(candidate, output_url):
            return refusal
        job, provenance = candidate.job, candidate.provenance
        waits = job.warm_start is not None and job.warm_start.check_rollback
        provenance = load_inherited_files(job, provenance, waits)
        runs = provenance.inherited_files
        if reason := find_repeated_samples(job, provenance.input_statistics, runs):
            decision = withhold_model(reason, is_final=False)
        else:
            export_model(output_url, provenance, is_publishable)
            return decision
    if output_url and decision.exit_status:
        run, digest = candidate.provenance.get_identity(), candidate.summary.model_digest
        return find_exported_result(run, digest, output_url) or decision
    return decision
