"""A schedule is a cluster and a sequence of faults. Its `repr` replays it."""

import random
from typing import NamedTuple

# In `Fault.hosts`: the current coordinator, the last receiver of copies, and the last added host.
COORDINATOR, RECEIVER, NEWEST_HOST = -1, -2, -3
FAULT_WEIGHTS = {
    "revoke_hosts": 7,
    "restart_hosts": 3,
    "crash_hosts": 4,
    "destroy_hosts": 5,
    "pause_hosts": 3,
    "slow_links": 2,
    "slow_outbound_links": 2,
    "break_links": 1,
    "lose_replies": 2,
    "delay_messages": 2,
    "block_disks": 2,
    "fill_disks": 2,
    "corrupt_pieces": 3,
    "add_host": 3,
    "add_host_of_other_run": 1,
    "empty_store_and_add_host_of_other_run": 1,
    "stall_store": 4,
    "stall_store_and_crash_coordinator": 1,
    "empty_store": 1,
    "restore_store": 2,
    "set_url_of_other_run": 1,
    "stop_job": 1,
}
SOURCE_FAULTS = (
    *("pause_hosts", "crash_hosts", "break_links", "slow_links", "slow_outbound_links"),
    *("lose_replies", "corrupt_pieces", "add_host"),
)
EXTENDED_FAULTS = ("set_url", "fill_disks_with_snapshots", "cut_store_routes")
MEMBERSHIP_FAULTS = ("end_term", "cut_store_routes", "crash_hosts", "revoke_hosts", "fail_disks")
# A random time would rarely be within the milliseconds that follow these points.
FAULT_POINTS = ("commit", "publication", "report", "copy", "copied", "decommissioned", "generation")


class Fault(NamedTuple):
    kind: str  # A method of `FaultInjector`.
    hosts: tuple[int, ...] = ()
    seconds: float = 0  # The duration, the notice, or the time until the host returns.
    # It follows the previous fault: first `point` is awaited, then `delay_seconds`.
    point: str | None = None
    delay_seconds: float = 0


class Schedule(NamedTuple):
    seed: int  # Also of the file sizes, the elections and the message delays.
    member_count: int = 3
    spare_count: int = 0
    rack_count: int = 0
    deletion_seconds: float = 0
    has_legacy_heads: bool = False  # Whether release 0.4.0, without run IDs, began the runs.
    faults: tuple[Fault, ...] = ()
    has_membership: bool = False  # See `MembershipCoordinator`, which the next two fields need.
    host_racks: tuple[int, ...] = ()  # Replaces `rack_count`. Later hosts repeat it.
    coordinator_host_count: int = 0
    checks_departures: bool = False  # Those limits hold only if all disks and links work.


def generate_hosts(generator, kind, host_count, rack_count):
    choice = generator.random()
    if choice < (0.8 if kind in ("revoke_hosts", "restart_hosts") else 0.2):
        if rack_count and generator.random() < 0.5:
            return tuple(range(generator.randrange(rack_count), host_count, rack_count))
        count = generator.choice([2, host_count - 1, generator.randint(2, host_count)])
        return tuple(sorted(generator.sample(range(host_count), count)))
    return (generator.choice([COORDINATOR, RECEIVER, *generator.sample(range(host_count), 2)]),)


def generate_fault(generator, kind, hosts, durations=(1, 3, 6, 12, 30, 30, 60, 120)):
    point = generator.choice(FAULT_POINTS) if generator.random() < 0.4 else None
    delay_seconds = round(generator.choice([0, 0, 0.05, 1, 8]) * generator.random(), 3)
    return Fault(kind, hosts, generator.choice(durations), point, delay_seconds)


def generate_kinds(generator, counts):
    return generator.choices([*FAULT_WEIGHTS], FAULT_WEIGHTS.values(), k=generator.choice(counts))


