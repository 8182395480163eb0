"""Progress and errors go to standard error, results to standard output."""

import msgspec
from rich.console import Console

from shardembed.config.redaction import redact_text
from shardembed.errors import ShardembedError
from shardembed.outages import get_exit_status

# Markup is off because messages contain text from job files and input files.
error_console = Console(stderr=True, markup=False, highlight=False, emoji=False, soft_wrap=True)
output_console = Console(markup=False, highlight=False, emoji=False)


def print_json(value: object) -> None:
    """Print `value` on one line of standard output."""
    print(msgspec.json.encode(value).decode(), flush=True)


def report_error(error: ShardembedError) -> int:
    """Print `error` and return its exit status."""
    error_console.print(redact_text(f"error: {error}"))
    return get_exit_status(error)
