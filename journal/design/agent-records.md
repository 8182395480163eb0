# Agent records, and the scope of a failure

Up to 0.4.1, an agent's record in etcd was deleted at its exit and said nothing about its disk. So `status --etcd` could
not show that all agents had failed at their start, and a stopped job waited for a vanished spare that had no file.
Three failures of one host also ended every agent: the tenth worker fault at one step, a full output, and a refusal,
which ended agents without workers whose job file was equal.

## The record

Each disk has one without a lease: its latest agent, `has_commit_files`, the exit status with its reason and, while no
run continues it, its head. `resume --from-commit` takes the head from there, so it needs no token and no running agent.

`has_commit_files` is written before the disk accepts its first file. Making that write a precondition was rejected: an
empty spare must take the files of leaving hosts during an outage of etcd. The agent waits for 1 s, accepts the files,
and repeats the write with its next lease renewal. A stale `false` only shortens the wait of a stopped job for that agent.

## Failures

| Failure | Options | Choice |
|---|---|---|
| Repeated worker faults | A limit per host, or none | None. A limit cannot tell a bad model from bad hosts, and the back-off and the wait timeout already bound the retries. A model that always crashes now ends with 75 at the timeout, not with 1 |
| A full output | Rely on the storage check, or count it as the host's fault | Both. The check writes a small file, which a quota may still allow. If no host can be omitted, the run ends at once |
| A refusal | Let agents without workers list the input, or ignore refusals | They ignore them. They only serve files, so no setting of theirs can be wrong |

## Stop and publication

0.4.1 accepted a stop after the publication had begun, so a frozen coordinator could publish the model of a stopped job.
Fencing the swap of `model.json` in the output would need a second protocol for each kind of storage. Instead the stop
request and `exported_head` compare each other's revision, so exactly one is stored, and a late `stop` is refused.
