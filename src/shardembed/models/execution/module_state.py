"""The mapping between the tensors of a `torch.nn.Module` and the rows of the dense table."""

import contextlib
import weakref
from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.config.suggestions import suggest_name
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.errors import InvalidJobError
from shardembed.models.construction.shared_layers import InstanceLayers
from shardembed.models.layout import DenseLayout, DenseTensor, count_rows, count_stored_values
from shardembed.models.vectors import ALIGNMENT_BYTES, allocate_floats

TRAINED, BUFFER, CONSTANT = range(3)
UNSUPPORTED_DTYPES = (torch.bfloat16, torch.complex64, torch.complex128)


class NamedTensor(NamedTuple):
    names: list[str]  # More than one if the tensor is tied.
    tensor: Tensor
    kind: int
    is_stored_as_words: bool

    @property
    def is_view(self) -> bool:
        """Whether the module can read this tensor directly from the dense table."""
        is_float32 = self.tensor.dtype == torch.float32 and not self.is_stored_as_words
        return is_float32 and isinstance(self.tensor, nn.Parameter)


def allocate_dense_values(row_count: int) -> NDArray[np.float32]:
    return allocate_floats(row_count * DENSE_ROW_WIDTH).reshape(row_count, DENSE_ROW_WIDTH)


def classify_tensor(name: str, tensor: object, requires_words: bool) -> NamedTensor:
    if not isinstance(tensor, Tensor):
        raise InvalidJobError(
            f"model: state_dict entry {name!r} has type {type(tensor).__name__}; only parameters "
            "and buffers can be saved"
        )
    if nn.parameter.is_lazy(tensor):
        raise InvalidJobError(f"model: {name!r} belongs to a lazy module; specify its input size")
    is_trained = isinstance(tensor, nn.Parameter) and tensor.requires_grad
    is_supported = tensor.dtype not in UNSUPPORTED_DTYPES and tensor.layout == torch.strided
    if not (is_supported and tensor.is_cpu) or (is_trained and tensor.dtype != torch.float32):
        raise InvalidJobError(
            f"model: {name!r} has dtype {tensor.dtype} and layout {tensor.layout} on device "
            f"{tensor.device}; expected a dense float32 tensor on the CPU"
        )
    array = tensor.detach().numpy()
    with np.errstate(all="ignore"):
        converted = array.astype(np.float32, copy=False)
        is_exact = bool(np.isfinite(converted).all()) and (
            array.dtype == np.float32 or np.array_equal(converted.astype(array.dtype), array)
        )
    if is_trained and not is_exact:
        raise InvalidJobError(f"model: the initial value of {name!r} contains NaN or infinity")
    is_exact &= is_trained or not requires_words
    is_buffer = is_exact and not isinstance(tensor, nn.Parameter)
    kind = TRAINED if is_trained else BUFFER if is_buffer else CONSTANT
    return NamedTensor([name], tensor, kind, not is_exact)


def collect_tensors(module: nn.Module, exact_names: Collection[str]) -> list[NamedTensor]:
    """Return the distinct tensors of the module's `state_dict`, ordered by kind."""
    tensors: dict[int, NamedTensor] = {}
    state = module.state_dict(keep_vars=True)
    if unknown_names := sorted(set(exact_names) - state.keys()):
        hint = suggest_name(unknown_names[0], state)
        raise InvalidJobError(f"model.exact_buffers: the model has no {unknown_names[0]!r}. {hint}")
    for name, tensor in state.items():
        if id(tensor) in tensors:
            tensors[id(tensor)].names.append(name)
        else:
            tensors[id(tensor)] = classify_tensor(name, tensor, name in exact_names)
    return sorted(tensors.values(), key=lambda named: named.kind)


def check_separate_memory(tensors: list[NamedTensor]) -> dict[str, str]:
    """Refuse trained tensors that share memory, which the dense table would untie.

    Return for each other such tensor the name of one that it overlaps.
    """
    overlaps: dict[str, str] = {}
    storages: dict[int, list[NamedTensor]] = {}
    for named in tensors:
        others = storages.setdefault(named.tensor.untyped_storage().data_ptr(), [])
        for other in others:
            arrays = named.tensor.detach().numpy(), other.tensor.detach().numpy()
            if not np.shares_memory(*arrays):
                continue
            overlaps |= {named.names[0]: other.names[0], other.names[0]: named.names[0]}
            if TRAINED in (named.kind, other.kind):
                raise InvalidJobError(
                    f"model: {named.names[0]!r} and {other.names[0]!r} are different tensors that "
                    "share memory; to tie them, assign one nn.Parameter to both attributes"
                )
        others.append(named)
    return overlaps


