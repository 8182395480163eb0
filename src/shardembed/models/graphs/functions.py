"""The functions that a stored graph may call. They change nothing but their tensor arguments."""

import functools
import math
import operator
from collections.abc import Callable
from types import FunctionType
from typing import Any

import torch
from torch import Tensor

BINARY_OPERATORS = "add sub mul truediv floordiv mod pow lshift rshift and or xor".split()  # noqa: SIM905
UNARY_OPERATORS = ("neg", "pos", "abs", "invert")
COMPARISONS = ("eq", "ne", "lt", "le", "gt", "ge")
NUMBER_FUNCTIONS: dict[str, Callable[..., Any]] = {
    name: getattr(operator, f"__{name}__")
    for name in (*BINARY_OPERATORS, *UNARY_OPERATORS, *COMPARISONS, "getitem")
} | {each.__name__: each for each in (len, min, max, round, math.ceil, math.floor, math.trunc)}

TENSOR_PROPERTIES = ("T", "mT", "H", "mH", "real", "imag", "data")
# The names that have no ATen operator, or a private one. Other private operators skip checks.
ADDITIONAL_NAMES = """
    as_tensor asarray bfloat16 bool byte cdouble cfloat char cpu dim double float half int long
    ndimension nelement new new_tensor numel short tensor tolist type to_sparse_coo unique
    __contains__ __float__ __getitem__ __index__ __int__ __matmul__ __reversed__
    __rmatmul__ __setitem__ __div__ __idiv__ _assert _indices _is_all_true _is_any_true _nnz
    _pack_padded_sequence _pad_packed_sequence _sample_dirichlet _sparse_mm _standard_gamma
    _values _weight_norm
""".split()  # noqa: SIM905
# These return their argument, and change only how autograd treats it.
AUTOGRAD_NAMES = frozenset({"requires_grad_", "detach_", "retain_grad"})
# ATen operators that access a file, a storage or a device.
EXCLUDED_NAMES = frozenset({"from_file", "set_", "record_stream", "pin_memory"})


@functools.cache
def list_functions() -> dict[str, Callable[..., Any]]:
    """Return the functions by their stored names. The first name of each is the preferred one."""
    operators = (name.partition(".")[0] for name in torch._C._dispatch_get_all_op_names())
    names = {name[6:] for name in operators if name.startswith("aten::") and name[6] != "_"}
    names |= {f"__{prefix}{name}__" for prefix in ("", "r", "i") for name in BINARY_OPERATORS}
    names |= {f"__{name}__" for name in (*UNARY_OPERATORS, *COMPARISONS)}
    names = names.union(ADDITIONAL_NAMES) - EXCLUDED_NAMES - AUTOGRAD_NAMES
    # A guard converts the result, so that `torch.export` needs no value.
    functions = NUMBER_FUNCTIONS | {"Tensor.__bool__": lambda tensor: tensor.bool()}
    functions |= {f"Tensor.{name}": operator.attrgetter(name) for name in TENSOR_PROPERTIES}
    for prefix, module in (
        ("torch", torch.functional),
        ("functional", torch.nn.functional),
        ("init", torch.nn.init),
    ):
        functions |= {
            f"{prefix}.{name}": value
            for name, value in vars(module).items()
            if type(value) is FunctionType and value.__module__ == module.__name__
            if not name.startswith("_")
        }
    native: Any = torch._C
    for prefix, namespace in (
        ("Tensor", Tensor),
        ("torch", torch),
        ("functional", torch.nn.functional),
        ("TensorBase", native.TensorBase),
        *(("native", getattr(native, name)) for name in ("_linalg", "_special", "_fft", "_sparse")),
        ("native", native._VariableFunctions),
        ("native.nn", native._nn),
    ):
        for name in sorted(names.intersection(dir(namespace))):
            if callable(value := getattr(namespace, name)):
                functions.setdefault(f"{prefix}.{name}", value)
    return functions


@functools.cache
def list_function_names() -> dict[Callable[..., Any], str]:
    names = {function: name for name, function in reversed(list_functions().items())}
    return names | {Tensor.__bool__: "Tensor.__bool__"}
