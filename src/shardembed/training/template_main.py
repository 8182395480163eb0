"""The entry point of a host's template process."""

import gc

from shardembed.system.garbage_collection import defer_garbage_collection

if __name__ == "__main__":
    with defer_garbage_collection():
        from shardembed.training.worker import main

        gc.freeze()
    main()
