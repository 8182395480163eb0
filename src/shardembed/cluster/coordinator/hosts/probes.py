"""Connectivity probes between the candidates for a generation.

See journal/design/control-plane.md.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from shardembed.cluster.common.rpc import MAX_CONCURRENT_PINGS, ControlRpcClient
from shardembed.cluster.coordinator.observation import ProbeResult
from shardembed.cluster.coordinator.rules.members import find_excluded
from shardembed.config.host_grid import HostGrid
from shardembed.errors import PeerError
from shardembed.planner.cost.access_profile import MAX_ALL_PAIRS_HOST_COUNT

# Up to this many agents, each probes all others. In more, each pair is probed at most once.
MAX_PROBE_TARGET_COUNT = 32
# An exclusion gives the remaining hosts another grid, which is probed in the next round.
MAX_GRID_ROUND_COUNT = 4
# Allowed for each ping that waits for others. One takes about 1 ms of CPU.
QUEUED_PING_SECONDS = 0.04
# A pair that has failed before usually fails again, and every recovery would wait for its timeout.
# This one still allows for a retransmitted SYN.
KNOWN_PAIR_TIMEOUT_SECONDS = 1.5

Pair = tuple[str, str]  # The addresses of a ping's source and target.


def list_successors(addresses: Sequence[str], index: int) -> list[str]:
    """Return the following half of the ring, so that each pair is in one host's list at least."""
    count = len(addresses)
    return [addresses[(index + distance) % count] for distance in range(1, count // 2 + 1)]


def list_grid_targets(addresses: Sequence[str], index: int) -> list[str]:
    """Return the grid peers among `list_successors`. Commits avoid broken links by themselves."""
    count = len(addresses)
    peers = HostGrid(count).get_peers(index)
    return [addresses[peer] for peer in peers if (peer - index) % count <= count // 2]


def select_suspected(suspected: Collection[str], addresses: Collection[str]) -> list[str]:
    """Return the suspected peers that one agent pings in a probe of `addresses`."""
    return sorted(each for each in suspected if each in addresses)[:MAX_PROBE_TARGET_COUNT]


class Prober:
    """Accumulates the results of several rounds of pings."""

    def __init__(
        self, control_rpc: ControlRpcClient, timeout: float, known_pairs: Collection[Sequence[str]]
    ) -> None:
        self._control_rpc, self._timeout = control_rpc, timeout
        self._known_pairs = set(map(frozenset, known_pairs))
        self.failed_addresses: set[str] = set()
        self.broken_pairs: set[Pair] = set()

    def probe_targets(self, targets: Mapping[str, Sequence[str]]) -> bool:
        """Return whether a pair between two responsive agents has failed for the first time."""
        pairs = self._ping_targets(targets)
        # One ping can time out on a link that still drains, and an exclusion moves a host's shards.
        repeated: defaultdict[str, list[str]] = defaultdict(list)
        for source, target in pairs:
            if target in self.failed_addresses or self._is_known(source, target):
                self.broken_pairs.add((source, target))
            else:
                repeated[source].append(target)
        self._known_pairs.update(map(frozenset, pairs - self.broken_pairs))
        new_pairs = self._ping_targets(repeated) if repeated else set()
        self.broken_pairs |= new_pairs
        return bool(new_pairs)

    def build_result(self, ids_by_address: Mapping[str, str]) -> ProbeResult:
        return ProbeResult(
            frozenset(ids_by_address.values()),
            frozenset(ids_by_address[address] for address in self.failed_addresses),
            frozenset(
                (ids_by_address[source], ids_by_address[target])
                for source, target in self.broken_pairs
                if target not in self.failed_addresses  # That says nothing about the link.
            ),
        )

    def _is_known(self, source: str, target: str) -> bool:
        return frozenset((source, target)) in self._known_pairs

    def _ping_targets(self, targets: Mapping[str, Sequence[str]]) -> set[Pair]:
        known_timeout = min(self._timeout, KNOWN_PAIR_TIMEOUT_SECONDS)
        requests = {
            source: {
                target: known_timeout if self._is_known(source, target) else self._timeout
                for target in sorted(set(targets[source]) - {source})
            }
            for source in targets
        }
        queued_count = max(0, max(map(len, requests.values()), default=0) - MAX_CONCURRENT_PINGS)
        call_timeout = 1.5 * self._timeout + QUEUED_PING_SECONDS * queued_count
        replies = self._call_agents(requests, call_timeout)
        # The search for a detour and the pings that time out may not fit into one call. An agent
        # that another has reached is alive, and that one can forward the call without a search.
        repeated = {}
        for address in requests.keys() - replies.keys() - self.failed_addresses:
            peers = [s for s in replies if address in requests[s] and address not in replies[s]]
            if peers:
                self._control_rpc.router.suggest_detours(address, peers)
                repeated[address] = requests[address]
        replies |= self._call_agents(repeated, call_timeout) if repeated else {}
        self.failed_addresses |= (failed := requests.keys() - replies.keys())
        if failed:  # A call that returns at once may find a spare as a detour for the next probe.
            self._control_rpc.start_calls("ping", dict.fromkeys(failed), type(None), call_timeout)
        return {(source, each) for source, unreachable in replies.items() for each in unreachable}

    def _call_agents(self, requests: Mapping[str, object], timeout: float) -> dict[str, list[str]]:
        """Return, for each agent that answers, the targets that it cannot reach."""
        replies = self._control_rpc.start_calls("probe", requests, list[str], timeout).result()
        return {key: reply for key, reply in replies.items() if not isinstance(reply, PeerError)}


def probe_agents(
    control_rpc: ControlRpcClient,
    ids_by_address: Mapping[str, str],
    suspected_addresses: Mapping[str, frozenset[str]],
    timeout: float,
    known_pairs: Collection[tuple[str, ...]] = (),
    needs_all_pairs: bool = True,
) -> ProbeResult:
    """Ask each agent which of the others it cannot connect to.

    A large cluster probes its grid, in the order of `ids_by_address`, and the suspected pairs. A
    broken link is rarely the only one. So if the plan `needs_all_pairs`, one that is not among the
    `known_pairs` of addresses makes it probe all pairs.
    """
    addresses, prober = list(ids_by_address), Prober(control_rpc, timeout, known_pairs)

    def choose_targets(index: int, address: str) -> list[str]:
        if len(addresses) <= MAX_PROBE_TARGET_COUNT:
            return addresses
        suspected = select_suspected(suspected_addresses.get(address, ()), ids_by_address)
        if len(addresses) <= MAX_ALL_PAIRS_HOST_COUNT:
            return suspected + list_successors(addresses, index)
        return suspected + list_grid_targets(addresses, index)

    has_new_pair = prober.probe_targets({a: choose_targets(i, a) for i, a in enumerate(addresses)})
    if len(addresses) <= MAX_ALL_PAIRS_HOST_COUNT:
        return prober.build_result(ids_by_address)
    if needs_all_pairs:
        if has_new_pair:
            alive = [address for address in addresses if address not in prober.failed_addresses]
            prober.probe_targets({a: list_successors(alive, i) for i, a in enumerate(alive)})
        return prober.build_result(ids_by_address)
    probed = addresses
    for _ in range(MAX_GRID_ROUND_COUNT - 1):
        excluded_ids = set(find_excluded(prober.build_result(ids_by_address), ()))
        remaining = [a for a in addresses if ids_by_address[a] not in excluded_ids]
        if remaining == probed or prober.failed_addresses:  # Those usually return, or are replaced.
            break
        prober.probe_targets({a: list_grid_targets(remaining, i) for i, a in enumerate(remaining)})
        probed = remaining
    return prober.build_result(ids_by_address)
