# Location IDs

A missing mount, a moved directory and a deleted one all look empty. 0.4.1 told them apart by inode numbers and mount points, and
only for the warm start. A job missed the rollback of a moved warm start, exported below an empty mount point with status 0,
and ended on all hosts if only its coordinator lacked a mount.

Now absence never means that nothing was rolled back. It is an outage, so the existing storage checks find the hosts that it affects.

| Question | Rejected | Chosen |
|---|---|---|
| Who creates the ID | The coordinator alone: without its mount, it would exclude all other hosts. Each agent at its start: a late host could not be told from the first | Each first member, after the coordinator, when the run is created |
| Which ID counts | That of a majority: two mounted hosts of five would never train | That of the largest group. Each bare mount point gets its own ID, so those hosts form none |
| How long a survey of `commit.url` counts | For the coordinator's term: after three hosts without the mount, all mounted hosts were left out forever, even with the job's commits | Until another host or mount appears, unless the run has recorded the ID. With an emptied etcd, the run of the running agents counts |
| The identity of a warm start | Its `location.json`: exports of earlier releases and imports have none, it may be read-only, and jobs of earlier releases recorded none | Its publication log has the loaded digest. That outlasts the export's eviction |
| A host without the output | Leaving it out of training | It only stops being the coordinator, and is left out after an export has failed |
| A `commit.url` whose ID no host reads | Waiting: the hosts have the model, and each minute without a commit risks it | It gets a new ID and is filled again, unless the head records another mount |
| A host that reads no ID at `commit.url` | Excluding it at once: its periodic read may precede the creation | Its heartbeat also has the ID that it expected before that read |
| A deleted output | Always waiting breaks the documented rerun that exports a finished job again | That rerun restores the ID if the output had no earlier export, so that no rollback was possible, and [its mount is still there](../bugs/rerun-below-a-mount-point.md) |

A new run on hosts that all lack the mount exports below the mount point, since nothing has been recorded yet. A copy of an output has its ID, so the check for the
coordinator's attempt file stays.

## Details of the implementation in 0.5.0

### Locations

A bare mount point looks like an empty directory, so the output and `commit.url` have a random ID in `location.json`.
A new run records the ID that the largest group of its first members reads. `warm_start.path` is recognized by its record of the loaded model.

A host that finds another ID, or none, is named in `status`. It does not stay the coordinator. Without the output
it does not export, and without `commit.url` it does not train. If no host finds the location, the job waits as in an outage, and its message says how to continue without it.
A rerun creates a deleted output again only if the job is finished, the output had no earlier export, and its mount is there.
A `commit.url` that was emptied on the same mount is filled again.
