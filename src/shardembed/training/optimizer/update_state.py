"""What the nodes that read a step's summed gradients share."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.owner import OwnerIndex
from shardembed.exchange.sums.lists import SumList
from shardembed.system.addresses import Address


class TaskSums(NamedTuple):
    """The leading arguments of the kernels that sum a range of a list."""

    base: Address
    scratch: int
    sums: SumList
    references: NDArray[np.int64]
    start: int
    stop: int


class UpdateState(NamedTuple):
    indexed: Node[OwnerIndex]
    rules: NDArray[Any]
    # The factors of the summed gradients, and of the summed changes of module buffers.
    scales: NDArray[np.float64]

    def get_owner_index(self, task: Task) -> OwnerIndex:
        return task.get_result(self.indexed)
