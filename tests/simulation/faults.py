"""The faults of a schedule. Each function injects one, and returns when its cause has ended."""

import signal
import time

BROKEN_PAIR_COUNT = 4
COORDINATOR_LINK_COUNT = 3
RESTART_SECONDS = 2.0
SUSPENSION_SECONDS = 10.0
EXIT_TIMEOUT_SECONDS = 400.0


def choose_members(cluster, generator, count=1):
    return generator.sample(
        sorted(set(cluster.list_members()) - {cluster.get_coordinator()}), count
    )


def destroy_agent(cluster, index):
    cluster.network.break_links(index, slice(None))
    cluster.kill_agent(index)


def restart_agents(cluster, indices):
    for index in indices:
        cluster.kill_agent(index)
    time.sleep(RESTART_SECONDS)
    for index in indices:
        cluster.start_agent(index)


def run_quietly(cluster, generator):
    pass


def destroy_coordinator(cluster, generator):
    destroy_agent(cluster, cluster.get_coordinator())


def destroy_member(cluster, generator):
    destroy_agent(cluster, *choose_members(cluster, generator))


def kill_member(cluster, generator):
    restart_agents(cluster, choose_members(cluster, generator))


def cut_power(cluster, generator):
    restart_agents(cluster, choose_members(cluster, generator, max(1, len(cluster.pids) // 10)))


def terminate_member(cluster, generator):
    (index,) = choose_members(cluster, generator)
    cluster.send_signal(index, signal.SIGTERM)
    assert cluster.wait_until(lambda: index not in cluster.pids, EXIT_TIMEOUT_SECONDS)


def suspend_agent(cluster, index, seconds):
    cluster.send_signal(index, signal.SIGSTOP)
    cluster.wait_until(lambda: False, seconds)
    cluster.send_signal(index, signal.SIGCONT)


def suspend_member(cluster, generator):
    suspend_agent(cluster, *choose_members(cluster, generator), SUSPENSION_SECONDS)


def suspend_coordinator(cluster, generator):
    """It returns when it has been replaced."""
    index = cluster.get_coordinator()
    cluster.send_signal(index, signal.SIGSTOP)
    assert cluster.wait_until(lambda: cluster.get_coordinator() != index, EXIT_TIMEOUT_SECONDS)
    suspend_agent(cluster, index, RESTART_SECONDS)


def break_coordinator_links(cluster, generator):
    """The first members store the manifest, and are the first hops of a broadcast."""
    peers = [min(cluster.list_members())]
    peers += choose_members(cluster, generator, COORDINATOR_LINK_COUNT - 1)
    cluster.network.break_links(cluster.get_coordinator(), peers)


def break_member_links(cluster, generator):
    pair_count = min(BROKEN_PAIR_COUNT, len(cluster.pids) // 8)
    members = choose_members(cluster, generator, 2 * pair_count)
    for index, peer in zip(members[::2], members[1::2], strict=True):
        cluster.network.break_links(index, peer)


def break_neighbor_links(cluster, generator):
    """Every route uses these links."""
    members = sorted(cluster.list_members())
    for position in generator.sample(range(len(members) - 1), min(2, len(members) // 8)):
        cluster.network.break_links(members[position], members[position + 1])


def isolate_standby(cluster, generator):
    """Only a third of the agents reach the first standby."""
    index = min(set(cluster.pids) - {cluster.get_coordinator(), *cluster.list_members()})
    peers = generator.sample(sorted(cluster.pids), 2 * len(cluster.pids) // 3)
    cluster.network.break_links(index, peers)


def partition_quarter(cluster, generator):
    """A quarter of the agents return together, after the others have resumed training."""
    indices = sorted(set(cluster.pids) - {cluster.get_coordinator()})
    cut_off, start_time = indices[-(len(cluster.pids) // 4) :], time.time()
    for index in cut_off:
        cluster.network.break_links(index, sorted(set(cluster.pids) - set(cut_off)))
    assert cluster.wait_until(
        lambda: cluster.list_events("training_started", start_time), EXIT_TIMEOUT_SECONDS
    )
    cluster.network.is_broken[cut_off] = cluster.network.is_broken[:, cut_off] = False


def delay_coordinator(cluster, generator):
    """It returns after the heartbeats have timed out, and before its lease expires."""
    timeouts = cluster.timeouts.scale_to_cluster(len(cluster.pids))
    suspend_agent(cluster, cluster.get_coordinator(), timeouts.probe_seconds)


def wait_for_planning(cluster, generator):
    start_time = time.time()
    assert cluster.wait_until(
        lambda: cluster.list_events("phase_started", start_time), EXIT_TIMEOUT_SECONDS
    )


FAULTS = {
    "quiet": run_quietly,
    "coordinator": destroy_coordinator,
    "destroy": destroy_member,
    "kill": kill_member,
    "power": cut_power,
    "sigterm": terminate_member,
    "suspend": suspend_member,
    "suspend-coordinator": suspend_coordinator,
    "coordinator-links": break_coordinator_links,
    "member-links": break_member_links,
    "neighbor-links": break_neighbor_links,
    "isolate-standby": isolate_standby,
    "partition": partition_quarter,
    "delay-coordinator": delay_coordinator,
    "planning": wait_for_planning,
}
# A random schedule has none that needs a standby or another fault, and one kind of broken links.
RANDOM_FAULT_NAMES = sorted(
    FAULTS.keys()
    - {"quiet", "neighbor-links", "isolate-standby", "partition", "delay-coordinator", "planning"}
)
