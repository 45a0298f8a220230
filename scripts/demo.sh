#!/usr/bin/env bash
# Builds Halograph, generates a road-and-sensor graph and trains on it with a local cluster of four workers.
# The graph is large enough for the job to use cached rows. The results stay in a new directory below build/.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
halograph=build/release/halograph
directory=$(mktemp --directory build/demo-XXXXXX)

set -x
"$halograph" generate road-sensor --nodes 1000000 --output "$directory/graph"
exec "$halograph" train "$directory/graph" --workers 4 --hidden 32 --checkpoint-interval 100 \
  --output "$directory/run"
