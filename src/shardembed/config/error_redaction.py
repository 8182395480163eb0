"""Removes the credentials in URLs from the exceptions that the Python API raises."""

import contextlib
from collections.abc import Iterator

from shardembed.config.redaction import redact_text


def redact_exception(error: BaseException) -> None:
    """A traceback also prints the causes of `error`, and the attributes of an OSError."""
    pending: list[BaseException | None] = [error]
    visited_ids = set()
    while pending:
        if (each := pending.pop()) is None or id(each) in visited_ids:
            continue
        visited_ids.add(id(each))
        each.args = tuple(redact_text(item) if type(item) is str else item for item in each.args)
        for name in ("strerror", "filename", "filename2") if isinstance(each, OSError) else ():
            if isinstance(value := getattr(each, name), str):
                setattr(each, name, redact_text(value))
        pending += [each.__cause__, each.__context__]


@contextlib.contextmanager
def redact_exceptions() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        redact_exception(error)
        raise
