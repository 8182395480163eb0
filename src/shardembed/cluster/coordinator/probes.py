"""Two-way connectivity probes between the candidates for a generation."""

import random
from collections.abc import Mapping

from shardembed.cluster.common.rpc import MAX_CONCURRENT_CALLS, ControlRpcClient
from shardembed.cluster.coordinator.observation import ProbeResult
from shardembed.errors import PeerError
from shardembed.system.threads import map_in_threads

# In a larger cluster each host probes a sample, and every pair that has failed before.
MAX_PROBE_TARGET_COUNT = 32
LARGE_CLUSTER_SAMPLE_COUNT = 4


def probe_agents(
    control_rpc: ControlRpcClient,
    ids_by_address: Mapping[str, str],
    suspected_addresses: Mapping[str, frozenset[str]],
    timeout: float,
) -> ProbeResult:
    """Ask each agent which of the others it cannot connect to."""
    addresses = list(ids_by_address)

    def probe_from(address: str) -> list[str] | None:
        targets = addresses
        if len(addresses) > MAX_PROBE_TARGET_COUNT:
            suspected = [a for a in suspected_addresses.get(address, ()) if a in ids_by_address]
            targets = suspected[:MAX_PROBE_TARGET_COUNT]
            targets += random.sample(addresses, LARGE_CLUSTER_SAMPLE_COUNT)
        request = (sorted(set(targets) - {address}), timeout)
        try:
            return control_rpc.call(address, "probe", request, list[str], 1.5 * timeout)
        except PeerError:
            return None

    results = dict(
        zip(addresses, map_in_threads(probe_from, addresses, MAX_CONCURRENT_CALLS), strict=True)
    )
    pairs = [(source, target) for source in addresses for target in results[source] or ()]
    return ProbeResult(
        frozenset(ids_by_address.values()),
        frozenset(ids_by_address[a] for a in addresses if results[a] is None),
        frozenset((ids_by_address[source], ids_by_address[target]) for source, target in pairs),
    )
