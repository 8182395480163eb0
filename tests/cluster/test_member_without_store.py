"""A member that cannot reach etcd follows the successor of a dedicated coordinator."""

import contextlib

from tests.cluster.test_dedicated_coordinator import finish_job, wait_for_members
from tests.support.clusters import wait_until
from tests.support.s3_outage import start_etcd_proxy


def test_successor_adopts_the_generation_of_a_member_without_etcd(harness, etcd):
    harness.write_job(200)
    harness.add_step_delay()
    options = ("--coordinator-hosts", 1, "--host-timeout", 8)
    with contextlib.ExitStack() as stack:
        proxies = {name: stack.enter_context(start_etcd_proxy(etcd)) for name in "abcd"}
        agents = {name: harness.start_agent(name, proxies[name], 4, *options) for name in proxies}
        generation, members = wait_for_members(harness, 0)
        proxies[min(members)].outage.set()
        agents.pop(harness.get_coordinator_name()).kill()
        wait_until(
            lambda: (
                harness.read_events("generation_adopted") or harness.read_events("training_paused")
            ),
            "the successor's decision",
        )
        assert harness.read_events("generation_adopted")
        assert harness.read_events("training_started")[-1]["generation"] == generation
        proxies[min(members)].outage.clear()
        finish_job(harness, agents)
