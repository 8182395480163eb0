"""Distinguishes a misspelled field of a request's dictionary from one that it omits as null."""

import functools
import re
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from shardembed.errors import InvalidInputError

# A shorter word with one letter more or less is often another word, such as `age` and `page`.
MIN_WORD_LENGTH = 4


def check_field_names(
    column_name: str,
    used_names: Collection[str],
    keys: Iterable[Any],
    cells: Collection[Mapping[Any, Any]],
) -> None:
    """Refuse a cell that lacks one of `used_names` and has a misspelling of it.

    `keys` are those of all `cells`. The verdict on a cell does not depend on the others.
    """
    for key in keys:
        if isinstance(key, str) and key not in used_names:
            for name in find_intended_names(key, tuple(used_names)):
                if any(key in cell and name not in cell for cell in cells):
                    raise InvalidInputError(
                        f"The input, column {column_name!r}: a dictionary has no field {name!r}, "
                        f"but the unused field {key!r}. Correct that name, or add {name!r} with "
                        "the value None."
                    )


@functools.lru_cache(4096)
def find_intended_names(key: str, used_names: tuple[str, ...]) -> tuple[str, ...]:
    letters = "".join(split_words(key))
    return tuple(name for name in used_names if letters in list_misspellings(name))


def split_words(name: str) -> list[str]:
    return re.findall(r"[^\W\d_]+|\d+", name.casefold())


def list_misspellings(name: str) -> set[str]:
    """Return `name` without case and punctuation, and with each single typing error.

    A replaced letter or any changed digit is no such error, because it usually names another field.
    """
    words = split_words(name)
    results = {"".join(words)}
    for word_index, word in enumerate(words):
        variants = []
        for index in range(len(word) if word.isalpha() else 0):
            head, letter, tail = word[:index], word[index], word[index + 1 :]
            if len(word) > 2:
                variants.append(head + tail[:1] + letter + tail[1:])
            if len(word) >= MIN_WORD_LENGTH:
                variants += [head + tail, head + 2 * letter + tail]
        prefix, suffix = "".join(words[:word_index]), "".join(words[word_index + 1 :])
        results.update(prefix + each + suffix for each in variants)
    return results - {""}
