"""Finds the untrained tensors whose initial values the model keeps, in a view or a cached result.

That is correct for as long as the tensor has those values. The workers are forked from a process
that has run the model on them, and graphs and programs store such a result as a constant.
"""

import collections
import contextlib
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.checks.parameter_access import AccessRecorder, select_read_arguments
from shardembed.models.checks.synthetic_lengths import call_with_accepted_inputs, is_model_exception
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.layout import DenseTensor
from shardembed.models.operator_log import list_tensors
from shardembed.models.text_conversions import is_result_only_printed
from shardembed.system.forks import call_in_fork, start_fork


class ReadCounter(AccessRecorder):
    def __init__(self, runner: DenseRunner, ignores_messages: bool) -> None:
        super().__init__(runner)
        self._ignores_messages = ignores_messages
        pairs = zip(runner.state.tensors, runner.layout.tensors, strict=True)
        self._entries = {id(tensor): entry for tensor, entry in pairs}
        self.counts = collections.Counter[DenseTensor]()

    def __torch_function__(
        self,
        function: Callable[..., Any],
        types: object,
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
    ) -> Any:
        result = super().__torch_function__(function, types, args, kwargs)
        name = getattr(function, "__name__", "")
        arguments = select_read_arguments(name, args, kwargs or {}, result)
        if name in ("__getitem__", "__get__") and list_tensors(result):  # The view may be kept.
            arguments.append(args[0])
        ids = set(map(id, list_tensors(arguments))) & self._entries.keys()
        if ids and not (self._ignores_messages and is_result_only_printed(sys._getframe(1))):
            self.counts.update(self._entries[each] for each in ids)
        return result


def compare_first_passes(
    runner: DenseRunner, is_compiled: bool, ignores_messages: bool
) -> set[str]:
    """A cache makes the first pass read a tensor more often than the later ones do."""
    inputs = create_synthetic_input(runner.spec, runner.spec.get_synthetic_sample_count(), key=0)
    counts, names = [], set[str]()
    for is_training in (True, True, False, True, False):
        with contextlib.redirect_stdout(None), ReadCounter(runner, ignores_messages) as counter:
            if is_training:
                runner.train_micro_batch(*inputs, 0, 0)
            else:
                runner.predict_logits(*inputs)
        counts.append(counter.counts)
        names.update(counter.stale_addresses)
    excess = counts[0] - counts[1]
    cached = {each.name for each in excess}
    if runner.has_mode_hooks and not is_compiled:
        # `train()` clears these caches, and runs between a load and the first pass. A buffer may
        # change between two of its calls, and a program would store the cache as a constant.
        cleared = {
            x.name for x in excess if counts[4][x] >= excess[x] and counts[3][x] == counts[0][x]
        }
        cached -= cleared & dict(runner.module.named_parameters()).keys()
    return names | cached | {each.name for each in counts[2] - counts[4]}


def hash_retained_values(runner: DenseRunner, is_compiled: bool) -> dict[str, str]:
    """Return `DenseLayout.retained_hashes`. Call it in a fork."""

    def find_retained_names() -> set[str]:
        """Following the source of each read is slow, so it only confirms a finding."""
        names = call_in_fork(compare_first_passes, runner, is_compiled, False)
        return names and names & call_in_fork(compare_first_passes, runner, is_compiled, True)

    try:
        names = call_with_accepted_inputs(runner.job, runner.spec, find_retained_names)
    except (InvalidJobError, SystemExit) as error:
        if not is_model_exception(error):
            raise
        return {}  # The code does not support a function mode, so it is not traced either.
    layout, values = runner.layout, runner.get_initial_values()
    untrained = (each for each in layout.tensors if each.row_start >= layout.buffer_row_start)
    return {each.name: each.hash_values(values) for each in untrained if each.name in names}


def check_retained_buffers(runner: DenseRunner) -> None:
    """Training would raise the same error at the buffer's first change."""
    if runner.retained_names:
        runner.bind_values(runner.get_initial_values())
        inputs = create_synthetic_input(runner.spec, runner.spec.get_synthetic_sample_count(), 0)
        runner.train_micro_batch(*inputs, 0, 0)


@contextlib.contextmanager
def start_retention_check(runner: DenseRunner) -> Iterator[Callable[[], dict[str, str]]]:
    """Call this before the first pass. Yield a function that waits for the result, once."""
    layout = runner.layout
    if not runner.job.model.factory or all(
        each.row_start < layout.buffer_row_start for each in layout.tensors
    ):
        yield dict
        return
    is_compiled = runner.job.model.execution == "compiled"  # See also `check_cleared_caches`.
    with start_fork(hash_retained_values, runner, is_compiled) as wait_for_hashes:
        yield wait_for_hashes
