"""Records the PyTorch calls of one pass, which runs on real tensors.

A value reaches Python only as a traced number or behind a guard. A graph whose guards hold for an
input therefore makes the calls that the code would make for it.
"""

import contextlib
import linecache
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from enum import IntEnum
from pathlib import Path
from types import FrameType
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode

from shardembed.models.call_arguments import UnsupportedArgumentError, encode_argument
from shardembed.models.execution.random_draws import bind_arguments, is_random_call
from shardembed.models.graphs.capsules import create_capsule, list_aliased_tensors
from shardembed.models.graphs.data_assignments import CopiedAssignments
from shardembed.models.graphs.functions import (
    AUTOGRAD_NAMES,
    NUMBER_FUNCTIONS,
    list_function_names,
    list_functions,
)
from shardembed.models.graphs.records import (
    ARRAY,
    CONSTANT,
    GUARD,
    SELECTING_METHODS,
    STATE,
    Node,
    iterate_references,
)
from shardembed.models.graphs.traced_numbers import TracedFloat, TracedInteger, TracedNumber
from shardembed.models.graphs.written_constants import AccessLog
from shardembed.models.operator_log import OperatorLog, get_storage_key, list_tensors
from shardembed.models.text_conversions import (
    TEXT_NAMES,
    TEXT_REASON,
    find_converting_frame,
    is_building_message,
    is_standard_library,
)
from shardembed.models.user_modules.user_code import LIBRARY_DIRECTORIES

UNKNOWN_LOCATION = "outside the model's own code"
PACKAGE_DIRECTORY = f"{Path(__file__).parent}/"
# The methods and properties whose results follow from the sizes of a tensor.
SIZE_NAMES = frozenset({"shape", "size", "numel", "nelement", "__len__", "stride", "is_contiguous"})
RANK_NAMES = frozenset({"dim", "ndim", "ndimension"})
# Those that are equal for all inputs, as all other properties are, or only produce a text.
STATIC_NAMES = frozenset(
    {"__repr__", "__format__", "__hash__", "__dir__", "element_size", "get_device", "type"}
    | {"is_floating_point", "is_complex", "is_signed", "is_inference", "_is_view"}
    | {"_has_compatible_shallow_copy_type"}
    | {"result_type", "promote_types", "can_cast", "device", "_parse_to", "_set_grad_enabled"}
)


class Dependence(IntEnum):
    NONE = 0
    SIZES = 1  # Of the inputs.
    VALUES = 2  # Of the inputs, the `state_dict` or random numbers.


def get_call_names(function: Any) -> tuple[str, str]:
    """Return the function's name, and that name again or that of the property that it accesses."""
    accessor = getattr(function, "__name__", "")
    is_property = accessor in ("__get__", "__set__")
    return accessor, getattr(function.__self__, "__name__", "") if is_property else accessor


def has_opaque_argument(arguments: object) -> bool:
    """Return whether a node would have only the type of one, as of a function or a Series."""
    try:
        encode_argument(arguments, lambda value: 0 if is_node_value(value) else None)
    except UnsupportedArgumentError:
        return True
    return False


def is_node_value(value: object) -> bool:
    return isinstance(value, TracedNumber | Tensor) or is_numeric_array(value)


def is_numeric_array(value: object) -> bool:
    return isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "biufc"


def remove_tracing(value: Any) -> Any:
    """Replace the traced numbers in an argument by their values."""
    if isinstance(value, TracedNumber):
        return value.traced_value
    if type(value) in (list, tuple, torch.Size):
        return type(value)([remove_tracing(item) for item in value])
    if type(value) is dict:
        return {key: remove_tracing(item) for key, item in value.items()}
    if type(value) is slice:
        return slice(*remove_tracing((value.start, value.stop, value.step)))
    return value


def find_caller(skipped_prefixes: tuple[str, ...]) -> FrameType:
    frame = sys._getframe()
    while frame.f_back and frame.f_code.co_filename.startswith(skipped_prefixes):
        frame = frame.f_back
    return frame


