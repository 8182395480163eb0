#!/usr/bin/env bash
# Install the package in .venv and the servers that the tests start, then run the tests.
# Arguments are passed to pytest.
set -euo pipefail
# shellcheck source=scripts/environment.sh
source "$(dirname "$0")/environment.sh"

# A cluster test starts several processes, so each pytest worker gets two cores and 3 GiB.
CORES_PER_WORKER=2
KIBIBYTES_PER_WORKER=$((3 * 1024 * 1024))

export PATH="$PATH:/usr/sbin:/sbin"
install_package "[dev]"
install_debian_packages etcd=etcd-server etcdctl=etcd-client tc=iproute2 nft=nftables g++=g++
install_seaweedfs

# Otherwise every process of every parallel test would compile the same kernels.
echo "Compiling the kernels" >&2
python -m tests.support.warm_kernel_cache

by_cores=$(($(nproc) / CORES_PER_WORKER))
by_memory=$(($(awk '/^MemAvailable/ { print $2 }' /proc/meminfo) / KIBIBYTES_PER_WORKER))
worker_count=$((by_cores < by_memory ? by_cores : by_memory))
exec pytest --numprocesses "$((worker_count > 1 ? worker_count : 1))" --dist worksteal "$@"