def generate_revocation(generator, host_count):
    """Revoke all hosts but a few, which have other faults. Independent faults rarely do that."""
    remaining = generator.sample(range(host_count), generator.choice([1, 1, 2, 2, 3]))
    leaving = [index for index in range(host_count) if index not in remaining]
    leaving += [NEWEST_HOST] * (generator.random() < 0.2)
    faults = [
        generate_fault(generator, kind, (generator.choice([*remaining, COORDINATOR]),), (6, 45, 45))
        for kind in generate_kinds(generator, [1, 1, 2, 2, 3])
    ]
    index = generator.randint(0, len(faults))
    revocation = generate_fault(generator, "revoke_hosts", tuple(leaving), (3, 6, 30, 30, 30, 120))
    if index and faults[index - 1].kind.endswith("_hosts") and generator.random() < 0.7:
        revocation = revocation._replace(point="generation")  # Before the repair.
    return *faults[:index], revocation, *faults[index:]


def generate_schedule(seed):
    generator = random.Random(seed)
    member_count = generator.choice([3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 7, 9])
    spare_count, rack_count = generator.choice([0, 0, 1, 1, 2]), generator.choice([0, 0, 0, 2, 3])
    host_count = member_count + spare_count
    if generator.random() < 0.6:
        faults = generate_revocation(generator, host_count)
    else:
        faults = tuple(
            generate_fault(generator, kind, generate_hosts(generator, kind, host_count, rack_count))
            for kind in generate_kinds(generator, [1, 2, 2, 3, 3, 4, 6])
        )
    deletion_seconds, has_legacy_heads = generator.choice([0, 0, 3]), generator.random() < 0.2
    return Schedule(
        seed, member_count, spare_count, rack_count, deletion_seconds, has_legacy_heads, faults
    )


def generate_slow_notice(seed):
    """Several leaving hosts have slow links, which `generate_schedule` gives one in 100,000."""
    generator, schedule = random.Random(seed), generate_schedule(seed)
    hosts = range(schedule.member_count + schedule.spare_count)
    leaving = tuple(sorted(generator.sample(hosts, len(hosts) - generator.choice([1, 1, 2]))))
    slow_hosts = tuple(sorted(generator.sample(leaving, generator.randint(1, len(leaving)))))
    slow_kind = generator.choice(["slow_links", "slow_outbound_links"])
    faults = [
        generate_fault(generator, slow_kind, slow_hosts, (60, 120)),
        generate_fault(generator, "revoke_hosts", leaving, (30, 120, 120)),
    ]
    for kind in generator.choices(SOURCE_FAULTS, k=generator.choice([0, 1, 1, 2])):
        fault = generate_fault(generator, kind, (generator.choice(hosts),))
        faults.insert(generator.randint(0, len(faults)), fault)
    return schedule._replace(faults=tuple(faults))


def generate_extended_schedule(seed):
    """Add a new `commit.url`, disks full of snapshots or a partition of etcd, often first."""
    generator, schedule = random.Random(seed + 2**33), generate_schedule(seed)
    host_count = schedule.member_count + schedule.spare_count
    faults = [fault for fault in schedule.faults if fault.kind != "set_url_of_other_run"]
    leaving = next((fault.hosts for fault in faults if fault.kind == "revoke_hosts"), ())
    remaining = tuple(index for index in range(host_count) if index not in leaving)
    for kind in generator.sample(EXTENDED_FAULTS, generator.choice([1, 1, 1, 2, 3])):
        some_hosts = generate_hosts(generator, "revoke_hosts", host_count, schedule.rack_count)
        hosts = generator.choice([leaving, remaining, some_hosts])
        fault = generate_fault(generator, kind, hosts, (3, 12, 60, 120, 120))
        faults.insert(generator.choice([0, generator.randint(0, len(faults))]), fault)
    return schedule._replace(faults=tuple(faults))