def describe_location(frame: FrameType | None = None) -> str:
    """Return the line of `frame`, or the current one of the user's code."""
    frame = frame or find_caller(LIBRARY_DIRECTORIES)
    path, number = frame.f_code.co_filename, frame.f_lineno
    if is_standard_library(frame.f_globals):
        return UNKNOWN_LOCATION
    return f"{Path(path).name}, line {number}: {linecache.getline(path, number).strip()}"


def is_formatting() -> bool:
    """Return whether the code is building a text, such as the message of a distribution's error."""
    return any(frame.f_code.co_name == "__repr__" for frame, _ in traceback.walk_stack(None))


class OperatorMonitor(TorchDispatchMode):
    """Reports the ATen operators of a pass, whose schemas and tags show the effects of a call."""

    def __init__(self, recorder: "GraphRecorder") -> None:
        super().__init__()
        self._recorder = recorder

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Otherwise the first operator imports the compiler, which takes seconds.

    def __torch_dispatch__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        with torch._C.DisableTorchFunction():
            if log := self._recorder.call_log:
                result = log.call_operator(function, args, kwargs or {})
            else:
                result = function(*args, **(kwargs or {}))
            self._recorder.observe_operator(function, args, kwargs or {}, result)
        return result


class GraphRecorder(TorchFunctionMode):
    """It never interrupts the user's code: `refusal` has the first reason against the graph."""

    def __init__(
        self,
        is_stored: bool,
        negated_guard_number: int = 0,
        rebinds_data: bool = False,
        ignores_texts: bool = False,
    ) -> None:
        """A graph that is only hashed may have any function and argument.

        The code receives the wrong outcome of guard `negated_guard_number`, counted from 1.
        Without `rebinds_data`, `tensor.data = value` is recorded as a copy.
        """
        super().__init__()
        self._is_stored, self._negated_guard_number = is_stored, negated_guard_number
        self._rebinds_data, self._ignores_texts = rebinds_data, ignores_texts
        self.assignments = CopiedAssignments()
        self._replaced_tensors: list[Tensor] = []  # They keep their storage keys unique.
        self.text_guard_indices: set[int] = set()
        self.nodes: list[Node] = []
        self.locations: list[str] = []
        self.constants: dict[int, Tensor] = {}  # By node, the values at their first use.
        # By node, what the operators of a call with an opaque argument have read.
        self.call_contents: dict[int, list[Tensor]] = {}
        self.call_log: OperatorLog | None = None
        self._access_log = AccessLog()
        self._constant_tensors: dict[int, Tensor] = {}  # By node, with their first shapes.
        self.effect_indices: set[int] = set()  # Of guards, writes and random draws.
        self.refusal: str | None = None
        self.is_backward = False
        self.guard_count = 0
        self._dependences: list[Dependence] = []
        # By ID. The references keep the IDs and the storage keys unique.
        self._tensors: dict[int, tuple[Tensor, int]] = {}
        self._input_storages: dict[int, int] = {}  # By node.
        self._storage_dependences: dict[int, Dependence] = {}
        self._written_storages: set[int] = set()
        self._selection_ids: set[int] = set()  # Of tensors whose length depends on values.
        self._guarded_indices: set[int] = set()
        self._has_squeezed = self._is_in_call = False
        self._call_writes: list[Tensor] = []
        self._call_draws = self._call_selects = False

    @contextlib.contextmanager
    def record_calls(self) -> Iterator[None]:
        with OperatorMonitor(self), self:
            yield

    def add_input(self, tensor: Tensor, function_name: str, *args: object) -> int:
        dependence = Dependence.NONE if function_name == CONSTANT else Dependence.VALUES
        index = self._append_node(Node(function_name, list(args)), dependence)
        self._input_storages[index] = get_storage_key(tensor)
        self._register_tensor(tensor, index)
        return index

    def add_node(self, function_name: str, *args: object, **kwargs: object) -> int:
        """Append a call whose result depends on whatever its arguments depend on."""
        uses_autocast = "." in function_name and torch.is_autocast_enabled("cpu")
        node = Node(
            function_name,
            [self._encode_argument(each) for each in args],
            {name: self._encode_argument(each) for name, each in kwargs.items()},
            str(torch.get_autocast_dtype("cpu")).removeprefix("torch.") if uses_autocast else None,
        )
        self.assignments.add_node(node)
        dependences = (self._dependences[each["node"]] for each in iterate_references(node))
        return self._append_node(node, max(dependences, default=Dependence.NONE))

    def add_size(self, value: Any, function_name: str, *args: object, **kwargs: object) -> Any:
        index = self.add_node(function_name, *args, **kwargs)
        self._dependences[index] = Dependence.SIZES
        return self._trace_result(value, index)

    def mark_written(self, tensor: Tensor) -> None:
        self._written_storages.add(get_storage_key(tensor))

    def list_written_inputs(self) -> list[int]:
        return [i for i, key in self._input_storages.items() if key in self._written_storages]

    def select_read_values(self, index: int) -> list[Tensor]:
        """Return the initial values that matter of a constant to which the pass has written."""
        tensor = self._constant_tensors[index]
        return self._access_log.select_read_values(tensor, self.constants[index])

    def refuse_graph(self, reason: str, frame: FrameType | None = None) -> None:
        self.refusal = self.refusal or f"{reason} ({describe_location(frame)})"

    def record_input_call(
        self, function_name: str, function: Callable[..., Any], args: Any, kwargs: Any
    ) -> Any:
        """Record a method of `EmbeddingBatch` as one node."""
        with torch._C.DisableTorchFunction(), self._enter_call():
            index = self.add_node(function_name, *args, **kwargs)
            self._dependences[index] = Dependence.VALUES
            result = function(*remove_tracing(args), **remove_tracing(kwargs))
            if function_name in SELECTING_METHODS:
                selections = result[:1] if function_name == "get_requests" else result
                self._selection_ids.update(map(id, selections))
            return self._trace_result(result, index)

    def record_arithmetic(self, function_name: str, *operands: Any) -> Any:
        function = NUMBER_FUNCTIONS[function_name]
        if not all(isinstance(each, int | float) for each in operands):
            return function(
                *(x.guard_value() if isinstance(x, TracedNumber) else x for x in operands)
            )
        result = function(*remove_tracing(operands))
        plain_operands = (float(each) if type(each) is np.float64 else each for each in operands)
        index = self.add_node(function_name, *plain_operands)
        return self._trace_result(
            result.item() if isinstance(result, np.generic) else result, index
        )

    def record_guard(self, index: int, expected: object) -> None:
        if self._dependences[index] == Dependence.VALUES:
            # PyTorch's own conditions, as of a distribution's arguments, are validations too.
            caller = find_caller(
                (PACKAGE_DIRECTORY, torch.overrides.__file__, torch._tensor.__file__)
            )
            is_internal = caller.f_code.co_filename.startswith(LIBRARY_DIRECTORIES)
            if not (is_internal or describe_location().partition(": ")[2].startswith("assert ")):
                self.refuse_graph("its Python code depends on the values of a tensor")
        if index not in self._guarded_indices:
            self._guarded_indices.add(index)
            self.guard_count += not (self._negated_guard_number and is_formatting())
            node = Node(GUARD, [{"node": index}, self._encode_argument(expected)])
            self.effect_indices.add(self._append_node(node, Dependence.NONE))

    def record_text(self, index: int, expected: object = None) -> None:
        """Training runs the code, so it needs no guard. `expected` is None for a tensor."""
        is_scoring = self._is_stored or self.guard_count < self._negated_guard_number
        dependence = self._dependences[index]
        if self._ignores_texts or not (is_scoring and dependence) or is_building_message():
            return
        if expected is None or dependence == Dependence.VALUES:
            self.refuse_graph(TEXT_REASON, find_converting_frame(sys._getframe()))
        else:
            self.guard_count += 1
            node = Node(GUARD, [{"node": index}, self._encode_argument(expected)])
            self.text_guard_indices.add(self._append_node(node, Dependence.NONE))

    def observe_operator(
        self, function: Any, args: Sequence[Any], kwargs: Mapping[str, Any], result: object
    ) -> None:
        if not self._is_in_call:
            self._observe_unrecorded_operator(function, args, kwargs, result)
            return
        self._access_log.add_operator(function, args, kwargs)
        if function._schema.is_mutable:
            values = bind_arguments(function, args, kwargs)
            for argument in function._schema.arguments:
                if argument.alias_info and argument.alias_info.is_write:
                    self._call_writes += list_tensors(values[argument.name])
        self._call_draws |= is_random_call(function, args, kwargs)
        if function is torch.ops.aten.index.Tensor:  # Only a leading mask determines the length.
            masks = [each for each in args[1][:1] if each is not None and each.dtype == torch.bool]
            self._call_selects |= any(map(self._depends_on_values, masks))
        elif torch.Tag.dynamic_output_shape in function.tags and "repeat" not in function.name():
            self._call_selects |= self._depends_on_values(args[0])

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        if self._is_in_call:
            return function(*args, **(kwargs or {}))
        with self._enter_call():
            return self._record_call(function, tuple(args), kwargs or {})

    @contextlib.contextmanager
    def _enter_call(self) -> Iterator[None]:
        self._is_in_call, self._call_writes = True, []
        self._call_draws = self._call_selects = False
        try:
            yield
        except (RuntimeError, IndexError):
            self.refuse_graph("it handles an exception of a PyTorch function")
            raise
        finally:
            self._is_in_call, self.call_log = False, None

    def _record_call(self, function: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        accessor, name = get_call_names(function)
        if (accessor, name) == ("__set__", "data") and self._record_assignment(*args):
            return None
        for tensor in list_tensors((args, kwargs)):
            self._find_node(tensor)  # The call may change a constant.
        log = OperatorLog(self._has_dependence) if has_opaque_argument((args, kwargs)) else None
        self.call_log = log
        result = function(*remove_tracing(args), **remove_tracing(kwargs))
        self.call_log = None
        if name in TEXT_NAMES:
            self.record_text(self._tensors[id(args[0])][1])
        elif name == "nbytes" and self._is_stored:
            return self._record_size("numel", args, {}, args[0].numel()) * args[0].itemsize
        if name in SIZE_NAMES | RANK_NAMES:
            return self._record_size(name, args, kwargs, result)
        if name in AUTOGRAD_NAMES:
            return result
        is_static = name in STATIC_NAMES or accessor == "__get__" or name == "requires_grad"
        is_static |= name.startswith("_record_function")  # Of the profiler.
        if result is NotImplemented or (is_static and not isinstance(result, Tensor)):
            return result
        self._has_squeezed |= name.startswith("squeeze")
        if name == "__deepcopy__":
            function, args = Tensor.clone, args[:1]
        default_name = f"Tensor.{name}" if accessor == "__get__" else f"unknown.{name}"
        function_name = list_function_names().get(function, default_name)
        index = self.add_node(function_name, *args, **kwargs)
        if log:
            self.call_contents[index] = log.list_contents()
        if not (self._is_stored or torch.is_grad_enabled()):
            self.nodes[index].kwargs["no_grad"] = True
        if self._call_draws:
            self._dependences[index] = Dependence.VALUES
        has_effect = self._call_draws or bool(self._call_writes)
        if not (has_effect or self._dependences[index] or list_tensors(result)):
            return result
        if name in ("numpy", "__array__", "__dlpack__", "data_ptr", create_capsule.__name__):
            self.refuse_graph("it passes a tensor to NumPy or another library")
        elif self._is_stored and function_name not in list_functions():
            self.refuse_graph(f"it calls {name}, which a stored graph cannot have")
        if has_effect or self.is_backward or name == "_assert":
            self.effect_indices.add(index)
        for tensor in self._call_writes:
            self.mark_written(tensor)
            self.assignments.add_write(tensor, self._tensors.values())
            self._raise_dependence(tensor, self._dependences[index])
        self._mark_selections(list_tensors(args), list_tensors(result))
        if name in ("__int__", "__index__", "__float__"):  # Python accepts only plain numbers.
            self.record_guard(index, result)
            return result
        return self._trace_result(result, index)

    def _record_assignment(self, target: Tensor, value: Tensor) -> bool:
        """Return whether `target.data = value` has been recorded."""
        has_same_shape = (target.shape, target.dtype) == (value.shape, value.dtype)
        if self._rebinds_data:
            self._find_node(target)
            index = self.add_node("Tensor.detach", value)
            self._replaced_tensors.append(target.detach())
            target.data = value
            self._register_tensor(target, index)
            self._mark_selections([value], [target])
        elif not has_same_shape:
            self.assignments.is_exact = False
            return False
        elif not target.is_set_to(value):  # As after `data -= 1`, or in `Module.to`.
            self._record_call(
                Tensor.copy_, (self._record_call(Tensor.detach, (target,), {}), value), {}
            )
            self.assignments.add_assignment(target, value, self._tensors.values())
        return True

    def _mark_selections(self, arguments: list[Tensor], results: list[Tensor]) -> None:
        """A result is one too if only selections among `arguments` have its length.

        `GuardCoverage` examines the guards of a missed one.
        """
        lengths = {x.shape[:1] for x in arguments if id(x) in self._selection_ids}
        lengths -= {x.shape[:1] for x in arguments if id(x) not in self._selection_ids}
        for tensor in results:
            if self._call_selects or tensor.shape[:1] in lengths:
                self._selection_ids.add(id(tensor))

    def _record_size(
        self, name: str, args: tuple[Any, ...], kwargs: dict[str, Any], result: Any
    ) -> Any:
        tensor, *dimensions = (*args, *kwargs.values())
        index = self._find_node(tensor)
        assert index is not None
        if not self._dependences[index] or self.nodes[index].function == STATE:
            return result
        if self._has_squeezed:  # No other function lets a size determine a number of dimensions.
            bool(self.add_size(tensor.dim(), "Tensor.dim", tensor) == tensor.dim())

        def trace_dimension(dimension: int) -> Any:
            size = self.add_size(tensor.size(dimension), "Tensor.size", tensor, dimension)
            if id(tensor) in self._selection_ids and dimension % tensor.dim() == 0:
                self._dependences[size.node_index] = Dependence.VALUES
            return size

        if name in RANK_NAMES:
            return result
        if isinstance(result, torch.Size):
            return torch.Size([trace_dimension(each) for each in range(tensor.dim())])
        if name in ("size", "__len__"):
            return trace_dimension(int(dimensions[0]) if dimensions else 0)
        size = self.add_size(result, f"Tensor.{name}", *args, **kwargs)
        if id(tensor) in self._selection_ids and isinstance(size, TracedNumber):
            self._dependences[size.node_index] = Dependence.VALUES
        return size

    def _observe_unrecorded_operator(
        self, function: Any, args: Sequence[Any], kwargs: Mapping[str, Any], result: object
    ) -> None:
        tensors = list_tensors((args, kwargs))
        if self.is_backward:  # The forward pass determines what autograd computes.
            for tensor in list_tensors(result):
                self._register_tensor(
                    tensor, self._append_node(Node("gradient"), Dependence.VALUES)
                )
        elif function is torch.ops.aten.detach.default:  # As in `Variable(tensor)`.
            self._trace_result(result, self.add_node("Tensor.detach", args[0]))
        elif is_random_call(function, args, kwargs) or any(map(self._has_dependence, tensors)):
            self.refuse_graph(f"it runs {function.name()} outside Python, as compiled code does")
        elif function is torch.ops.aten.empty.memory_format:  # As in `torch.FloatTensor(8)`.
            list_tensors(result)[0].zero_()

    def _has_dependence(self, tensor: Tensor) -> bool:
        return bool(self._storage_dependences.get(get_storage_key(tensor)))

    def _shares_dependent_memory(self, tensor: Tensor) -> bool:
        others = (each for each, _ in self._tensors.values())
        return any(map(self._has_dependence, list_aliased_tensors(tensor, others)))

    def _depends_on_values(self, tensor: Tensor) -> bool:
        return self._storage_dependences.get(get_storage_key(tensor)) == Dependence.VALUES

    def _append_node(self, node: Node, dependence: Dependence) -> int:
        self.nodes.append(node)
        self.locations.append(describe_location())
        self._dependences.append(dependence)
        return len(self.nodes) - 1

    def _raise_dependence(self, tensor: Tensor, dependence: Dependence) -> None:
        key = get_storage_key(tensor)
        self._storage_dependences[key] = max(
            dependence, self._storage_dependences.get(key, dependence)
        )

    def _register_tensor(self, tensor: Tensor, index: int) -> None:
        self._tensors[id(tensor)] = (tensor, index)
        self._raise_dependence(tensor, self._dependences[index])

    def _trace_result(self, result: Any, index: int) -> Any:
        """Return what the user's code receives for `result`, the value of node `index`."""
        dependence = self._dependences[index]
        if isinstance(result, Tensor):
            self._register_tensor(result, index)
        elif isinstance(result, bool):
            is_negated = self.guard_count + 1 == self._negated_guard_number
            self.record_guard(index, result)
            return result != is_negated
        elif isinstance(result, int | float):
            return (TracedInteger if isinstance(result, int) else TracedFloat)(self, index, result)
        elif isinstance(result, tuple | list):
            if type(result) in (tuple, list):
                length = self._append_node(Node("len", [{"node": index}]), Dependence.SIZES)
                self.record_guard(length, len(result))
            items = []
            for position, item in enumerate(result):
                node = Node("getitem", [{"node": index}, position])
                items.append(self._trace_result(item, self._append_node(node, dependence)))
            return type(result)(items) if type(result) in (tuple, list) else result
        elif result is not None and self._is_stored:
            self.refuse_graph(f"it converts a tensor to {type(result).__name__}")
        return result

    def _encode_argument(self, value: object) -> Any:
        try:
            return encode_argument(value, self._find_node)
        except UnsupportedArgumentError as error:
            if self._is_stored:
                self.refuse_graph(f"it passes a {error} to a PyTorch function")
            return str(error)

    def _find_node(self, value: Any) -> int | None:
        """Return the node of a tensor, an array or a traced number. A new one is a constant."""
        if isinstance(value, TracedNumber):
            return value.node_index
        if is_numeric_array(value):
            index = self._append_node(Node(ARRAY, [isinstance(value, np.generic)]), Dependence.NONE)
            self.constants[index] = torch.from_numpy(np.array(value, order="C"))
            return index
        if not isinstance(value, Tensor):
            return None
        dependence = self._storage_dependences.get(get_storage_key(value), Dependence.NONE)
        if id(value) not in self._tensors:
            if dependence or (self._is_stored and self._shares_dependent_memory(value)):
                self.refuse_graph("it reads a view that no PyTorch function of this pass returned")
            self.assignments.add_constant(value)
            self._add_constant(value)
        index = self._tensors[id(value)][1]
        self._dependences[index] = max(self._dependences[index], dependence)  # After a write.
        return index

    def _add_constant(self, tensor: Tensor) -> None:
        """A sparse or broadcast tensor is stored in its compact form."""
        values = tensor.detach()
        if tensor.layout != torch.strided:
            values = values.to_sparse_coo().coalesce()
            arguments = (values.indices(), values.values(), values.shape)
            options = {"is_coalesced": True, "check_invariants": True}
            index = self.add_node("torch.sparse_coo_tensor", *arguments, **options)
            self._register_tensor(values, index)
            index = self.add_node("Tensor.to_sparse", values, layout=tensor.layout)
            self._register_tensor(tensor, index)
        elif any(
            size > 1 and not step for size, step in zip(tensor.shape, tensor.stride(), strict=True)
        ):
            values = values[tuple(slice(None if step else 1) for step in tensor.stride())]
            self._register_tensor(tensor, self.add_node("Tensor.expand", values, tensor.shape))
        else:
            if tensor.is_quantized:
                self.refuse_graph("it reads a quantized tensor")
            copy = values.clone(memory_format=torch.contiguous_format)
            index = self.add_input(tensor, CONSTANT)
            self.constants[index], self._constant_tensors[index] = copy, values
            self._access_log.add_constant(tensor)
