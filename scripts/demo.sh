#!/usr/bin/env bash
# Install the package in .venv and run the demo. Arguments are passed to `shardembed demo`.
set -euo pipefail
# shellcheck source=scripts/environment.sh
source "$(dirname "$0")/environment.sh"

install_package ""
exec shardembed demo "$@"