def build_layout(tensors: list[NamedTensor]) -> DenseLayout:
    entries = []
    row_counts = [0, 0, 0]
    for names, tensor, kind, is_stored_as_words in tensors:
        shape, dtype = tuple(tensor.shape), str(tensor.dtype).removeprefix("torch.")
        start = sum(row_counts)
        row_counts[kind] += count_rows(count_stored_values(shape, dtype, is_stored_as_words))
        entries.append(
            DenseTensor(
                names[0], shape, dtype, start, sum(row_counts), is_stored_as_words, tuple(names[1:])
            )
        )
    return DenseLayout(
        tensors=tuple(entries),
        row_count=max(1, sum(row_counts)),
        buffer_row_start=row_counts[TRAINED],
        constant_row_start=row_counts[TRAINED] + row_counts[BUFFER],
    )


def get_range(tensor: Tensor) -> range:
    """Return the addresses from the first element of `tensor` to its last."""
    return range(*np.lib.array_utils.byte_bounds(tensor.detach().numpy()))


def get_view_state(tensor: Tensor) -> tuple[int, int]:
    """An assignment to `tensor.data` changes the first value, and an in-place write the second."""
    return tensor.data_ptr(), 0 if tensor.is_inference() else tensor._version


def build_parameter_write_error(name: str) -> InvalidJobError:
    return InvalidJobError(
        f"the model writes to parameter {name!r} in its forward pass; only the optimizer may "
        "change a parameter. Compute a new tensor from it, or register it as a buffer"
    )


