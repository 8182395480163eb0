# Three starts ended with the wrong advice, or none

An independent model-run test of the operator's commands found these. The fixes cost nothing.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `train` under a memory limit advised more hosts, which need more memory in total | The planner assumes a machine for each host. So did its advice for disks | Under `train`, the refusal says that the hosts share the resource | `test_train_is_not_advised_to_add_hosts_to_its_machine` |
| An agent at `[fe80::1%lo]:0` waited for a coordinator until its timeout | It announced the address without its zone. A zone names an interface of the connecting machine, so none is right for all hosts | The address is refused with status 2 | The link-local case in `tests/transport/test_rpc.py` |
| 0.5.0 calls a new `model.json` invalid and advises deleting it, and the upgrade steps did not say so | Each index has the new field `cell_rules` | An upgrade step. A higher index version would not help: 0.5.0 gives the same advice for it | None |
