"""Shows the recorder the calls of `to_dlpack`, a native function that no mode of PyTorch sees."""

import sys
from collections.abc import Iterable
from types import ModuleType
from typing import Any

import torch
from torch import Tensor

NATIVE_FUNCTION = torch.utils.dlpack.to_dlpack


def create_capsule(tensor: Tensor, *args: Any, **kwargs: Any) -> object:
    if torch.overrides.has_torch_function_unary(tensor):
        return torch.overrides.handle_torch_function(
            create_capsule, (tensor,), tensor, *args, **kwargs
        )
    return NATIVE_FUNCTION(tensor, *args, **kwargs)


def replace_capsule_function(namespaces: list[dict[str, Any]]) -> None:
    """Replace it under any name in `namespaces`, and as `to_dlpack` in all modules."""
    modules = [each for each in sys.modules.copy().values() if type(each) is ModuleType]
    importers = [vars(x) for x in modules if vars(x).get("to_dlpack") is NATIVE_FUNCTION]
    for namespace in (*namespaces, *importers):
        namespace |= {name: create_capsule for name, x in namespace.items() if x is NATIVE_FUNCTION}


def list_aliased_tensors(tensor: Tensor, others: Iterable[Tensor]) -> list[Tensor]:
    """Return those of `others` in whose memory `from_dlpack` may have created `tensor`."""
    if tensor.layout != torch.strided or not tensor.numel() or tensor.untyped_storage().resizable():
        return []
    address = tensor.untyped_storage().data_ptr()
    storages = ((x, x.untyped_storage()) for x in others if x.layout == torch.strided)
    return [x for x, storage in storages if 0 <= address - storage.data_ptr() < storage.nbytes()]
