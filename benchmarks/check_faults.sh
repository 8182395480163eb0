#!/usr/bin/env bash
# Run the whole fault check on this machine, as root. See docs/fault-testing.md.
# Usage: benchmarks/check_faults.sh NEW_DIRECTORY [PARALLEL_JOB_COUNT]
set -uo pipefail
directory=$(realpath -m "$1")
parallel_job_count=${2:-5}
cd "$(dirname "$0")/.." || exit
python=${PYTHON:-.venv/bin/python}
exit_status=0

run_campaign() {
    "$python" -m benchmarks.fault_campaign "$directory/$1" \
        --parallel-job-count "$parallel_job_count" "${@:2}" || exit_status=1
}

"$python" -m pytest -q tests/faults || exit_status=1
run_campaign random --job-count 14 --fault-count 38
run_campaign shared-storage --first-seed 14 --job-count 2 --fault-count 15 \
    --agent-argument='--set=commit.url={directory}/commits'
run_campaign directed --first-seed 6 --job-count 3 --no-export \
    --scenario=flip_replica_bit{,,,,,,,} --scenario=lose_three_hosts --scenario=partition_pair{,,,}
exit "$exit_status"
