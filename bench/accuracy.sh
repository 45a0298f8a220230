#!/usr/bin/env bash
# Builds Halograph and runs the accuracy matrix. See --help.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/python.sh

scripts/build.sh halograph training_accuracy >&2
install_python >&2
exec "$python" -m bench.accuracy.gate "$@"
