"""The two kinds of memory location. The type checker does not let one stand for the other."""

from typing import TYPE_CHECKING, Self

if TYPE_CHECKING:

    class Location(int):
        """Adding a byte count keeps the kind, which a `NewType` would lose."""

        def __add__(self, byte_count: int) -> Self: ...

    class Address(Location):
        """Valid only in the process that computed it: each process maps the arena elsewhere."""

    class ArenaOffset(Location):
        """Bytes from the start of a host's arena. Valid in all processes of that host."""

else:
    # Numba and msgspec accept only plain integers.
    Address = ArenaOffset = int
