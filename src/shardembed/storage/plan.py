"""The plan: which host stores each part of each table, and how its rows are exchanged."""

from collections.abc import Iterator

from msgspec import Struct, field

from shardembed.config.host_grid import HostGrid
from shardembed.config.job import Route, Scheme

# A round is sent in four bits, of which one value means no round.
MAX_ROUND_COUNT = 14
# Per host, so that a command to move a row fits in 32 bits: the rows in its shards of relocated
# tables, and the spare slots in all its pools.
MAX_RELOCATED_ROW_COUNT = 2**28
MAX_POOL_ROW_COUNT = 2**27


class Shard(Struct, frozen=True, order=True):
    """A rectangle of a table. Row `r` has the position `r * row_multiplier % row_count`."""

    table_index: int
    position_start: int
    position_stop: int
    column_start: int
    column_stop: int
    row_multiplier: int

    @property
    def row_count(self) -> int:
        return self.position_stop - self.position_start

    @property
    def column_count(self) -> int:
        return self.column_stop - self.column_start


class TablePlan(Struct, frozen=True, kw_only=True):
    """A table cut into row blocks and column blocks, with one owning host for each rectangle."""

    # Strictly increasing, from 0 to the row count. A shard has fewer than 2**31 rows.
    position_boundaries: tuple[int, ...]
    # Strictly increasing multiples of COLUMN_BLOCK_WIDTH, from 0, and finally the table's width.
    column_boundaries: tuple[int, ...]
    # The owner of row block r and column block c is hosts[r * column_block_count + c].
    hosts: tuple[int, ...]
    # `numerics.rows.choose_row_multiplier(row_count)`, or 1 for one row block and the dense table.
    row_multiplier: int = 1
    scheme: Scheme = "dedup"
    route: Route = "host"
    # Every host has a read-only replica of all rows, or of `hot_rows` (sorted row indices).
    is_replicated: bool = False
    hot_rows: tuple[int, ...] = ()
    # Rows move to the hosts that use them. Requires `dedup` on `relocation_route`, one column
    # block, no replicas, and `sgd` or `rowwise_adagrad`.
    is_relocated: bool = False

    @property
    def column_block_count(self) -> int:
        return len(self.column_boundaries) - 1


class Plan(Struct, frozen=True, kw_only=True):
    host_count: int
    # One per layout of `build_table_layouts`. The last is the dense table: replicated, with one
    # column block, and at most one row block per host.
    tables: tuple[TablePlan, ...]
    # Each host's micro-batches of a step are exchanged and computed in this many rounds.
    round_count: int = 1
    # Each host's micro-batches in a full step. Empty divides them equally.
    micro_batch_counts: tuple[int, ...] = ()
    # Whether vectors cross links in the lossless packed encoding.
    is_packed: bool = True
    # The route of samples, dense gradients, dense parameters and replicas.
    control_route: Route = "host"
    # The spare slots of each host for each class of relocated rows. See storage/slots.py.
    # `name` is that of commit format 1.
    relocation_pool_row_count: int = field(default=0, name="guest_row_count")
    # Set if the job does not fit with `commit.buffer_fraction`, or is slower with it.
    max_buffer_fraction: float | None = None
    # Whether the last but one of `tables` is the key table: dedup, one column block, no replicas.
    has_key_table: bool = False
    # The hosts whose work as relays of the grid goes to the others of their column.
    excluded_relays: tuple[int, ...] = ()

    @property
    def grid(self) -> HostGrid:
        return HostGrid(self.host_count, self.excluded_relays)

    @property
    def embedding_tables(self) -> tuple[TablePlan, ...]:
        return self.tables[: -1 - self.has_key_table]

    @property
    def key_table(self) -> TablePlan:
        assert self.has_key_table
        return self.tables[-2]

    @property
    def dense_table(self) -> TablePlan:
        return self.tables[-1]

    @property
    def dense_table_index(self) -> int:
        return len(self.tables) - 1

    @property
    def relocation_route(self) -> Route:
        """The route of all relocated tables. Queries for their rows use `control_route`."""
        routes = (table.route for table in self.tables if table.is_relocated)
        return next(routes, self.control_route)

    def count_relocated_rows(self) -> list[int]:
        """Return each host's number of rows in the shards of relocated tables."""
        row_counts = [0] * self.host_count
        for host_index, shard in self.iterate_shards():
            row_counts[host_index] += shard.row_count * self.tables[shard.table_index].is_relocated
        return row_counts

    def iterate_shards(self) -> Iterator[tuple[int, Shard]]:
        """Yield the host and the shard, by table, then row block, then column block."""
        for table_index, table in enumerate(self.tables):
            for index, host_index in enumerate(table.hosts):
                row_block, column_block = divmod(index, table.column_block_count)
                shard = Shard(
                    table_index,
                    table.position_boundaries[row_block],
                    table.position_boundaries[row_block + 1],
                    table.column_boundaries[column_block],
                    table.column_boundaries[column_block + 1],
                    table.row_multiplier,
                )
                yield host_index, shard
