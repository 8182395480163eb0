#!/usr/bin/env bash
# One agent on each node. See README.md.
#
#SBATCH --job-name=shardembed
#SBATCH --nodes=8
#SBATCH --ntasks-per-node=1
#SBATCH --cpus-per-task=10
#SBATCH --mem=0
#SBATCH --time=08:00:00
# The allocation survives the failure of a node, and training continues on the others.
#SBATCH --no-kill
# Two minutes before the time limit, SIGTERM makes the agents commit and exit with status 75.
#SBATCH --signal=TERM@120
set -euo pipefail

if (($# != 2)); then
    echo "usage: sbatch train.sbatch JOB_FILE OUTPUT" >&2
    exit 2
fi
export JOB_FILE="$1" OUTPUT="$2"
export ETCD_URLS="${ETCD_URLS:?set ETCD_URLS to the client URLs of etcd}"
export STATE_ROOT="${STATE_ROOT:?set STATE_ROOT to a directory on the local disk of each node}"
# Submit again with the same JOB_ID to resume.
export JOB_ID="${JOB_ID:-slurm-$SLURM_JOB_ID}"
# Two cores are left for the agent, which reads data, serves sockets and writes commits.
export WORKER_COUNT=$((SLURM_CPUS_PER_TASK > 2 ? SLURM_CPUS_PER_TASK - 2 : 1))
SHARDEMBED_TOKEN="$(head --bytes=32 /dev/urandom | base64)"
export SHARDEMBED_TOKEN

run_agent() {
    local address
    address="$(sinfo --noheader --Node --nodes="$SLURMD_NODENAME" --format=%o | head --lines=1)"
    # With a topology plugin, the value is the switches and the node, such as spine.rack1.node7.
    if [[ ${SLURM_TOPOLOGY_ADDR:-} == *.* ]]; then
        export SHARDEMBED_FAILURE_DOMAIN="${SLURM_TOPOLOGY_ADDR%.*}"
    fi
    exec shardembed agent "$JOB_FILE" \
        --job-id "$JOB_ID" \
        --etcd "$ETCD_URLS" \
        --name "$SLURMD_NODENAME" \
        --address "$address:7700" \
        --workers "$WORKER_COUNT" \
        --min-hosts "$SLURM_JOB_NUM_NODES" \
        --state-dir "$STATE_ROOT/$JOB_ID/$SLURMD_NODENAME" \
        --output "$OUTPUT"
}
export -f run_agent

summary_file="$(mktemp)"
trap 'rm -f "$summary_file"' EXIT
exit_status=0
# These options keep the other agents running when one exits.
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --no-kill --kill-on-bad-exit=0 --wait=0 --label \
    bash -c run_agent | tee "$summary_file" || exit_status=$?
# srun returns the highest status of its tasks, but a job can finish without a lost or refused host.
if grep --quiet '"is_withheld":true' "$summary_file"; then
    exit 3
elif grep --quiet --extended-regexp '"stop_reason":"(completed|max_steps|deadline)"' "$summary_file"; then
    exit 0
fi
exit "$exit_status"
