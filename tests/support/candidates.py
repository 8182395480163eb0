"""Offers the result of a run to an output, without training it again."""

from msgspec.structs import replace

from shardembed.config.loader import load_job
from shardembed.export.lineage.publication_decision import Candidate, decide_publication
from shardembed.export.lineage.run import read_published_index, record_output
from shardembed.export_format.directory import ExportDirectory
from shardembed.reference.trainer import ReferenceTrainer, run_reference
from shardembed.telemetry.summary import Summary


def read_index(directory):
    return ExportDirectory(directory).read_index()


def train_unpublished(nights, job_path, name, *overrides):
    """Export to the directory `name`, and return the index of a run that has seen the output."""
    url = str(nights.output_directory)
    output = record_output(url, read_published_index(url))
    run_reference(load_job(job_path, overrides), nights.directory / name)
    index = read_index(nights.directory / name)
    return replace(index, provenance=replace(index.provenance, output=output))


def build_candidate(index, planned_step_count=47, **summary_fields):
    """Return what a run of the job of `index` would offer."""
    summary = Summary(
        model_digest=index.model_digest, committed_step=index.progress.step, stop_reason="completed"
    )
    model = (index.job, index.dense_layout, index.provenance, replace(summary, **summary_fields))
    return Candidate(*model, None, None, planned_step_count)


def offer_result(nights, index, **options):
    return decide_publication(build_candidate(index, **options), str(nights.output_directory))


def publish_other_weights(nights, index, stop_reason, step=0, **provenance_fields):
    """Publish other weights as step `step` of the job of `index`, without any check."""
    trainer = ReferenceTrainer(index.job)
    trainer.progress = replace(trainer.progress, step=step)
    trainer.dense_values[0, 0] += 0.5
    summary = Summary(model_digest=trainer.get_digest(), stop_reason=stop_reason)
    provenance = replace(index.provenance, **provenance_fields)
    trainer.export_model(str(nights.output_directory), summary, provenance)
    return summary.model_digest
