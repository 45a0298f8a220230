#!/usr/bin/env bash
# Builds Halograph and runs the main benchmark. Network namespaces need root. See --help.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/python.sh

scripts/build.sh halograph training_accuracy >&2
install_packages iproute2 libjemalloc2 >&2
install_python >&2
as_root=()
if ((EUID != 0)); then
  as_root=(sudo)
fi
exec "${as_root[@]}" "$python" -m bench.main_job "$@"
