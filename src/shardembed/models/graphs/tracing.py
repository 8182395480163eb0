"""Traces one pass of the user's code. Each function changes the model, so call it in a fork."""

import contextlib
import copy
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import msgspec
import torch
import xxhash
from torch import Tensor, nn
from torch.utils._pytree import tree_map_only

from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import SyntheticInput
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.execution.attention import disable_attention_fast_path
from shardembed.models.execution.module_state import build_parameter_write_error
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.capsules import replace_capsule_function
from shardembed.models.graphs.recorder import UNKNOWN_LOCATION, GraphRecorder
from shardembed.models.graphs.records import (
    DENSE,
    EMBEDDING_METHODS,
    GUARD,
    OUTPUT,
    SAMPLE_COUNT,
    STATE,
    Graph,
    Node,
    iterate_references,
)
from shardembed.models.graphs.traced_numbers import TRACED_BUILTINS
from shardembed.models.loss import check_shape, extract_logits
from shardembed.models.operator_log import list_tensors
from shardembed.models.specification import ModelSpec
from shardembed.models.user_modules.user_code import (
    LIBRARY_DIRECTORIES,
    imported_sources,
    report_model_errors,
)
from shardembed.models.vectors import PooledVectors, ReusableBuffer

EAGER_REMEDY = (
    "To run the Python code instead, which each load of the export then needs, set "
    'model.execution: add `execution = "eager"` to [model].'
)


class UntraceableModelError(InvalidJobError):
    """No graph computes what the model's code does."""


class Trace(NamedTuple):
    graph: Graph
    constants: dict[str, Tensor]  # By the hash of their values.
    read_constants: list[Tensor]  # Those that no node writes to, in the order of the nodes.
    # The initial values of written constants, and what calls with opaque arguments have read.
    further_constants: list[Tensor]
    graph_hash: str
    operator_hash: str  # Like `graph_hash`, without the values of `constants`.
    line_hashes: dict[str, str]  # Of the functions and constants of each source line.
    changing_names: frozenset[str] = frozenset()  # Of the state that training may change.
    needs_current_rules: bool = False  # Whether release 0.5.0 recorded this pass differently.


def build_refusal(reason: str) -> UntraceableModelError:
    return UntraceableModelError(f"The model cannot be traced: {reason}. {EAGER_REMEDY}")


def detach_vectors(tensor: Tensor) -> Tensor:
    """Keep the backward function of `EmbeddingBatch` out of the graph."""
    return tensor.detach().requires_grad_().clone() if tensor.requires_grad else tensor


class RecordedEmbeddingBatch(EmbeddingBatch):
    def __init__(self, embeddings: EmbeddingBatch, recorder: GraphRecorder) -> None:
        self.spec = embeddings.spec
        self.sample_count = recorder.add_size(embeddings.sample_count, SAMPLE_COUNT)

        def create_method(name: str) -> Any:
            def call_method(*args: Any, **kwargs: Any) -> Any:
                result = getattr(embeddings, name)(*args, **kwargs)
                return tree_map_only(Tensor, detach_vectors, result)

            return lambda *args, **kwargs: recorder.record_input_call(
                name, call_method, args, kwargs
            )

        vars(self).update({name: create_method(name) for name in EMBEDDING_METHODS})


def create_arguments(spec: ModelSpec, inputs: SyntheticInput) -> tuple[Tensor, EmbeddingBatch]:
    vectors = PooledVectors(spec, *inputs, inputs.vectors.copy(), ReusableBuffer())
    return torch.tensor(inputs.batch.dense), EmbeddingBatch(vectors)


def iterate_user_namespaces(module: nn.Module) -> Iterator[dict[str, Any]]:
    for name in {*imported_sources, *(type(layer).__module__ for layer in module.modules())}:
        path = getattr(sys.modules.get(name), "__file__", None)
        if path and not path.startswith(LIBRARY_DIRECTORIES):
            yield vars(sys.modules[name])


