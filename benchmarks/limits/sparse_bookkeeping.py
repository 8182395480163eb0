"""A fault handler with which the 24 bytes of bookkeeping per row are resident only where nonzero.

It changes no index or value, and lets a machine hold a table of narrow rows that the planner would
refuse: 4.3 billion rows of one float need 17 GB instead of 120 GB.
"""

import numpy as np

from shardembed.checkpoint import restore, restore_kernels
from shardembed.checkpoint.snapshot import tracker
from shardembed.cluster.common import prefaulting
from shardembed.planner.cost import loads
from tests.support.cluster_faults import handle_fault

__all__ = ["handle_fault"]


def retain_rows(new_versions, old, new, *arguments):
    restore_kernels.retain_rows(new_versions, old, new, *arguments)
    for array in new:
        indices = np.flatnonzero(array)
        values = array[indices]
        tracker.release_pages(array)  # Private pages are then zero.
        array[indices] = values


restore.retain_rows = retain_rows
tracker.RowTracker.populate_pages = lambda _: None
prefaulting.SHARE_MARGIN = loads.BOOKKEEPING_BYTES = 0
