"""Recognizes the marker, schema, checksum and documentation files among input files."""

import contextlib
import csv
import io
import json
import re

from shardembed.config.job import Job
from shardembed.data.decoding.nested import get_vector_name
from shardembed.data.input_files.input_storage import create_handle

# Other JSON and text files may hold samples, so skipping them could drop rows.
SIDECAR_PATTERN = re.compile(
    r".*\.(avsc|crc|done|ini|ipynb|md|md5|metadata|ok|pbtxt|proto|py|ready|schema|sh|sha1|sha256"
    r"|sql|success|toml|ya?ml)"
    r"|(done|licen[cs]e|(check|md5|sha\d+)sums?|readme|ready|schema|success|.*manifest)(\.txt)?"
    r"|(.*[._-])?(info|manifest|metadata|schema|stats)\.json|thumbs\.db",
    re.IGNORECASE,
)
MAX_SIDECAR_BYTES = 1 << 20
LABEL_PATTERN = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?|true|false", re.IGNORECASE)


def is_sidecar(job: Job, url: str, name: str, size: int) -> bool:
    """The name alone does not decide: clicks.md and part-0.ready may hold samples."""
    if size > MAX_SIDECAR_BYTES or not SIDECAR_PATTERN.fullmatch(name):
        return False
    if not size:
        return True
    with create_handle(url).open_file() as file:
        content = file.read(size)
    if content.startswith(b"PAR1"):
        return False
    text = content.decode("utf-8-sig", "replace")
    if name.lower().endswith(".json") and text.lstrip().startswith(("{", "[")):
        with contextlib.suppress(ValueError):
            json.loads(text)
            return True  # The lines of an indented array of numbers look like samples.
    # `str.splitlines` would also split at characters that a field may contain, such as 0x1D.
    lines = list(filter(str.strip, io.StringIO(text, newline="")))
    return not any(has_samples(job, lines, delimiter) for delimiter in job.data.delimiter or ",\t")


def has_samples(job: Job, lines: list[str], delimiter: str) -> bool:
    """Return whether a line has one field per column, and a value of a label in each of those."""
    data = job.data
    records = csv.reader(
        lines,
        delimiter=delimiter,
        quoting=csv.QUOTE_MINIMAL if data.quoting else csv.QUOTE_NONE,
        escapechar="\\" if data.backslash_escapes else None,
    )
    with contextlib.suppress(csv.Error):
        names = [name.strip() for name in list(data.column_names) or next(records, [])]
        column_names = job.get_column_names()
        used_names = {*column_names, *map(get_vector_name, column_names)}
        if used_names.isdisjoint(names):
            return False
        all_rows = list(records)
        rows = [row for row in all_rows if len(row) == len(names)]
        if indices := [index for index, name in enumerate(names) if name in data.label_names]:
            count = sum(all(is_label(job, row[index].strip()) for index in indices) for row in rows)
        elif data.column_names and len(all_rows) == 1:
            count = 0  # Only its field count would distinguish a marker's line from a sample.
        else:
            # Input to score has no label. A schema has the name of one column in each line.
            is_schema = not (used_names - {names[0]}).isdisjoint(row[0].strip() for row in rows)
            count = 0 if is_schema else len(rows)
        # Without a header as evidence, a few lines of a script or a document may fit by chance.
        return count > 0 and (not data.column_names or 2 * count >= len(all_rows))
    return False


def is_label(job: Job, text: str) -> bool:
    """Without a header as evidence of samples, the label must also be in the job's range."""
    if not LABEL_PATTERN.fullmatch(text):
        return False
    checks_range = job.data.column_names and job.model.loss is None and not text.isalpha()
    return not checks_range or 0 <= float(text) <= 1
