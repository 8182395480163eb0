"""The nodes that turn a step's samples into lists of vectors, several steps before it runs."""

import numpy as np

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.data.loading.sample_messages import SampleCodec
from shardembed.engine.graph import Messages, Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph, set_vector_lists
from shardembed.exchange.owner import OwnerIndex, build_owner_index
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.request_lists import RowQueries
from shardembed.exchange.requester import NO_QUERIES, RequestBuilder, RequesterIndex
from shardembed.exchange.routing import Routing
from shardembed.training import priorities
from shardembed.training.balancing.load_balancing import LoadBalancer
from shardembed.training.balancing.sample_passing import SamplePassing, copy_to_arena, list_contents
from shardembed.training.lookahead.key_resolution import KeyNodes, ResetNodes
from shardembed.training.lookahead.relocation import RelocationNodes
from shardembed.training.lookahead.request_nodes import RequestNodes
from shardembed.training.samples import SAMPLE_BUFFER_COUNT, StepInput

# The steps whose samples have been read: the running one, and those after it.
OPEN_STEP_COUNT = 9
INDEX_LOOKAHEAD_STEPS = 3


def count_assembly_steps(routing: Routing) -> int:
    """Return how many steps before its own a batch is assembled at the earliest."""
    return INDEX_LOOKAHEAD_STEPS + 2 + (2 if routing.plan.has_key_table else bool(routing.slots))


class IndexNodes:
    """`indexed` sets all four arguments. `locations` is given if the plan relocates rows.

    `assembled` has the samples that the plan gives this host, and `batch` those that it trains on.
    Training gives the `clock_offset` and the `frozen_step_counts` of its dynamic tables.
    """

    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        builder: RequestBuilder,
        queue_name: str,
        locations: RowLocationTable | None,
        is_training: bool,
        balancer: LoadBalancer | None = None,
        clock_offset: int | None = None,
        frozen_step_counts: tuple[int, ...] = (),
    ) -> None:
        routing = self._routing = graph.routing
        self._builder, self._is_training, self._codec = builder, is_training, SampleCodec(job)
        self.replies, self.gradients = graph.create_argument(), graph.create_argument()
        self.run_sums, self.updates = graph.create_argument(), graph.create_argument()
        # Each of these nodes gets one task per micro-batch of its round.
        self.model_nodes: list[tuple[int, Node]] = []
        self.input: Node[StepInput] = graph.add_node("read_samples", action=queue_name)
        self.input.add_dependencies(self.input.get_earlier())
        sent = graph.add_node(
            "send_samples", [self.input], self._send_samples, priority=priorities.SAMPLES.task
        )
        self.input.add_dependencies(sent.get_earlier(SAMPLE_BUFFER_COUNT))
        self.batch = self.assembled = graph.add_node(
            "assemble_batch",
            [sent],
            self._assemble_batch,
            priority=(priorities.KEYS if routing.plan.has_key_table else priorities.ASSEMBLY).task,
            messages=Messages(0, routing.plan.control_route, priorities.SAMPLES.frame),
        )
        self.relocation = self._passing = None
        if balancer:
            self._passing = SamplePassing(graph, self._codec, balancer, self.input, self.assembled)
            self.batch = self._passing.received
        keys = None
        if routing.plan.has_key_table:
            keys = KeyNodes(graph, job, self.input, self.batch, clock_offset, frozen_step_counts)
            self.batch = keys.batch
        if locations:
            freed = keys.freed if keys else None
            self.relocation = RelocationNodes(graph, locations, self.batch, is_training, freed)
        located = self.relocation.located if self.relocation else self.batch
        self.requester = graph.add_node(
            "index_requests", [located], self._index_requests, priority=priorities.REQUESTS.task
        )
        self.resets = None
        if keys and keys.frees_rows:
            self.resets = ResetNodes(graph, keys, self.input, located, self._get_queries)
        self.requests = RequestNodes(graph, self.replies, self.gradients)
        self.indexed: Node[OwnerIndex] = graph.add_node(
            "index_owned_rows",
            [
                self.requester,
                *self.requests.received,
                *([self.resets.received] if self.resets else []),
            ],
            self._index_owned_rows,
            priority=priorities.OWNER_INDEX,
        )

    def limit_lookahead(self, step_ended: Node) -> None:
        """Bound the memory of indices."""
        distance = count_assembly_steps(self._routing)
        self.assembled.add_dependencies(step_ended.get_earlier(distance))
        first = self.relocation.planned if self.relocation else self.requester
        first.add_dependencies(step_ended.get_earlier(INDEX_LOOKAHEAD_STEPS + 1))

    def yield_to_model(self, model_started: Node) -> None:
        """Release each index task together with the micro-batches of an earlier step.

        It then runs after them. In the short wait for their replies, it would delay one of them.
        """
        distance = count_assembly_steps(self._routing) - 1
        self.assembled.add_dependencies(model_started.get_earlier(distance))
        first = self.relocation.planned if self.relocation else self.requester
        first.add_dependencies(model_started.get_earlier(INDEX_LOOKAHEAD_STEPS))
        self.indexed.add_dependencies(model_started.get_earlier(INDEX_LOOKAHEAD_STEPS - 1))

    def get_first_position(self, task: Task) -> int:
        """Return the position in the step of the first sample of `batch`."""
        if self._passing:
            return self._passing.get_positions(task)[0]
        return task.get_result(self.input).share.start

    def _send_samples(self, task: Task) -> None:
        step_input = task.get_result(self.input)
        task.expect_messages(self.assembled, step_input.source_count)
        task.send_messages(self.assembled, step_input.decoded)

    def _assemble_batch(self, task: Task) -> SampleBatch:
        share, contents = task.get_result(self.input).share, list_contents(task, self.assembled)
        with task.scope.create_child() as temporary:
            allocators = task.scope.create_array, temporary.create_array
            batch = share.assemble_batch(self._codec, contents, *allocators)
        if self._passing:
            self._passing.send_samples(task, batch)
        return copy_to_arena(task, batch)

    def _get_queries(self, task: Task) -> RowQueries:
        return self.relocation.get_queries(task) if self.relocation else NO_QUERIES

    def _index_requests(self, task: Task) -> RequesterIndex:
        batch, queries = task.get_result(self.batch), self._get_queries(task)
        requester = self._builder.build_index(batch, self._is_training, queries, task.scope)
        self.requests.send_requests(task, requester.message_ranges)
        task_counts = np.diff(requester.round_starts).tolist()
        for round_index, node in self.model_nodes:
            task.add_tasks(node, task_counts[round_index])
        return requester

    def _index_owned_rows(self, task: Task) -> OwnerIndex:
        routing, requester = self._routing, task.get_result(self.requester)
        offsets, lengths = self.requests.get_requests(task)
        owner = build_owner_index(routing, offsets, lengths, requester.local_gradients, task.scope)
        if self.resets:
            owner = owner.add_resets(task.get_result(self.resets.received).row_keys, task.scope)
        set_vector_lists(task, self.replies, owner.replies, requester.replies)
        if self._is_training:
            set_vector_lists(task, self.gradients, requester.gradients, owner.gradients)
            set_vector_lists(task, self.run_sums, requester.run_sums, owner.gradients)
            set_vector_lists(task, self.updates, owner.updates, owner.gradients)
        return owner
