"""The entry point of a host's template process."""

import gc
import sys

from shardembed.system.garbage_collection import defer_garbage_collection
from shardembed.telemetry.error_stream import install_error_stream

if __name__ == "__main__":
    install_error_stream()
    sys.stdout = sys.stderr  # The same file. A model that prints must not fail on a full disk.
    with defer_garbage_collection():
        from shardembed.training.worker import main

        gc.freeze()
    main()
