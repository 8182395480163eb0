"""The order of a step's tasks on a host, and of its frames on a connection. Lower goes first.

Work that feeds a link precedes the model. Nodes with several rounds add the round's index. Work for
a later step fills idle time, and becomes urgent a fixed number of steps before it is needed.
"""

from shardembed.engine.graph import URGENT_PRIORITY, advance_priority
from shardembed.exchange.graph import Priorities

LATE_MOVES = Priorities(task=10, frame=20)
REPLIES = Priorities(task=100, frame=100)
SUMMARY = Priorities(task=URGENT_PRIORITY, frame=190)
DENSE_GRADIENTS = Priorities(task=200, frame=200)
GRADIENT_NORM = Priorities(task=210, frame=210)
# If they overtook dense gradients, the last owner would publish only after all the others.
REPLICAS = Priorities(task=0, frame=220)
GRADIENTS = Priorities(task=300, frame=300)
# These fill the links for long, so row updates and replies should not wait for them.
DEFERRED_GRADIENTS = Priorities(task=200, frame=320)
DEFERRED_REPLICAS = Priorities(task=0, frame=330)
BLOCK_SUMS = Priorities(task=350, frame=350)
LATE_BLOCK_SUMS = Priorities(task=750, frame=360)
EARLY_MOVES = Priorities(task=advance_priority(400, 1), frame=15, is_background=True)
MODEL = 500
DENSE_SUMS = 520
EARLY_REPLIES = Priorities(task=advance_priority(550, 1), frame=30, is_background=True)
DENSE_UPDATE = 250
ROW_UPDATE = 700
BALANCING = advance_priority(450, -1)

SAMPLES = Priorities(task=advance_priority(800, 8), frame=advance_priority(800, 6))
ASSEMBLY = Priorities(task=advance_priority(840, 5), frame=advance_priority(60, 5))
# With dynamic tables, batches are assembled one step earlier, to leave a step for their keys.
KEYS = Priorities(task=advance_priority(845, 6), frame=advance_priority(62, 6))
LOCATIONS = Priorities(task=advance_priority(830, 3), frame=advance_priority(55, 3))
REQUESTS = Priorities(task=advance_priority(820, 3), frame=advance_priority(50, 3))
OWNER_INDEX = advance_priority(810, 2)