class ModuleState:
    """Parameters are views of the dense table. Buffers are copies, reset before each use."""

    def __init__(self, module: nn.Module, exact_names: Collection[str] = ()) -> None:
        self._module = module
        self.layers = InstanceLayers()
        self._tensors = collect_tensors(module, exact_names)
        self._overlaps = check_separate_memory(self._tensors)
        self._overlapping_copies: dict[str, Tensor] = {}
        self.layout = build_layout(self._tensors)
        self.tensors = [named.tensor for named in self._tensors]  # Those of `layout.tensors`.
        self.parameters = [named.tensor for named in self._tensors if named.kind == TRAINED]
        self._buffer_count = sum(named.kind == BUFFER for named in self._tensors)
        self._parameter_owners = [
            (f"{prefix}.{name}".lstrip("."), layer, name, parameter)
            for prefix, layer in module.named_modules()
            for name, parameter in layer._parameters.items()
        ]
        self._has_run = False
        self.late_ties: tuple[tuple[str, str], ...] = ()  # See `DenseLayout`.
        self._kept_copies: dict[str, Tensor] = {}
        self._copied = [
            (entry, named.tensor)
            for entry, named in zip(self.layout.tensors, self._tensors, strict=True)
            if not named.is_view
        ]
        # A storage outlives `bind_values` only if the model holds another tensor on it.
        self._initial_memory = [
            (named.names[0], weakref.ref(named.tensor.untyped_storage()), get_range(named.tensor))
            for named in self._tensors
        ]
        self.values = allocate_dense_values(self.layout.row_count)
        for entry, named in zip(self.layout.tensors, self._tensors, strict=True):
            entry.write(self.values, named.tensor.detach().numpy())
        self.values += np.float32(0)  # The table stores no negative zeros.
        self.bind_values(self.values)

    def bind_values(self, values: NDArray[np.float32]) -> None:
        """Make the module read `values`, including later changes to it."""
        shape = (self.layout.row_count, DENSE_ROW_WIDTH)
        if values.shape != shape or values.dtype != np.float32:
            raise ValueError(f"values is {values.dtype}{values.shape}, expected float32{shape}")
        self.restore_shared_layers()
        self.values = self._aligned_values = values
        self._kept_copies = {}
        is_aligned = values.ctypes.data % ALIGNMENT_BYTES == 0
        if not (is_aligned and values.flags.c_contiguous and values.flags.writeable):
            self._aligned_values = allocate_dense_values(self.layout.row_count)
        self.parameter_arrays = []
        for entry, named in zip(self.layout.tensors, self._tensors, strict=True):
            if named.is_view:
                array = entry.get_stored_values(self._aligned_values).reshape(entry.shape)
                named.tensor.data = torch.from_numpy(array)
                self.parameter_arrays.append(array)
        self._views = [named for named in self._tensors if named.is_view]
        self._view_states = [get_view_state(named.tensor) for named in self._views]
        self._frozen_hashes: dict[int, int] = {}  # By index in `parameter_arrays`.
        self.load_copies()

    def get_aligned_values(self) -> NDArray[np.float32]:
        if self._aligned_values is not self.values:
            self._aligned_values[:] = self.values
        return self._aligned_values

    def restore_shared_layers(self) -> None:
        """Call this before any use of the module, since another instance may share its layers."""
        if restored_ids := self.layers.restore_state():
            for index, named in enumerate(self._views):
                if id(named.tensor) in restored_ids:  # Its version counts the writes of all.
                    self._view_states[index] = get_view_state(named.tensor)

    def record_first_ties(self) -> None:
        """Call this after each pass. The first, on fixed samples, may tie existing parameters."""
        if self._has_run:
            return
        self._has_run, names = True, {id(named.tensor): named.names[0] for named in self._views}
        for index, (path, layer, name, parameter) in enumerate(self._parameter_owners):
            current = layer._parameters[name]
            if current is not parameter and id(current) in names:
                self._parameter_owners[index] = (path, layer, name, current)
                self.late_ties += ((path, names[id(current)]),)

    def check_parameters(self) -> None:
        """Raise InvalidJobError if the module has written or replaced a view of `values`."""
        for named, state in zip(self._views, self._view_states, strict=True):
            if get_view_state(named.tensor) != state:
                raise build_parameter_write_error(named.names[0])
        for path, layer, name, parameter in self._parameter_owners:
            if layer._parameters[name] is not parameter:
                raise build_parameter_write_error(path)

    def _hash_parameter(self, index: int) -> int:
        return xxhash.xxh3_64_intdigest(self.parameter_arrays[index].reshape(-1).data)

    @contextlib.contextmanager
    def detect_parameter_writes(self, is_enabled: bool) -> Iterator[None]:
        """A write through `parameter.data` or NumPy changes neither the address nor the version.

        The frozen parameters in `values` must not change between the first call and `bind_values`.
        """
        if not is_enabled:
            yield
            return
        self.get_aligned_values()  # A later `load_copies` then changes nothing.
        indices = range(len(self._views))
        hashes = [self._frozen_hashes.get(x) or self._hash_parameter(x) for x in indices]
        self._frozen_hashes = {x: hashes[x] for x in indices if self._views[x].kind == CONSTANT}
        yield
        self.record_first_ties()
        self.check_parameters()
        for index, named in enumerate(self._views):
            if self._hash_parameter(index) != hashes[index]:
                raise build_parameter_write_error(named.names[0])

    def list_initial_ranges(self) -> dict[str, range]:
        """Return the addresses of the tensors' initial values that are still allocated."""
        return {
            name: addresses
            for name, storage, addresses in self._initial_memory
            if storage() is not None
        }

    def load_copies(self) -> None:
        """Reset every tensor that is not a view of `values`."""
        self.restore_shared_layers()
        self.get_aligned_values()
        for entry, tensor in self._copied:
            kept = self._kept_copies.get(entry.name)
            tensor.data = torch.tensor(entry.read(self.values)) if kept is None else kept.clone()
            if entry.name in self._overlaps:
                self._overlapping_copies[entry.name] = tensor.data
            for name in (entry.name, *entry.aliases):  # A forward pass can replace a buffer.
                owner, attribute = self._find_owner(name)
                if getattr(owner, attribute) is not tensor:
                    setattr(owner, attribute, tensor)

    def keep_copies(self) -> None:
        """Make `load_copies` reset to the module's current values, until the next `bind_values`."""
        current = {entry.name: getattr(*self._find_owner(entry.name)) for entry, _ in self._copied}
        self._kept_copies = {
            name: each.detach().clone() for name, each in current.items() if each is not None
        }

    def collect_buffer_changes(self) -> list[NDArray[np.float32]]:
        """Return the flat change of each buffer since `load_copies`."""
        changes: list[NDArray[np.float32]] = []
        for entry, _ in self._copied:
            current = getattr(*self._find_owner(entry.name)).detach().numpy()
            previous = entry.read(self.values)
            copy = self._overlapping_copies.get(entry.name)
            if copy is not None and copy.numpy().tobytes() != previous.tobytes():
                raise InvalidJobError(
                    f"model: the forward pass writes to {entry.name!r}, which shares memory with "
                    f"{self._overlaps[entry.name]!r}, but each is stored separately. Register one "
                    "buffer, and take its views in the forward pass"
                )
            if current.shape != entry.shape:
                raise InvalidJobError(
                    f"model: the forward pass changes the shape of buffer {entry.name!r} from "
                    f"{entry.shape} to {current.shape}"
                )
            if len(changes) < self._buffer_count:
                change = np.subtract(current, previous, dtype=np.float64)
                changes.append(np.asarray(change, np.float32).ravel())
            elif current.tobytes() != previous.tobytes():
                raise InvalidJobError(
                    f"model: the forward pass changes {entry.name!r}; only buffers whose initial "
                    "values are finite and exact in float32 may change"
                )
        return changes

    def _find_owner(self, name: str) -> tuple[nn.Module, str]:
        path, _, attribute = name.rpartition(".")
        return self._module.get_submodule(path), attribute
