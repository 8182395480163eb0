"""The copies of a notice finish in time although some sources and receivers are slow or fail."""

import pytest

from tests.replication.simulator.schedules import (
    Fault,
    Schedule,
    generate_schedule,
    generate_slow_notice,
)
from tests.replication.simulator.simulation import run_schedule


def revoke_hosts(*hosts):
    return Fault("revoke_hosts", hosts, 120)


SCHEDULES = {
    "hedges share the only source": generate_schedule(6031501),
    "hedges share a slow source of one piece": generate_schedule(4867661),
    "slow sender replies only to the fourth attempt": generate_schedule(4465376),
    "generation ends between the attempts": generate_schedule(4336706),
    "etcd loses a head that the hosts protect": generate_schedule(4046756),
    "fast source returns during a slow copy": generate_schedule(4298319),
    "two receivers share two slow sources": generate_schedule(6052569),
    "recovered receiver": Schedule(
        26545,
        6,
        faults=(
            Fault("block_disks", (0,), 45),
            Fault("fill_disks", (5,), 6, "generation"),
            revoke_hosts(1, 2, 3, 4),
        ),
    ),
    "recovered receiver beside a slow one": Schedule(
        8383,
        8,
        faults=(
            Fault("fill_disks", (5,), 3),
            Fault("slow_links", (6,), 120),
            revoke_hosts(0, 1, 2, 3, 4, 7),
        ),
    ),
    "only receiver recovers after three attempts": Schedule(
        8591,
        4,
        faults=(
            Fault("fill_disks", (3,), 6),
            revoke_hosts(0, 1, 2),
            Fault("slow_outbound_links", (1,), 120),
        ),
    ),
    "slow remaining source": Schedule(
        625058,
        4,
        1,
        faults=(
            Fault("block_disks", (3,), 45),
            Fault("slow_links", (3,), 45),
            Fault("revoke_hosts", (0, 1, 2), 30, "report"),
        ),
    ),
    "slow leaving source": Schedule(
        8591, 4, faults=(Fault("slow_outbound_links", (1,), 120), revoke_hosts(0, 1, 2))
    ),
    "all sources are slow": generate_schedule(2013280),
    "three slow receivers": Schedule(
        296912,
        5,
        faults=(
            Fault("destroy_hosts", (2, 4), 1),
            Fault("slow_links", (0, 2, 4), 30, None, 1.039),
            Fault("revoke_hosts", (3,), 30),
        ),
    ),
    "lost reply of a receiver that sends slowly": Schedule(
        8216,
        4,
        faults=(
            Fault("slow_outbound_links", (1,), 120),
            Fault("lose_replies", (1,), 3),
            revoke_hosts(0, 2, 3),
        ),
    ),
}


@pytest.mark.parametrize("name", SCHEDULES)
def test_commit_is_protected_in_time(name):
    assert run_schedule(SCHEDULES[name])[:2] == ("recovered", None)


def test_five_slow_sources_do_not_delay_the_copies():
    """The only remaining host also has a corrupt piece, which exceeds the promised losses."""
    assert run_schedule(generate_schedule(4510843)).error_message is None


def test_notices_with_slow_sources_violate_no_promise():
    results = [run_schedule(generate_slow_notice(seed)) for seed in range(300)]
    assert [seed for seed, result in enumerate(results) if result.error_message] == []
    assert sum(result.outcome == "recovered" for result in results) > 270
