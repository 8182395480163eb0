# shellcheck shell=bash
# Functions that the other scripts share. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit 1

# The release that the tests and benchmarks use. The package accepts a range.
TORCH_REQUIREMENT="${TORCH_REQUIREMENT:-torch==2.13.0}"

# Create .venv, install the package with the given extras (such as "[dev]"), and add it to PATH.
install_package() {
    local extras="${1:-}" python="${PYTHON:-python3}"
    if [[ ! -x .venv/bin/pip ]]; then
        if ! "$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))'; then
            echo "error: Python 3.11 or newer is required. Set PYTHON to its path." >&2
            return 1
        fi
        "$python" -m venv .venv
    fi
    export PATH="$PWD/.venv/bin:$PATH"
    # A copy of pyproject.toml records what was installed, so that a second run starts at once.
    local record=".venv/installed${extras//[][]/-}pyproject.toml"
    if ! cmp --silent pyproject.toml "$record"; then
        echo "Installing shardembed$extras in .venv" >&2
        export PIP_DISABLE_PIP_VERSION_CHECK=1
        if ! pip show --quiet torch 2>/dev/null; then
            pip install --quiet "$TORCH_REQUIREMENT" >&2 ||
                echo "$TORCH_REQUIREMENT is unavailable; pip will select another release." >&2
        fi
        pip install --quiet --editable ".$extras" >&2
        cp pyproject.toml "$record"
    fi
}

# For each COMMAND=PACKAGE argument, install the Debian package if the command is missing.
install_debian_packages() {
    local argument packages=() prefix=()
    for argument in "$@"; do
        command -v "${argument%=*}" >/dev/null || packages+=("${argument#*=}")
    done
    ((${#packages[@]})) || return 0
    if ! command -v apt-get >/dev/null; then
        echo "error: install these programs, then run this command again: ${packages[*]}" >&2
        return 1
    fi
    ((EUID == 0)) || prefix=(sudo)
    echo "Installing ${packages[*]} with apt-get" >&2
    "${prefix[@]}" apt-get update -qq
    "${prefix[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq --yes --no-install-recommends "${packages[@]}" >/dev/null
}

# Install the S3 server of the tests in .tools/ unless `weed` is on PATH.
install_seaweedfs() {
    export PATH="$PATH:$PWD/.tools/bin"
    if command -v weed >/dev/null; then
        return 0
    elif command -v micromamba >/dev/null; then
        echo "Installing seaweedfs in .tools" >&2
        micromamba create --quiet --yes --prefix "$PWD/.tools" --channel conda-forge seaweedfs
    else
        echo "Neither weed nor micromamba is on PATH, so the S3 tests will be skipped." >&2
    fi
}
