# Histories of commits

Up to 0.4.0 the latest head was the one with the greatest `(sequence, generation)`. That holds within one chain of
commits. A job gets a second chain if it starts, or resumes an old commit, while etcd is empty and its latest hosts
are absent. The chain with more commits then won, at any step, and deleted the other's files.

## Options

| Option | Result |
|---|---|
| Order heads by step | A fenced run can write one unreported head with more steps than its successor has, and the successor deletes that head's files. The job would wait for them |
| A random ID per chain | Needed, but old disks that start first continue a commit, so both chains have one ID. Heads of earlier releases have none |
| Refuse to run with two chains | Safe, but one stale disk stops a healthy job |
| An ID, and the highest reported step as a lower bound | Chosen |

## The rule

`select_restored_head` is the only place that chooses the head of a generation. Before it,
`exclude_unrelated_histories` removes the heads and reported steps of [other jobs](bug-stale-disk-replaces-warm-start.md).

1. The bound is the highest step that an agent, the metadata store or a head at `commit.url` shows as reported.
2. Among the heads at or above it, sequences order those with one `history_id`, and steps order the IDs. If there is
   no such head, the job waits and names the agent.
3. A head is of another history if it has another ID, or a higher sequence with fewer steps. A host with such a head
   moves its files to a subdirectory, logs that, and takes part like an empty one. That happens only after the chosen
   commit has proved complete and resumable. Training is deterministic, so it has all steps of another history of the same job.
4. Objects cannot be moved, so a URL with another history is refused.

A [spare with more steps](bug-returning-spares-lose-longer-history.md) ends the running generation if its commit is complete.

An agent's bound is the last step in its `events.jsonl`, but no more than its own head's step: in a copy of a running
job's directory the events can be newer than the commit.

## Limits

- Of two chains with one ID, the one with fewer commits and fewer steps counts as a predecessor, and is deleted.
- The events are not fsynced. A power loss can lower the bound by the commits of the last seconds, which matters only
  between two chains with one ID.
- One returning host with more steps, but too few pieces, makes the job wait for the other hosts of its history.
