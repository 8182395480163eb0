"""`shardembed inspect`."""

from typing import Any

from rich.table import Table
from rich.text import Text

from shardembed.cli.commit_options import JobIdOption, LocationsArgument, examine_model
from shardembed.cli.console import output_console, print_json
from shardembed.cli.options import JsonOption


def format_value(value: object) -> Text:
    if isinstance(value, list | tuple):
        return Text(", ".join(map(str, value)) or "none")
    if isinstance(value, int) and not isinstance(value, bool):
        return Text(f"{value:,}")
    return Text("none" if value is None else str(value))


def print_description(description: dict[str, Any]) -> None:
    """Print the scalar fields, then a table for each list of records."""
    fields = Table.grid(padding=(0, 2))
    tables = []
    for name, value in description.items():
        if isinstance(value, list) and value and isinstance(value[0], dict):
            table = Table(*value[0], title=name, title_justify="left", box=None, pad_edge=False)
            for record in value:
                table.add_row(*map(format_value, record.values()))
            tables.append(table)
        else:
            fields.add_row(name, format_value(value))
    output_console.print(fields)
    for table in tables:
        output_console.print("", table)


def run_inspect(
    locations: LocationsArgument, job_id: JobIdOption = None, as_json: JsonOption = False
) -> None:
    """Describe the latest commit, or an export if LOCATION is an output directory.

    Example: shardembed inspect state --json
    """
    from shardembed.checkpoint.inspection import describe_commit
    from shardembed.export_format.inspection import describe_export

    description = examine_model(locations, job_id, describe_export, describe_commit)
    if as_json:
        print_json(description)
    else:
        print_description(description)
