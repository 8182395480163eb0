"""The copies of a notice finish in time although some sources and receivers are slow or fail."""

import pytest

from tests.replication.simulator.schedules import Fault, Schedule, generate_schedule
from tests.replication.simulator.simulation import run_schedule


def revoke_hosts(*hosts):
    return Fault("revoke_hosts", hosts, 120)


SCHEDULES = {
    "hedges share the only source": generate_schedule(6031501),
    "hedges share a slow source of one piece": generate_schedule(4867661),
    "slow sender replies only to the fourth attempt": generate_schedule(4465376),
    "generation ends between the attempts": generate_schedule(4336706),
    "etcd loses a head that the hosts protect": generate_schedule(4046756),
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
