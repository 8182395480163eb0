"""The loss of a host that holds some of the columns of a row block."""


def test_survivors_replace_their_column_shards_of_a_cut_row_block(harness, etcd):
    harness.write_job(
        24,
        tables=[{"name": "item", "num_embeddings": 5000, "embedding_dim": 64}],
        max_bag_length=12,
        plan={"scheme": "pooled", "sharding": "row_column_wise", "hot_rows": 0},
        optimizer={"sparse": {"name": "rowwise_adagrad"}},
    )
    harness.faults.add_rule(
        "plan", "cluster.control_loop", "prefer_row_block_cuts", is_repeated=True
    )
    harness.add_step_barrier(10)

    agents = {name: harness.start_agent(name, etcd, 4, "--host-timeout", 4) for name in "abcd"}
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=8)
    agents.pop(min(set("abcd") - {harness.get_coordinator_name()})).kill()
    harness.faults.release("barrier")
    for agent in agents.values():
        harness.check_result(agent)
    assert harness.read_events("training_started", host_count=3)
