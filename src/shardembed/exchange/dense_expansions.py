"""Makes a step's lists of sums read the dense rows that have more than one term."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.exchange.request_messages import Outgoing
from shardembed.exchange.sums.lists import HEADER_BITS
from shardembed.numerics.codec import EXPANSION_BIT_COUNT, EXPONENT_SHIFT
from shardembed.numerics.dense_sums import DenseSums, take_expansions
from shardembed.system.arena import Scope

TERM_BYTES = 8 * DENSE_ROW_WIDTH


def select_group_sources(outgoing: Outgoing, start: int, stop: int) -> NDArray[np.int64]:
    """Return a view of the sources of the groups in `[start, stop)`."""
    sums, group_starts = outgoing
    return sums.sources[sums.starts[group_starts[start]] : sums.starts[group_starts[stop]]]


def redirect_spilled_rows(sums: DenseSums, sources: NDArray[np.int64], scope: Scope) -> None:
    """Move each spilled row among `sources` to an expansion in `scope`, and replace its reference.

    The `sources` outside messages must be distinct rows of `sums`.
    """
    positions = np.flatnonzero(sources >= 0)
    rows = ((sources[positions] >> HEADER_BITS) - scope.arena.get_offset(sums.terms)) // TERM_BYTES
    is_spilled = sums.is_spilled[rows]
    positions, rows = positions[is_spilled], rows[is_spilled]
    term_counts = 1 + sums.spill_counts[rows].max(axis=1).astype(np.int64)
    terms = scope.create_array(np.float64, int(term_counts.sum()), DENSE_ROW_WIDTH)
    take_expansions(sums, rows, terms)
    offsets = scope.arena.get_offset(terms) + TERM_BYTES * (term_counts.cumsum() - term_counts)
    headers = EXPANSION_BIT_COUNT | term_counts << EXPONENT_SHIFT
    sources[positions] = offsets << HEADER_BITS | headers
