"""The summary of a stored commit, which `export` prints and stores."""

import msgspec
from msgspec import UNSET, Struct

from shardembed.checkpoint.format.records import CommitHead, Manifest
from shardembed.config.redaction import redact_text
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.export_format.provenance import Provenance
from shardembed.telemetry.dynamic_tables import DynamicTables
from shardembed.telemetry.summary import Summary


class SummarySection(Struct, frozen=True):
    """The fields of a commit's cluster state that the summary of `train` has too."""

    warm_start_report: tuple[str, ...] = ()
    skipped_rows: SkippedRows | None = None
    dynamic_tables: DynamicTables = {}


def summarize_commit(
    head: CommitHead, manifest: Manifest, provenance: Provenance | None
) -> Summary:
    try:
        section = msgspec.msgpack.decode(manifest.cluster_state, type=SummarySection)
    except msgspec.DecodeError:  # A commit can be exported whatever its cluster state contains.
        section = SummarySection()
    summary = Summary(
        committed_step=head.step,
        committed_samples=head.sample_count,
        model_digest=head.model_digest,
        stop_reason="exported_commit",
        train_loss=manifest.progress.train_loss,
        warm_start_report=list(map(redact_text, section.warm_start_report)) or UNSET,
        dynamic_tables=section.dynamic_tables or UNSET,
    )
    statistics = provenance.input_statistics if provenance else None
    return summary.add_skipped_rows(section.skipped_rows).add_input_statistics(statistics)
