"""Copies of a large tensor that share their pages until they are written."""

import mmap
import os
import weakref
from typing import BinaryIO

import torch
from torch import Tensor

from shardembed.system.linux import create_memfd

MIN_MAPPED_BYTES = 2**22  # Each mapping holds a file descriptor.


class TensorCopier:
    """The values of a large tensor are stored once, at its first copy, in a file in memory."""

    def __init__(self, tensor: Tensor) -> None:
        self._tensor = tensor
        is_plain = type(tensor) is Tensor and tensor.is_cpu and not tensor.is_quantized
        self._is_mapped = is_plain and tensor.is_contiguous() and tensor.nbytes >= MIN_MAPPED_BYTES
        self._file: BinaryIO | None = None

    def create_copy(self) -> Tensor:
        tensor = self._tensor
        if not self._is_mapped:
            return tensor.clone()
        if self._file is None:
            self._file = os.fdopen(create_memfd("tensor"), "w+b")
            weakref.finalize(self, self._file.close)
            values = tensor.resolve_conj().resolve_neg().view(-1)
            self._file.write(values.view(torch.uint8).numpy().data)
            self._file.flush()
        memory = mmap.mmap(self._file.fileno(), tensor.nbytes, access=mmap.ACCESS_COPY)
        return torch.frombuffer(memory, dtype=tensor.dtype).view(tensor.shape)