@contextlib.contextmanager
def record_pass(
    runner: DenseRunner, inputs: SyntheticInput, recorder: GraphRecorder
) -> Iterator[tuple[Tensor, EmbeddingBatch]]:
    """Yield the arguments of the model."""
    for namespace in iterate_user_namespaces(runner.module):
        namespace.update(TRACED_BUILTINS | namespace)
    if "torch._dynamo" in sys.modules:
        torch.compiler.set_stance("force_eager")
    runner.state.load_copies()
    state = runner.module.state_dict(keep_vars=True)
    for tensor in runner.layout.tensors:
        recorder.add_input(state[tensor.name], STATE, tensor.name)
    buffers = [
        (each, each.clone()) for each in state.values() if not isinstance(each, nn.Parameter)
    ]
    dense, embeddings = create_arguments(runner.spec, inputs)
    recorder.add_input(dense, DENSE)
    torch.default_generator.manual_seed(0)
    with report_model_errors("the model"), recorder.record_calls():
        yield dense, RecordedEmbeddingBatch(embeddings, recorder)
    for buffer, original in buffers:  # The schema of batch normalization declares no write.
        if not torch.equal(buffer, original):
            recorder.mark_written(buffer)


def record_scoring(runner: DenseRunner, inputs: SyntheticInput, recorder: GraphRecorder) -> Any:
    """The graph includes the `eval` method, which may derive tensors from the trained ones."""
    with (
        torch.no_grad(),
        disable_attention_fast_path(),
        record_pass(runner, inputs, recorder) as arguments,
    ):
        runner.module.eval()
        return runner.module(*arguments)


def is_validation(
    runner: DenseRunner, inputs: SyntheticInput, guard_number: int, uses_previous_rules: bool
) -> bool:
    """Return whether the code raises an exception of its own at the guard's other outcome."""
    recorder = GraphRecorder(
        is_stored=False, negated_guard_number=guard_number, ignores_texts=uses_previous_rules
    )
    try:
        with contextlib.redirect_stdout(None):
            record_scoring(runner, inputs, recorder)
    except (InvalidJobError, SystemExit):
        return recorder.guard_count == guard_number and not recorder.refusal
    return False


def trace_scoring(
    runner: DenseRunner,
    inputs: SyntheticInput,
    uses_previous_rules: bool,
    rebinds_data: bool = False,
) -> Trace | None:
    """Return None if the pass needs `rebinds_data`."""
    recorder = GraphRecorder(
        is_stored=True, rebinds_data=rebinds_data, ignores_texts=uses_previous_rules
    )
    layers = runner.module.modules()
    replace_capsule_function([*iterate_user_namespaces(runner.module), *map(vars, layers)])
    outputs = record_scoring(runner, inputs, recorder)
    if isinstance(outputs, Mapping):  # Only the loss can use an object of another type.
        outputs = {
            name: value
            for name, value in outputs.items()
            if isinstance(value, int | float | str | None) or list_tensors(value)
        }
    output_index = recorder.add_node(OUTPUT, outputs)
    if not (recorder.assignments.is_exact or uses_previous_rules):
        return None
    needs_current_rules = rebinds_data or bool(recorder.text_guard_indices)
    return finish_trace(recorder, output_index)._replace(needs_current_rules=needs_current_rules)


