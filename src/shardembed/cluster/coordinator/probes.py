"""Connectivity probes between the candidates for a generation. See journal/control-plane.md."""

import random
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from shardembed.checkpoint.redundancy.locations import list_candidates
from shardembed.cluster.common.rpc import MAX_CONCURRENT_PINGS, ControlRpcClient
from shardembed.cluster.coordinator.observation import ProbeResult
from shardembed.errors import PeerError

# Up to this many agents, each probes all others. Up to the next, each pair is probed once.
MAX_PROBE_TARGET_COUNT = 32
MAX_ALL_PAIRS_AGENT_COUNT = 256
# In a larger cluster each host first probes a sample, the pairs that have failed before, and the
# hosts that store its commits, to which the mesh may have no connection.
LARGE_CLUSTER_SAMPLE_COUNT = 4
# Allowed for each ping that waits for others. One takes about 1 ms of CPU.
QUEUED_PING_SECONDS = 0.04


def list_successors(addresses: Sequence[str], index: int) -> list[str]:
    """Return the following half of the ring, so that each pair is in one host's list at least."""
    count = len(addresses)
    return [addresses[(index + distance) % count] for distance in range(1, count // 2 + 1)]


def probe_agents(
    control_rpc: ControlRpcClient,
    ids_by_address: Mapping[str, str],
    suspected_addresses: Mapping[str, frozenset[str]],
    timeout: float,
    known_pairs: Collection[tuple[str, ...]] = (),
) -> ProbeResult:
    """Ask each agent which of the others it cannot connect to.

    A broken link is rarely the only one, so one that is not among the `known_pairs` of addresses
    makes even a large cluster probe all pairs.
    """
    addresses = list(ids_by_address)
    failed: set[str] = set()

    def find_broken_pairs(targets: Mapping[str, Sequence[str]]) -> set[tuple[str, str]]:
        requests = {key: (sorted(set(targets[key]) - {key}), timeout) for key in targets}
        queued_count = max(0, max(map(len, targets.values()), default=0) - MAX_CONCURRENT_PINGS)
        call_timeout = 1.5 * timeout + QUEUED_PING_SECONDS * queued_count
        replies = control_rpc.start_calls("probe", requests, list[str], call_timeout).result()
        failed.update(key for key, reply in replies.items() if isinstance(reply, PeerError))
        return {(key, target) for key in replies.keys() - failed for target in replies[key]}

    def is_known(source: str, target: str) -> bool:
        return (source, target) in known_pairs or (target, source) in known_pairs

    def choose_targets(index: int, address: str) -> list[str]:
        if len(addresses) <= MAX_PROBE_TARGET_COUNT:
            return addresses
        suspected = [a for a in suspected_addresses.get(address, ()) if a in ids_by_address]
        if len(addresses) <= MAX_ALL_PAIRS_AGENT_COUNT:
            return suspected + list_successors(addresses, index)
        sample = random.sample(addresses, LARGE_CLUSTER_SAMPLE_COUNT)
        return [*suspected[:MAX_PROBE_TARGET_COUNT], *sample, *list_candidates(addresses, index)]

    pairs = find_broken_pairs({a: choose_targets(i, a) for i, a in enumerate(addresses)})
    has_new_pair = any(not is_known(*pair) and pair[1] not in failed for pair in pairs)
    if has_new_pair and len(addresses) > MAX_ALL_PAIRS_AGENT_COUNT:
        alive = [address for address in addresses if address not in failed]
        pairs |= find_broken_pairs({a: list_successors(alive, i) for i, a in enumerate(alive)})
    # One ping can time out on a link that still drains, and an exclusion moves a host's shards.
    repeated: defaultdict[str, list[str]] = defaultdict(list)
    for source, target in pairs:
        if target not in failed and not is_known(source, target):
            repeated[source].append(target)
    if repeated:
        pairs -= {(source, target) for source in repeated for target in repeated[source]}
        pairs |= find_broken_pairs(repeated)
    return ProbeResult(
        frozenset(ids_by_address.values()),
        frozenset(ids_by_address[address] for address in failed),
        frozenset((ids_by_address[source], ids_by_address[target]) for source, target in pairs),
    )
