# The documented `--address` never trained with Debian's /etc/hosts

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** Three hosts with `--address "$(hostname):7700"` waited for good, without a cause.

**Cause.** Each resolved its own name to 127.0.1.1, listened there and published that address.

**Fix.** If a name other than `localhost` resolves to loopback and there is a token, the agent listens
on all interfaces and publishes the name. Names are resolved outside the event loop.

**Test.** `tests/transport/test_host_names.py`.

**Notes.** A refusal would be no fix, since the command is the manual's. Using the interface that leads
to etcd was rejected: it fails on the machine that also runs etcd. Without a token the agent stays on
loopback, as a job on one machine needs. Such a job with a token now listens on all interfaces too.
