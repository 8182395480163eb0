"""Runs the code of a training pass on real tensors, and refuses what a capture cannot represent.

A capture has the ATen operators of the pass. It is exact only if the code has no other effect, so
every call must be of a kind that is listed here. Call these functions in a fork.
"""

import collections
import contextlib
import functools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from shardembed.models.checks.determinism import SyntheticInput
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.functions import (
    AUTOGRAD_NAMES,
    TENSOR_PROPERTIES,
    list_function_names,
)
from shardembed.models.graphs.recorder import (
    RANK_NAMES,
    SIZE_NAMES,
    STATIC_NAMES,
    describe_location,
    get_call_names,
)
from shardembed.models.loss import check_shape, extract_logits
from shardembed.models.operator_log import OperatorLog, get_storage_key, list_tensors
from shardembed.models.programs.inputs import ProgramInputs
from shardembed.models.programs.records import (
    NO_GRADIENT_METHODS,
    InputCall,
    UncompilableModelError,
)
from shardembed.models.specification import ModelSpec
from shardembed.models.vectors import PooledVectors, ReusableBuffer

# Besides the functions of a stored graph, and the properties that begin with `is_`.
CAPTURED_NAMES = (
    SIZE_NAMES
    | RANK_NAMES
    | STATIC_NAMES
    | AUTOGRAD_NAMES
    | {*TENSOR_PROPERTIES, "dtype", "layout", "names", "itemsize", "nbytes", "storage_offset"}
    | {"requires_grad", "grad_fn", "register_hook", "__iter__", "__deepcopy__"}
)


class EagerPass(NamedTuple):
    samples: list[Tensor]  # The dense features, the labels and the weights.
    inputs: dict[InputCall, Any]
    outcomes: list[bool]  # Of each condition on a tensor, as in an `assert` statement.
    backward_calls: collections.Counter[str]  # Of the hooks and the custom backward functions.
    log: OperatorLog


class CapturedEmbeddings(EmbeddingBatch):
    """Each distinct call is answered by `get_result`."""

    def __init__(
        self, spec: ModelSpec, sample_count: int, get_result: Callable[[InputCall], Any]
    ) -> None:
        self.spec, self.sample_count, self._get_result = spec, sample_count, get_result
        self._features: Sequence[Tensor] = ()

    def get_feature(self, name: str, table: str | None = None) -> Any:
        """One input and one gradient for all features are cheaper to copy than one for each."""
        if not self._features:
            widths = np.diff(self.spec.columns.padded_starts).tolist()
            self._features = self._get_result(("get_padded", 0)).split(widths, 1)
        feature = self._features[self._find_feature(name, table, False)]
        return feature.clone(memory_format=torch.contiguous_format)

    def get_padded(self) -> Any:
        return self._copy_result("get_padded", 0)

    def get_bags(self, embedding_dim: int | None = None) -> Any:
        return self._copy_result("get_bags", self._find_width(embedding_dim))

    def get_sequence(self, name: str, table: str | None = None) -> Any:
        return self._copy_result("get_sequence", self._find_feature(name, table, True))

    def get_unpadded_sequence(self, name: str, table: str | None = None) -> Any:
        return self._copy_result("get_unpadded_sequence", self._find_feature(name, table, True))

    def get_group_values(self, index: int) -> Any:
        return self._copy_result("get_group_values", index)

    def get_lengths(self, name: str, table: str | None = None) -> Any:
        return self._copy_result("get_lengths", self.spec.get_feature_index(name, table))

    def get_requests(self) -> Any:
        return self._copy_result("get_requests", 0)

    def _copy_result(self, method_name: str, argument: int) -> Any:
        return tree_map_only(Tensor, Tensor.clone, self._get_result((method_name, int(argument))))


def compute_loss(runner: DenseRunner, samples: list[Tensor], embeddings: EmbeddingBatch) -> Tensor:
    dense, labels, weights = samples
    names, count = runner.spec.label_names, embeddings.sample_count
    outputs = runner.module(dense.clone(), embeddings)
    logits = extract_logits(outputs, names, count)
    if runner.loss_function is None:
        # float64 keeps the gradient of a confident prediction, a difference of close numbers.
        arguments = logits.double(), labels.double()
        losses = functional.binary_cross_entropy_with_logits(*arguments, reduction="none")
        losses = losses * torch.where(logits.isfinite(), 1.0, torch.nan)  # Also its gradient.
    else:
        named_outputs = dict(outputs) if isinstance(outputs, Mapping) else {}
        named_outputs.update(zip(names, logits.unbind(1), strict=True))
        named_labels = {name: labels[:, index].clone() for index, name in enumerate(names)}
        losses = check_shape(runner.loss_function(named_outputs, named_labels), (count, 1), "loss")
    return (losses * weights[:, None]).sum()


def is_data_assignment(function: Any) -> bool:
    return get_call_names(function) == ("__set__", "data")


