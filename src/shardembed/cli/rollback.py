"""`shardembed rollback`."""

from shardembed.cli.console import print_json
from shardembed.cli.scoring_options import ExportArgument

SUMMARY_KEYS = ("export_id", "created_at", "step", "model_digest")


def run_rollback(export_url: ExportArgument) -> None:
    """Restore the export that the current one replaced. A second rollback undoes the first.

    Example: shardembed rollback model
    """
    from shardembed.export.inspection import describe_export
    from shardembed.export.rollback import restore_previous_export

    restore_previous_export(export_url)
    description = describe_export(export_url)
    print_json({key: description[key] for key in SUMMARY_KEYS})
