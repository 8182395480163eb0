"""Tasks run once each, in the order of their graph."""

import functools

import numba
import numpy as np
import pytest

from shardembed.engine.graph import Graph, TaskKernel
from shardembed.errors import ShardembedError
from tests.support.engines import start_engines


class RandomGraph(Graph):
    """Each task checks that all tasks of its dependencies have counted themselves."""

    def __init__(self, rng):
        super().__init__(open_iteration_count=4)
        self.is_odd = self.create_flag()
        self.counts = self.add_node("allocate", [], self.allocate_counts)
        self.task_counts, nodes = rng.integers(0, 5, 30), []
        for index, task_count in enumerate(self.task_counts):
            parents = np.flatnonzero(rng.random(index) < 0.2)
            node = self.add_node(
                "count",
                [self.counts, *(nodes[parent] for parent in parents)],
                functools.partial(self.count_task, index, parents),
                priority=int(rng.integers(100)),
                task_count=int(task_count),
            )
            nodes.append(node)
        branch = self.counts.get_branch(self.is_odd, True)
        odd = self.add_node("odd", [branch], functools.partial(self.count_task, 30, []))
        join = self.add_join("join", odd, self.counts.get_branch(self.is_odd, False))
        output = self.add_node("output", [*nodes, join], "output")
        output.add_dependencies(output.get_earlier())

    def allocate_counts(self, task):
        task.set_flag(self.is_odd * (task.iteration % 2))
        return task.scope.create_zeros(np.int64, 31, 5)

    def count_task(self, index, parents, task):
        counts = task.get_result(self.counts)
        assert (counts[parents].sum(axis=1) == self.task_counts[parents]).all()
        counts[index, task.index] += 1


@pytest.mark.parametrize("worker_count", [1, 2, 5])
def test_every_task_runs_once_after_its_dependencies(worker_count):
    graph = RandomGraph(np.random.default_rng(worker_count))
    with start_engines([graph], worker_count) as ((engine,), _, _):
        for iteration in range(100):
            request = engine.take_request("output")
            task_counts = np.append(graph.task_counts, iteration % 2)
            expected = np.arange(5) < task_counts[:, None]
            assert (engine.get_result(graph.counts, request.iteration) == expected).all()
            engine.finish_request(request)


def divide_by_zero(task):
    return 1 / task.iteration


def test_error_of_a_task_reaches_the_agent():
    graph = Graph(open_iteration_count=1)
    graph.add_node("output", [graph.add_node("divide", [], divide_by_zero)], "output")
    with (
        start_engines([graph]) as ((engine,), _, _),
        pytest.raises(ShardembedError, match="ZeroDivisionError"),
    ):
        engine.take_request("output")


@numba.njit
def count_no_tasks(instance_address):
    return np.int64(0)


@numba.njit
def fail_to_count(instance_address):
    return len(np.empty(instance_address << 10, np.uint8))  # It exceeds the address space.


def test_error_of_a_count_kernel_does_not_finish_its_node():
    for function in count_no_tasks, fail_to_count:
        function.compile((numba.int64,))

    def run_graph(count_tasks):
        graph = Graph(open_iteration_count=1)
        action = TaskKernel(count_no_tasks, count_tasks, np.zeros(1), None)
        graph.add_node("output", [graph.add_node("update", [], action)], "output")
        with start_engines([graph]) as ((engine,), _, _):
            engine.take_request("output")

    run_graph(count_no_tasks)
    with pytest.raises(ShardembedError, match="task update ran out of memory"):
        run_graph(fail_to_count)
