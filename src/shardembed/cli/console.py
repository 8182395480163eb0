"""Progress and errors go to standard error, results to standard output."""

from typing import Any

from rich.console import Console
from rich.text import Text

from shardembed.config.redaction import encode_redacted_json, redact_text
from shardembed.errors import ShardembedError
from shardembed.outages import get_exit_status


class RedactingConsole(Console):
    """Omits the credentials of URLs, also in tables, before a line break can split them."""

    def render_str(self, text: str, **options: Any) -> Text:
        return super().render_str(redact_text(text), **options)


# Markup is off because messages contain text from job files and input files.
error_console = RedactingConsole(
    stderr=True, markup=False, highlight=False, emoji=False, soft_wrap=True
)
output_console = RedactingConsole(markup=False, highlight=False, emoji=False)


def print_json(value: object) -> None:
    """Print `value` on one line of standard output."""
    # One write, so that agents that share an unbuffered output do not join their lines.
    print(encode_redacted_json(value).decode() + "\n", end="", flush=True)


def report_error(error: ShardembedError) -> int:
    """Print `error` and return its exit status."""
    error_console.print(f"error: {error}")
    return get_exit_status(error)
