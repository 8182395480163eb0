"""Measures an arena's memory independently of the machine's free huge pages."""

import errno
import os

from shardembed.system.buffers import HUGE_PAGE_BYTES


def count_populated_bytes(arena):
    """Return the size of the huge pages of `arena` that have a resident small page.

    If MADV_COLLAPSE gets no huge page, `Arena.populate_pages` leaves only one small page of each.
    """
    byte_count = offset = 0
    while True:
        try:
            offset = os.lseek(arena.descriptor, offset, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == errno.ENXIO  # No data follows `offset`.
            return byte_count
        byte_count += HUGE_PAGE_BYTES
        offset += HUGE_PAGE_BYTES - offset % HUGE_PAGE_BYTES