def generate_membership_schedule(seed):
    """Add uneven racks, failed disks and lost coordinators. A tenth has two redundancy groups."""
    generator = random.Random(seed + 2**34)
    schedule = (generate_schedule if seed % 3 else generate_extended_schedule)(seed)
    spare_count, faults = generator.choice([0, 1, 1, 2, 3]), list(schedule.faults)
    member_count = generator.randint(25, 32) if generator.random() < 0.1 else schedule.member_count
    hosts = range(member_count + spare_count)
    if member_count > schedule.member_count:  # Spread the faults, and replace some hosts first.
        indices = generator.sample(hosts, 11)
        faults = [
            fault._replace(hosts=tuple(indices[i] if i >= 0 else i for i in fault.hosts))
            for fault in faults
        ]
        for _ in range(generator.randint(1, 3)):
            start, count = generator.choice(hosts), generator.choice([1, 1, 2, member_count // 3])
            lost_hosts = tuple(hosts[start : start + count])
            faults.insert(0, Fault("destroy_hosts", lost_hosts, 120, delay_seconds=20))
    for kind in generator.choices(MEMBERSHIP_FAULTS, k=generator.choice([0, 1, 1, 2])):
        targets = generator.sample(hosts, generator.choice([1, 1, 2]))
        fault = generate_fault(
            generator, kind, (*targets,) if kind == "fail_disks" else (COORDINATOR,)
        )
        index = generator.randint(0, len(faults))
        if index < len(faults) and kind != "fail_disks" and generator.random() < 0.5:
            faults[index] = faults[index]._replace(point=generator.choice(["adoption", "adopted"]))
        faults.insert(index, fault)
    weights = generator.choice([[1, 1, 1], [6, 2, 1], [3, 1, 0], None])
    return schedule._replace(
        member_count=member_count,
        spare_count=spare_count,
        rack_count=0,
        faults=tuple(faults),
        has_membership=True,
        host_racks=tuple(generator.choices(range(3), weights, k=len(hosts) + 2)) if weights else (),
        coordinator_host_count=int(spare_count > 0 and generator.random() < 0.6),
    )


def generate_adoption_schedule(seed):
    """A coordinator loses its lease, and etcd fails or hosts leave while a successor adopts."""
    generator = random.Random(seed + 2**35)
    member_count, spare_count = generator.choice([4, 5, 6, 7]), generator.choice([0, 1, 2])
    hosts = generator.sample(range(member_count + spare_count), 3)
    leaving, cut_off = tuple(sorted(hosts[: generator.choice([1, 2, 2])])), (hosts[2],)
    point = generator.choice(["commit", "publication", "confirmation", "confirmation", "report"])
    kind = generator.choice(["end_term", "delay_store_requests", "restore_previous_head"])
    faults = [Fault(kind, (), generator.choice([6, 12, 30]), point)]
    if generator.random() < 0.3:
        faults.insert(0, Fault("cut_store_routes", cut_off, generator.choice([12, 120])))
    if generator.random() < 0.4:
        point = generator.choice([None, "adoption", "adoption", "adopted"])
        faults.append(Fault("stall_store", (), generator.choice([3, 12, 120, 120]), point))
    if generator.random() < 0.7:
        kind = generator.choice(["revoke_hosts", "restart_hosts"])
        delay_seconds = round(generator.choice([0, 1, 8]) * generator.random(), 3)
        faults.append(Fault(kind, leaving, generator.choice([30, 120, 120]), None, delay_seconds))
    return Schedule(
        seed,
        member_count,
        spare_count,
        faults=tuple(faults),
        has_membership=True,
        coordinator_host_count=int(spare_count > 0 and generator.random() < 0.6),
        checks_departures=True,
    )


def iterate_simpler_schedules(schedule):
    faults = schedule.faults
    for index in range(len(faults)):
        yield schedule._replace(faults=faults[:index] + faults[index + 1 :])
    for name, default in Schedule._field_defaults.items():
        if name != "faults" and getattr(schedule, name) != default:
            yield schedule._replace(**{name: default})
    if schedule.member_count > 3:
        yield schedule._replace(member_count=schedule.member_count - 1)
    for index, fault in enumerate(faults):
        subsets = (tuple(each for each in fault.hosts if each != host) for host in fault.hosts)
        candidates = [fault._replace(hosts=hosts) for hosts in subsets]
        for simpler in [*candidates, fault._replace(point=None), fault._replace(delay_seconds=0)]:
            if simpler != fault:
                yield schedule._replace(faults=(*faults[:index], simpler, *faults[index + 1 :]))


def shrink_schedule(schedule, is_failing):
    """Return a failing schedule that passes without any one of its faults, hosts or delays."""
    while simpler := next(filter(is_failing, iterate_simpler_schedules(schedule)), None):
        schedule = simpler
    return schedule
