"""Lists that a library or a database has printed as text."""

import string

import pyarrow as pa
import pyarrow.compute as pc

from shardembed.data.decoding import columns

# The constructors that NumPy, PyTorch, Python, R, Scala and SQL print around a list.
CONSTRUCTOR = r"(?i:array|tensor|set|frozenset|c|list|vector|seq|arrayseq|arraybuffer|wrappedarray)"
# Between brackets: only numbers, a leading quote, or a separator. `(not set)` is an ordinary ID.
LIST_CONTENT = r"""(?:\s*(?:-?\d[\d.]*(?:\s+-?\d[\d.]*)*\s*)?|[ub]?['"].*|.*(?:[,;|]|\.\.\.).*)"""
LIST_PATTERN = (
    rf"(?s)^(?:\[{LIST_CONTENT}\]|\{{{LIST_CONTENT}\}}|\({LIST_CONTENT}\)"
    rf"|{CONSTRUCTOR}(?:\(.*\)|\[.*\]))$"
)
# Exactly one group matches, and contains the elements.
ENCLOSURE_PATTERN = (
    rf"(?s)^(?:{CONSTRUCTOR}\([\[{{](.*)[\]}}](?:,\s*\w+=.*)?\)|{CONSTRUCTOR}[(\[](.*)[)\]]"
    rf"|\(({LIST_CONTENT})\))$"
)
NUMBER = r"-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?"
# NumPy prints the element 3 as `np.int64(3)` in a Python list, and as `3.` in a float array.
NUMPY_SCALAR_PATTERN = r"^(?:np\.\w+\((.*)\)|(-?\d+)\.)$"
# NumPy separates the elements of an array by whitespace, as in `[ 1. nan  3.]`.
NUMPY_ELEMENT = r"(?:-?\d+(?:\.\d*(?:e[-+]\d+)?)?|nan|-?inf|True|False|None|<NA>|b?'[^']*')"
NUMPY_ELEMENTS = rf"{NUMPY_ELEMENT}(?:\s+{NUMPY_ELEMENT})+"
CURRENT_LIST_PATTERN = rf"{LIST_PATTERN}|^\[\s*{NUMPY_ELEMENTS}\s*\]$"
SEPARATOR_PROBLEM = (
    "is part of a list with another separator than data.list_separator. Correct that setting"
)
QUOTED_ELEMENT_PATTERN = r"""^[ub]?(?:'([^'\\]*)'|"([^"\\]*)")$"""
TRUNCATION_PROBLEM = (
    "has an ellipsis: the list was truncated when it was printed. Write all of its elements"
)
# These apply to the elements of an enclosed list that are not completely quoted.
ELEMENT_PROBLEMS = {
    r"(?:^|\s)(?:\.\.\.|…)(?:\s|$)": TRUNCATION_PROBLEM,
    r"""^[ub]?['"]""": (
        "is a quoted list element with a separator or an escape in it, or the list has another "
        "separator than data.list_separator. Correct that setting, or use a Parquet list column"
    ),
    r"^[\[{(]": "is an element of a nested list. Write a flat list",
    r"[,;|]|^-?[\d.]+(?:\s+-?[\d.]+)+$": SEPARATOR_PROBLEM,
}
# Python prints the elements of a list with `repr`. The month and the day are padded first.
OBJECT_REPLACEMENTS = {
    r"\b(?:UUID|Decimal)\(('[\w.+-]+')\)": r"\1",
    r"\b(datetime\.date\(\d{4}), (\d),": r"\1, 0\2,",
    r"\b(datetime\.date\(\d{4}, \d\d), (\d)\)": r"\1, 0\2)",
    r"\bdatetime\.date\((\d{4}), (\d\d), (\d\d)\)": r"'\1-\2-\3'",
}
OBJECT_PROBLEMS = {
    rf"^{NUMPY_ELEMENTS}$": SEPARATOR_PROBLEM,
    r"""^(?:[A-Za-z_][\w.]*\([ub]?['"]|datetime\.\w+\()""": (
        "is the source text of an object. Convert the elements to strings before printing the list"
    ),
}


