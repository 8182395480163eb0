"""The self-contained HTML page of `shardembed report`."""
