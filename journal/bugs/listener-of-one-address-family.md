# Agents on Debian never connected over IPv6

Found by an independent model-run test of 0.5.0.

**Symptom.** With `--address "$(hostname):7700"` on an IPv6-only network, the agents waited for each other until the timeout.

**Cause.** The machine resolved its name to 127.0.1.1, so the agent listened on all interfaces, but only with IPv4.

**Fix.** That listener accepts both address families.

**Cost.** None.

**Test.** `test_other_hosts_may_resolve_the_name_in_another_address_family`.