def is_captured_call(function: Any, args: Sequence[Any]) -> bool:
    accessor, name = get_call_names(function)
    if accessor == "__set__":  # `tensor.data -= 1` ends with an assignment that has no effect.
        return name == "requires_grad" or (name == "data" and args[0].is_set_to(args[1]))
    if isinstance(function, torch._ops.OpOverload | torch._ops.OpOverloadPacket):
        return True  # `isolate_operators` examines it.
    if name in CAPTURED_NAMES or (accessor == "__get__" and name.startswith("is_")):
        return True
    return function in list_function_names() or function is torch.autograd.grad


class CallMonitor(TorchFunctionMode):
    """It does not interrupt the code, which could catch the exception."""

    def __init__(self) -> None:
        super().__init__()
        self.outcomes: list[bool] = []
        self.calls = collections.Counter[str]()
        self.refusals: list[str] = []

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        accessor, name = get_call_names(function)
        if not is_captured_call(function, args):
            verb = {"__get__": "reads", "__set__": "assigns to"}.get(accessor, "calls")
            self.refusals.append(f"it {verb} `{name}` ({describe_location()})")
        kwargs = {key: self._monitor_callback(each) for key, each in (kwargs or {}).items()}
        result = function(*args, **kwargs)
        if function is Tensor.__bool__:
            self.outcomes.append(result)
        self.calls[name] += bool(list_tensors(result))
        return result

    def _monitor_callback(self, value: Any) -> Any:
        """A mode is inactive during a call, such as one with a `distance_function`."""
        if not callable(value) or isinstance(value, type):
            return value

        def call_function(*args: Any, **kwargs: Any) -> Any:
            with self:
                return value(*args, **kwargs)

        return call_function


class OperatorMode(TorchDispatchMode):
    """Hides the operators of a backward pass from function modes, which then see only its hooks."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Otherwise the first operator imports the compiler, which takes seconds.

    def __torch_dispatch__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        with torch._C.DisableTorchFunction():
            return self.call_operator(function, args, kwargs or {})

    def call_operator(self, function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        return function(*args, **kwargs)


class OperatorMonitor(OperatorMode):
    """A program draws consecutive numbers from the default generator, and never sets its state."""

    def __init__(self, log: OperatorLog) -> None:
        super().__init__()
        self._log, self._random_state = log, torch.get_rng_state()
        self.has_other_draws = False

    def check_random_state(self) -> None:
        self.has_other_draws |= not torch.equal(torch.get_rng_state(), self._random_state)

    def call_operator(self, function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
        if torch.Tag.nondeterministic_seeded not in function.tags:
            return self._log.call_operator(function, args, kwargs)
        self.check_random_state()
        self.has_other_draws |= any(
            isinstance(each, torch.Generator) for each in tree_leaves((args, kwargs))
        )
        result = self._log.call_operator(function, args, kwargs)
        self._random_state = torch.get_rng_state()
        return result


def run_backward(loss: Tensor, gradient: Tensor, sources: Sequence[Tensor] = ()) -> Any:
    """Do as `autograd.grad`, or without `sources` as `backward`, but keep function modes active."""
    return torch.autograd.graph._engine_run_backward(
        (loss,),
        (gradient,),
        False,
        False,
        tuple(sources),
        allow_unreachable=True,
        accumulate_grad=not sources,
    )


def run_eager_pass(runner: DenseRunner, example: SyntheticInput) -> EagerPass:
    """Observe the second pass, which reads the caches of the first, as the capture does."""
    spec, batch = runner.spec, example.batch
    samples = [torch.tensor(each) for each in (batch.dense, batch.labels, batch.sample_weights)]
    real_inputs = ProgramInputs(PooledVectors(spec, *example, example.vectors, ReusableBuffer()))
    inputs: dict[InputCall, Any] = {}

    @functools.cache
    def get_input(call: InputCall) -> Any:
        inputs[call] = result = real_inputs.call_method(call)
        for tensor in list_tensors(result) if call[0] not in NO_GRADIENT_METHODS else ():
            tensor.requires_grad_(tensor.is_floating_point())
        return result

    for is_observed in (False, True):
        runner.prepare_module(True, "capture")
        input_keys = set(map(get_storage_key, runner.state.tensors))
        log = OperatorLog(lambda tensor, keys=input_keys: get_storage_key(tensor) in keys)  # type: ignore[misc]
        calls, operators = CallMonitor(), OperatorMonitor(log)
        with contextlib.ExitStack() as stack, torch.enable_grad():
            for mode in (operators, calls) if is_observed else ():
                stack.enter_context(mode)
            embeddings = CapturedEmbeddings(spec, batch.sample_count, get_input)
            loss = compute_loss(runner, samples, embeddings)
            gradient = torch.ones_like(loss)
            calls.calls.clear()
            if loss.requires_grad:
                run_backward(loss, gradient)
        for tensor in (*runner.module.parameters(), *list_tensors(inputs)):
            tensor.grad = None
    runner.state.load_copies()
    operators.check_random_state()
    if calls.refusals:
        raise UncompilableModelError(calls.refusals[0])
    if operators.has_other_draws:
        raise UncompilableModelError("it sets the state of a random generator")
    return EagerPass(samples, inputs, calls.outcomes, +calls.calls, log)