def split_text(
    values: pa.Array, separator: str | None, reads_objects: bool = True, keeps_indices: bool = False
) -> pa.Array:
    """Split strings such as `1|2` or `['a', 'b']` into lists. Other types are unchanged.

    Without `reads_objects`, an element such as `UUID('...')` is ordinary text. With
    `keeps_indices`, a leading or trailing separator such as a tab delimits an empty element.
    Spaces never do, because NumPy aligns elements with them.
    """
    values = columns.unwrap_values(values)
    if separator is None or not columns.is_any_string(values.type):
        return values
    values = columns.convert_text(values)
    keeps_separators = keeps_indices and separator.isspace() and separator != " "
    whitespace = string.whitespace.replace(separator, "") if keeps_separators else string.whitespace
    text, is_enclosed = remove_enclosures(columns.trim_text(values), whitespace)
    if keeps_separators:
        has_separator = pc.match_substring(values, separator)
        text = pc.if_else(pc.and_not(has_separator, is_enclosed), values, text)
    is_truncated = pc.match_substring_regex(text, r"^\[[^\]]*\.\.\.$")
    columns.reject_values(text, is_truncated, TRUNCATION_PROBLEM)
    if reads_objects and is_enclosed.true_count:
        text = replace_objects(text, is_enclosed)
    text = pc.if_else(is_blank := pc.equal(text, ""), None, text)
    lists = (
        pc.ascii_split_whitespace(text) if separator == " " else pc.split_pattern(text, separator)
    )
    if not is_enclosed.true_count:
        return lists
    if (is_empty := pc.and_(is_enclosed, is_blank)).true_count:  # A null list may be one element.
        lists = pc.if_else(is_empty, pa.scalar([], lists.type), lists)
    is_numeric = pc.match_substring_regex(text, build_numeric_list_pattern(separator))
    is_selected = pc.and_not(is_enclosed, is_numeric)
    if not is_selected.true_count:
        return lists
    is_selected = is_selected.take(pc.list_parent_indices(lists))
    return columns.convert_elements(
        lists,
        lambda elements: pc.coalesce(
            unquote_elements(pc.if_else(is_selected, elements, None), reads_objects), elements
        ),
    )


def has_list_text(values: pa.Array, separator: str) -> bool:
    """Return whether a string of `values` has a separator or the brackets of a list."""
    values = columns.unwrap_values(values).cast(pa.large_binary()).view(pa.large_string())
    text = columns.trim_text(values)  # Decoding reports a value that is not UTF-8.
    if pc.match_substring(text if separator == " " else values, separator).true_count:
        return True
    return bool(remove_enclosures(text, string.whitespace)[1].true_count)


def replace_objects(text: pa.Array, is_enclosed: pa.BooleanArray) -> pa.Array:
    """Replace the source text of UUIDs, decimals and dates in printed lists by quoted text."""
    if not pc.match_substring(text, "(").true_count:
        return text
    replaced = text
    for pattern, replacement in OBJECT_REPLACEMENTS.items():
        replaced = pc.replace_substring_regex(replaced, pattern, replacement)
    return pc.if_else(is_enclosed, replaced, text)


def build_numeric_list_pattern(separator: str) -> str:
    """Return the pattern of lists that need no check of each element."""
    return rf"^{NUMBER}(?:\s*\x{ord(separator):02x}\s*{NUMBER})*$"


def remove_outer_bytes(text: pa.Array) -> pa.Array:
    """Remove ASCII brackets or quotes. Slicing by character fails if any string is not UTF-8."""
    return pc.binary_slice(text.cast(pa.large_binary()), 1, -1).view(pa.large_string())


def remove_enclosures(text: pa.Array, whitespace: str) -> tuple[pa.Array, pa.BooleanArray]:
    """Return `text` without the brackets and constructors of lists, and which values had them."""
    is_enclosed = pc.or_(
        *(
            pc.and_(pc.starts_with(text, opening), pc.ends_with(text, closing))
            for opening, closing in (("[", "]"), ("{", "}"))
        )
    )
    is_candidate = pc.and_not(pc.or_(pc.ends_with(text, ")"), pc.ends_with(text, "]")), is_enclosed)
    content = text
    if is_enclosed.true_count:
        content = pc.if_else(is_enclosed, remove_outer_bytes(text), text)
    if is_candidate.true_count:
        is_call = pc.match_substring_regex(text, ENCLOSURE_PATTERN)
        arguments = pc.replace_substring_regex(text, ENCLOSURE_PATTERN, r"\1\2\3")
        # Python prints a tuple of one element as `(3,)`.
        content = pc.if_else(is_call, pc.ascii_rtrim(arguments, ","), content)
        is_enclosed = pc.or_(is_enclosed, is_call)
    return pc.ascii_trim(content, whitespace) if is_enclosed.true_count else text, is_enclosed


def unquote_elements(elements: pa.Array, reads_objects: bool) -> pa.Array:
    """Remove the quotes of list elements. Raise InvalidValueError for an ambiguous element."""
    elements = columns.trim_text(elements)
    elements = pc.replace_substring_regex(elements, NUMPY_SCALAR_PATTERN, r"\1\2")
    if reads_objects and pc.starts_with(elements, "np.").true_count:
        elements = pc.replace_substring_regex(elements, r"^np\.(True|False)_$", r"\1")
    is_quoted = pc.match_substring_regex(elements, QUOTED_ELEMENT_PATTERN)
    unquoted = pc.if_else(is_quoted, None, elements)
    for pattern, problem in (ELEMENT_PROBLEMS | (OBJECT_PROBLEMS if reads_objects else {})).items():
        columns.reject_values(elements, pc.match_substring_regex(unquoted, pattern), problem)
    return pc.coalesce(unquoted, remove_outer_bytes(pc.ascii_ltrim(elements, "ub")))
