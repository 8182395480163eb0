#!/usr/bin/env bash
# Run the whole fault check on this machine, as root. See docs/fault-testing.md.
# Usage: benchmarks/multihost/check_faults.sh NEW_DIRECTORY [PARALLEL_JOB_COUNT]
set -uo pipefail
directory=$(realpath -m "${1:?pass a new directory for the logs}")
parallel_job_count=${2:-7}
cd "$(dirname "$0")/../.." || exit
python=${PYTHON:-.venv/bin/python}
mkdir -p "$(dirname "$directory")" && mkdir "$directory" || exit

run_stage() {
    local name=$1 result=passed
    "$python" -m "${@:2}" 2>&1 | tee "$directory/$name.log" | sed -u "s/^/$name: /" || result=FAILED
    echo "$name: $result after $SECONDS s" >> "$directory/results.txt"
}

inject_faults() {
    run_stage "$1" tests.fault_injection.__main__ "$directory/$1" \
        --parallel-job-count "$parallel_job_count" "${@:2}"
}

# Otherwise every agent of every job would compile the kernels at the same time.
"$python" -m tests.fault_injection.warm_kernel_cache > "$directory/kernels.log" 2>&1 || exit

# The shorter stages run in two sequences, beside the random jobs.
{
    run_stage tests pytest -q tests/fault_injection
    inject_faults shared-storage --first-seed 14 --job-count 2 --fault-count 15 \
        --agent-argument='--set=commit.url={directory}/commits'
    inject_faults locations --first-seed 1 --job-count 2 --worker-count 1 \
        --scenario={empty,restore}_etcd_without_members --scenario={change,unmount,add}_commit_url \
        --scenario=empty_etcd_without_members
    inject_faults directed --first-seed 6 --job-count 3 --no-export \
        --scenario=flip_replica_bit{,,,,,,,} --scenario=lose_three_hosts --scenario=partition_pair{,,,}
    inject_faults snapshots --first-seed 904 --job-count 2 --host-count 4 --no-export \
        --feature=local_snapshots --scenario=flip_replica_bit_before_restart{,,} \
        --scenario=restart_with_new_host \
        --scenario={restore_stale_snapshots,resume_with_full_disk,lose_power_in_local_snapshot}{,}
    inject_faults repairs --first-seed 945 --job-count 2 --features \
        --scenario={lose_two_disks_twice,fail_during_repair,preempt_starting_agents}{,}
    inject_faults joins --first-seed 966 --job-count 3 --host-count 5 --features \
        --feature=join_rounds --scenario=fail_during_join{,,,,,,,}
    inject_faults racks --first-seed 1 --job-count 2 --host-count 9 --worker-count 1 \
        --scenario={destroy,partition}_rack{,,} --scenario=destroy_racks_in_turn \
        --scenario=exceed_tolerance --scenario=destroy_declared_domain
} &
{
    inject_faults storage --first-seed 1 --job-count 3 --host-count 4 --worker-count 1 --s3 \
        --no-start --no-export --scenario=lose_storage_at_start --scenario=lose_input_in_training \
        --scenario=lose_commit_url_in_{commit,restore} --scenario=lose_storage_on_one_host \
        --scenario=join_without_storage --scenario=lose_storage_at_end
    inject_faults preemptions --first-seed 2 --job-count 3 --host-count 4 --worker-count 1 \
        --no-export --scenario=preempt_{beside_silent_host,with_broken_link,during_stop} \
        --scenario=preempt_{beside_silent_spare,with_broken_link_to_spare,at_last_commit}
    inject_faults single-hosts --first-seed 3 --job-count 3 --host-count 4 --worker-count 1 \
        --scenario={empty,restore}_etcd_with_one_member \
        --scenario=add_commit_url_{on_one_host,before_report} \
        --scenario={change,omit}_commit_url_on_one_host --scenario=restore_etcd_with_one_member
    inject_faults members --first-seed 1 --job-count 2 --host-count 7 --worker-count 1 \
        --scenario=join_with_{full_disk,other_token} --scenario=partition_{groups,chain} \
        --scenario=cut_off_spares --scenario=lose_etcd_for_long \
        --scenario=freeze_{coordinator,member}_disk
    inject_faults spot --first-seed 3 --job-count 2 --host-count 10 --worker-count 1 --no-export \
        --scenario=revoke_{half_with_notice,third_with_short_notice,third_beside_lost_rack}{,}
} &
inject_faults random --job-count 14 --fault-count 38
inject_faults features --first-seed 21 --job-count 7 --fault-count 15 --features
inject_faults dynamic-tables --first-seed 56 --job-count 7 --fault-count 10 --features \
    --feature=dynamic_tables
inject_faults compiled --first-seed 7020 --job-count 4 --fault-count 10 --features \
    --feature={compiled_model,block16,repeated_bags,delta_input}
inject_faults clients --first-seed 7030 --job-count 1 --host-count 9 --worker-count 1 \
    --feature={compiled_model,block16,dynamic_tables,delta_input,repeated_bags,status_client} \
    --scenario={destroy_rack,kill_worker_in_key_task,stop_during_fault,kill_coordinator} \
    --scenario={partition_rack,export_during_fault,revoke_half_with_notice} \
    --scenario={lose_power_on_all_hosts,pause_member,destroy_racks_in_turn}
inject_faults nan --first-seed 7005 --job-count 2 --host-count 4 --no-export \
    --feature={compiled_model,block16,repeated_bags,dynamic_tables} \
    --scenario=write_nan{,_and_kill_worker,_and_terminate_agent} --scenario=fail_in_final_evaluation
# Ten hosts are an incomplete grid. Seed 37 deduplicates at the relays, and seed 40 pools.
for seed in 37 40; do
    inject_faults "grid-$seed" --first-seed "$seed" --job-count 1 --host-count 10 --worker-count 1 \
        --fault-count 15 --agent-argument=--set=plan.route=grid
done
inject_faults control-relays --first-seed 112 --job-count 2 --worker-count 1 \
    --feature={call_tree,listing_file,status_client} --scenario={pause,kill,partition}_control_relay \
    --scenario={delete,corrupt}_listing --scenario={stop,export}_during_fault
inject_faults spares --first-seed 120 --job-count 3 --worker-count 1 --no-start \
    --scenario=start_with_spare --scenario={return,fail,restore}_during_preload{,,} \
    --scenario=pause_member_before_view{,}
inject_faults grid-relays --first-seed 107 --job-count 1 --host-count 9 --worker-count 1 \
    --feature=relay_parts --scenario={fail_grid_relay,kill_worker_in_relay_part}{,}
inject_faults thresholds --first-seed 111 --job-count 3 --fault-count 12 \
    --feature={call_tree,dense_parts,listing_file,paced_commits,pytorch_model,status_client}
inject_faults killed-workers --first-seed 49 --job-count 7 --host-count 4 --no-export --features \
    --scenario=kill_workers_rapidly{,,}
wait
cat "$directory/results.txt"
[[ $(grep -c ': passed' "$directory/results.txt") == 26 ]]
