"""Random delays before workers' tasks. A graph that lacks an edge then gives another digest."""

import functools
import os
import random
import time

SEED_VARIABLE = "SHARDEMBED_TEST_DELAY_SEED"
HANDLER_REFERENCE = f"{__name__}:delay_task"
# The chance of a delay, and its maximum in seconds. The rare one outlasts several small steps.
DELAY_DISTRIBUTION = ((0.004, 0.05), (0.05, 0.002))


@functools.cache
def create_generator(worker_index):
    return random.Random(f"{os.environ[SEED_VARIABLE]}-{worker_index}")


def delay_task(point, **context):
    if point == "worker.engine":
        context["returns_every_task"][0] = True
    elif point == "worker.task":
        rng = create_generator(context["worker_index"])
        for probability, max_seconds in DELAY_DISTRIBUTION:
            if rng.random() < probability:
                time.sleep(rng.uniform(0, max_seconds))
