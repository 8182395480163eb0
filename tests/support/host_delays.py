"""Random reports of the hosts' delays, with which rows and micro-batches keep changing hosts."""

import random

from shardembed.training.balancing import load_control
from tests.support import task_delays

HANDLER_REFERENCE = f"{__name__}:delay_task_and_host"


def report_random_delay(point, **context):
    if point == "worker.engine":
        load_control.MAX_DELAY, load_control.SMOOTHING = 1000, 1
    elif point == "worker.delay":
        generator = random.Random(f"{context['host']}-{context['step']}")
        context["delay"][:] = generator.choice([-1000, 1000])


def delay_task_and_host(point, **context):
    task_delays.delay_task(point, **context)
    report_random_delay(point, **context)
