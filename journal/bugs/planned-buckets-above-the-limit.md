# The planner accepted more keys per host than a host can hold

- **Found by** a model's test of each limit with `shardembed plan` ([size-limits](../design/size-limits.md)).
- **Showed as** a plan, with status 0, for a dynamic table of 2^31 rows on one host. By the code, each agent then refused that plan when it allocated its shards.
  After a lost host, that error would have ended the job, instead of letting it wait for a replacement. No cluster ran: such a host needs over 70 GB.
- **Cause.** An undo record addresses 2^32 words, which are the keys of 1.27 billion rows. Only `KeyStore` knew that.
- **Fix.** `build_key_table` raises `InfeasiblePlanError` with the required host count, so the limit is treated like a lack of memory.
- **Cost.** None.
- **Test.** `test_no_plan_gives_a_host_more_buckets_than_its_undo_log_can_address` in `tests/planner/test_dynamic_plans.py`.
