"""Makes an evaluation during training run the function that a loaded model serves."""

import copy
from weakref import WeakKeyDictionary

import xxhash

from shardembed.models.execution.module_state import allocate_dense_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.execution import GraphModule
from shardembed.models.user_modules.user_code import report_model_errors


class ServingCopy:
    """A second module for an eager model with an `eval` method, which must not affect training."""

    def __init__(self, runner: DenseRunner) -> None:
        self._runner = DenseRunner(runner.job)
        self._attributes = [
            (layer, copy_attributes(vars(layer))) for layer in self._runner.module.modules()
        ]
        self._values_hash: int | None = None

    def update_runner(self, trained: DenseRunner) -> DenseRunner:
        """Return the runner as a load of the current weights of `trained` would create it."""
        values_hash = xxhash.xxh3_64_intdigest(trained.bound_values.reshape(-1).data)
        if values_hash != self._values_hash:
            self._runner.state.restore_shared_layers()
            with report_model_errors("the model's train method"):
                self._runner.module.train()
            for layer, attributes in self._attributes:
                vars(layer).clear()
                vars(layer).update(copy_attributes(attributes))
            values = allocate_dense_values(trained.layout.row_count)
            values[:] = trained.bound_values
            self._runner.bind_values(values)
            self._runner.enter_serving_mode()
            self._values_hash = values_hash
        return self._runner


graph_runners: WeakKeyDictionary[DenseRunner, DenseRunner] = WeakKeyDictionary()
serving_copies: WeakKeyDictionary[DenseRunner, ServingCopy] = WeakKeyDictionary()


def copy_attributes(attributes: dict[str, object]) -> dict[str, object]:
    """A layer keeps its buffers, parameters and children in dictionaries."""
    return {
        name: value.copy() if type(value) is dict else value for name, value in attributes.items()
    }


def create_serving_copy(runner: DenseRunner) -> ServingCopy:
    serving_copies[runner] = ServingCopy(runner)
    return serving_copies[runner]


def create_graph_runner(runner: DenseRunner, content: bytes) -> None:
    """Make evaluations run the graph file `content` on the tensors of `runner`."""
    module = GraphModule(content, runner.module.state_dict(keep_vars=True))
    graph_runner = graph_runners[runner] = copy.copy(runner)
    graph_runner.module, graph_runner.is_serving = module.eval(), True
    graph_runner.overrides_eval = True  # The graph has the effects of that method.


def select_serving_runner(runner: DenseRunner) -> DenseRunner:
    """Return a runner in serving mode with the weights of `runner`, which can still train."""
    if runner.is_serving or not runner.job.model.factory:
        return runner
    if graph_runner := graph_runners.get(runner):
        return graph_runner
    if runner.overrides_eval:
        return (serving_copies.get(runner) or create_serving_copy(runner)).update_runner(runner)
    serving_runner = copy.copy(runner)
    serving_runner.is_serving = True
    return serving_runner
