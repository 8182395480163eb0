"""Chooses the slow hosts of a redundancy group that get no stripe of a new file.

Such a file has fewer data stripes and as many parity stripes, so it survives the same losses.
See journal/design/stripe-transfer.md.
"""

from collections.abc import Mapping

from shardembed.redundancy.groups import RedundancyGroup

# The other hosts receive and store at most this many times their usual stripe bytes.
MAX_RECEIVED_FACTOR = 1.6
# Each omitted host must shorten the predicted transfer by this fraction.
MIN_GAIN_FRACTION = 0.05

Slowdowns = Mapping[str, float]  # By address, relative to the median host. The default is 1.


def select_slow_receivers(group: RedundancyGroup, slowdowns: Slowdowns) -> frozenset[str]:
    """Return the hosts to omit. They still send their own files to the whole group.

    The transfer takes the slowest receiver's slowdown times its sent and received bytes.
    """
    size, stripe_count = len(group.addresses), len(group.addresses) - group.loss_count
    if not slowdowns or stripe_count <= 1:
        return frozenset()
    descending = sorted(
        ((slowdowns.get(each, 1.0), each) for each in group.addresses), reverse=True
    )
    usual_bytes = (size - 1) / stripe_count
    best_count, best_time = 0, 2 * usual_bytes * descending[0][0]
    for count in range(1, stripe_count):
        sent_bytes = (size - count - 1) / (stripe_count - count)
        received_bytes = sent_bytes + count / stripe_count
        if received_bytes > MAX_RECEIVED_FACTOR * usual_bytes:
            break
        time = descending[count][0] * (sent_bytes + received_bytes)
        if time <= best_time * (1 - MIN_GAIN_FRACTION) ** (count - best_count):
            best_count, best_time = count, time
    return frozenset(address for _, address in descending[:best_count])
