"""Gives each instance of a model its own state of the layers that instances share.

The model check, a serving copy and a load each call the factory, and all get the same object for a
layer that is built at module level. A copy cannot replace it, since the forward pass may name the
variable. Instead, an instance restores its state of the layer before each use.
"""

import functools
import weakref
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn

from shardembed.models.construction.tensor_copies import TensorCopier
from shardembed.models.user_modules.inspection import read_layer_attributes

Snapshot = Callable[[], None]  # A call restores the recorded state.
# A shared object holds its `Component`, whose initial state must outlive all instances.
COMPONENT_ATTRIBUTE = "_shardembed_component"


class Component:
    """A layer or a tensor of at least one instance."""

    def __init__(self, value: nn.Module | Tensor) -> None:
        self.value = value
        self.restore_initial_state = take_snapshot(value, restores_copy=True)
        self.is_shared = False
        self.owner: weakref.ref[InstanceLayers] | None = None  # Its state is the current one.

    def __reduce__(self) -> tuple[type, tuple[()]]:
        """A pickle or a deep copy of `value` gets an empty tuple as its `COMPONENT_ATTRIBUTE`."""
        return tuple, ()

    def mark_shared(self) -> None:
        self.is_shared = True
        vars(self.value)[COMPONENT_ATTRIBUTE] = self

    def release_owner(self, snapshot: Snapshot) -> None:
        """Leave `snapshot` for the owner's next `restore_state`."""
        if owner := self.owner and self.owner():
            owner.snapshots[self] = snapshot
        self.owner = None


components: weakref.WeakValueDictionary[int, Component] = weakref.WeakValueDictionary()  # By ID.


class InstanceLayers:
    """The components of one instance."""

    def __init__(self) -> None:
        self._components: list[Component] = []
        self.snapshots: dict[Component, Snapshot] = {}  # Of those that another instance has used.

    def register_module(self, module: nn.Module) -> None:
        """Become the owner of the components of `module`, a result of `call_isolated_factory`."""
        for key, value in collect_layers_and_tensors(module).items():
            component = components[key] = components.get(key) or Component(value)
            component.owner = weakref.ref(self)
            self._components.append(component)

    def has_shared_components(self) -> bool:
        return any(component.is_shared for component in self._components)

    def restore_state(self) -> set[int]:
        """Undo the changes of other instances, and return the IDs of the restored objects."""
        snapshots, self.snapshots = self.snapshots, {}
        for component, restore_snapshot in snapshots.items():
            component.release_owner(take_snapshot(component.value))
            restore_snapshot()
            component.owner = weakref.ref(self)
        return {id(component.value) for component in snapshots}


def call_isolated_factory(factory: Callable[[], nn.Module]) -> nn.Module:
    """Call `factory` with all shared components in their initial state.

    Only its result shows which are shared, so a call that finds new ones is repeated.
    """
    while True:
        known = dict(components.items())
        snapshots = {component: take_snapshot(component.value) for component in known.values()}
        shared, used = {each for each in snapshots if each.is_shared}, set[Component]()
        try:
            for component in shared:
                component.restore_initial_state()
            module = factory()
            used = {known[key] for key in collect_layers_and_tensors(module) if key in known}
        finally:
            for component in shared - used:
                snapshots[component]()
        for component in used:
            component.mark_shared()
            component.release_owner(snapshots[component])
        if used <= shared:
            return module


def collect_layers_and_tensors(module: nn.Module) -> dict[int, nn.Module | Tensor]:
    values: list[nn.Module | Tensor] = [*module.modules()]
    attributes: list[object] = [*module.parameters(), *module.buffers()]
    for layer in module.modules():
        attributes += read_layer_attributes(layer).values()
    values += [each for each in attributes if isinstance(each, Tensor) and is_plain_tensor(each)]
    return {id(value): value for value in values}


def is_plain_tensor(tensor: Tensor) -> bool:
    """Return whether a clone can be assigned to `tensor.data`."""
    return (
        not nn.parameter.is_lazy(tensor)
        and tensor.layout == torch.strided
        and tensor.is_leaf
        and not tensor.is_inference()
    )


def take_snapshot(value: nn.Module | Tensor, restores_copy: bool = False) -> Snapshot:
    """A tensor's memory is not copied. With `restores_copy`, each restore assigns a copy of it."""
    if isinstance(value, Tensor):
        data = TensorCopier(value.data) if restores_copy else value.data
        return functools.partial(restore_tensor, value, data, value.requires_grad)
    containers = [
        (each, each.copy())
        for each in (vars(value), *vars(value).values())
        if type(each) in (dict, OrderedDict, list, set)
    ]
    # A scripted layer has its mode outside `vars`, and a frozen one has none.
    return functools.partial(restore_layer, value, containers, getattr(value, "training", None))


def restore_tensor(tensor: Tensor, data: Tensor | TensorCopier, requires_grad: bool) -> None:
    tensor.data = data.create_copy() if isinstance(data, TensorCopier) else data
    tensor.requires_grad = requires_grad


def restore_layer(
    layer: nn.Module, containers: list[tuple[Any, Any]], is_training: bool | None
) -> None:
    component = vars(layer).get(COMPONENT_ATTRIBUTE)
    for container, contents in containers:
        container.clear()
        (container.extend if type(container) is list else container.update)(contents)
    vars(layer)[COMPONENT_ATTRIBUTE] = component
    if is_training is not None:
        layer.training = is_training