def trace_training(runner: DenseRunner, inputs: SyntheticInput) -> Trace:
    """The graph has the forward pass, the loss, and the Python code of the backward pass."""
    recorder, names, batch = GraphRecorder(is_stored=False), runner.spec.label_names, inputs.batch
    labels = dict(zip(names, map(torch.tensor, batch.labels.T), strict=True))
    for name, label in labels.items():
        recorder.add_input(label, "label", name)
    outputs: Any = None
    runner.state.load_copies()
    initial_state = runner.module.state_dict(keep_vars=True)
    if not runner.job.model.factory:
        outputs = torch.tensor(runner.predict_logits(*inputs), requires_grad=True).clone()
        recorder.add_input(outputs, "logits")
    with torch.enable_grad(), record_pass(runner, inputs, recorder) as arguments:
        if runner.job.model.factory:
            outputs = runner.module(*arguments)
        losses = logits = extract_logits(outputs, names, batch.sample_count)
        if runner.loss_function:
            named_outputs = dict(outputs) if isinstance(outputs, Mapping) else {}
            named_outputs.update(zip(names, logits.unbind(1), strict=True))
            losses = runner.loss_function(named_outputs, labels)
            losses = check_shape(losses, (batch.sample_count, 1), "the result of model.loss")
        root, gradient = losses.sum(), torch.ones(())
        recorder.is_backward = True
        if root.requires_grad:  # The recorder would treat `backward` as a single call.
            torch.autograd.graph._engine_run_backward(
                (root,), (gradient,), False, False, (), allow_unreachable=True, accumulate_grad=True
            )
    state = runner.module.state_dict(keep_vars=True)
    written_nodes = (recorder.nodes[index] for index in recorder.list_written_inputs())
    written_names = [node.args[0] for node in written_nodes if node.function == STATE]
    for name in written_names:
        if isinstance(state.get(name), nn.Parameter):
            raise build_parameter_write_error(name)
    changing_names = frozenset(
        name
        for name, tensor in initial_state.items()
        if tensor.requires_grad or name in written_names or state.get(name) is not tensor
    )
    trace = finish_trace(recorder, recorder.add_node(OUTPUT, root))
    return trace._replace(changing_names=changing_names)


def hash_tensor(tensor: Tensor) -> str:
    checksum = xxhash.xxh3_128(f"{tensor.dtype}{list(tensor.shape)}".encode())
    checksum.update(tensor.reshape(-1).view(torch.uint8).numpy().data if tensor.numel() else b"")
    return checksum.hexdigest()


def hash_nodes(nodes: list[Any]) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(nodes, order="sorted"))


def finish_trace(recorder: GraphRecorder, output_index: int) -> Trace:
    """The hashes omit the guards of texts, which the graphs in commits of 0.5.0 lack."""
    if recorder.refusal:
        raise build_refusal(recorder.refusal)
    roots = {output_index, *recorder.effect_indices}
    if not recorder.text_guard_indices:
        return build_trace(recorder, recorder.nodes, roots)
    trace = build_trace(recorder, copy.deepcopy(recorder.nodes), roots)
    guarded = build_trace(recorder, recorder.nodes, roots | recorder.text_guard_indices)
    return trace._replace(graph=guarded.graph, constants=guarded.constants)


def build_trace(recorder: GraphRecorder, nodes: list[Node], roots: set[int]) -> Trace:
    """Keep the `nodes` on which `roots` depend. This renumbers their references in place."""
    required = set(roots)
    for index in reversed(range(len(nodes))):
        if index in required:
            required.update(each["node"] for each in iterate_references(nodes[index]))
    new_indices = {index: new_index for new_index, index in enumerate(sorted(required))}
    written_indices = [index for index in recorder.list_written_inputs() if index in required]
    graph = Graph([], [new_indices[index] for index in written_indices], {})
    constants, constant_names, lines = dict[str, Tensor](), [], defaultdict[str, list[Any]](list)
    further_constants: list[Tensor] = []
    for index, new_index in new_indices.items():
        node, location = nodes[index], recorder.locations[index]
        for reference in iterate_references(node):
            reference["node"] = new_indices[reference["node"]]
        lines[location].append(node)
        if node.function == GUARD:
            graph.guard_locations[new_index] = location
        contents = recorder.call_contents.get(index, [])
        if (tensor := recorder.constants.get(index)) is not None:
            constants[name := hash_tensor(tensor)] = tensor
            node = Node(node.function, [name, *node.args])
            if index in written_indices:
                contents = recorder.select_read_values(index)
            else:
                constant_names.append(name)
                lines[location].append(node)
        further_constants += contents
        lines[location] += map(hash_tensor, contents)
        graph.nodes.append(node)
    operator_hash = hash_nodes([nodes[index] for index in new_indices])
    lines.pop(UNKNOWN_LOCATION, None)
    line_hashes = {location: hash_nodes(nodes)[:8] for location, nodes in lines.items()}
    graph_hash = hash_nodes([operator_hash, *constant_names, *map(hash_tensor, further_constants)])
    return Trace(
        graph,
        constants,
        [constants[x] for x in constant_names],
        further_constants,
        graph_hash,
        operator_hash,
        line_hashes,
    )
