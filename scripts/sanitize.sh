#!/usr/bin/env bash
# Builds the binary with each set of sanitizers, and trains short jobs on a local cluster under them.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
build/release/halograph generate road-sensor --nodes 2000 --output "$directory/graph"
build/release/halograph prepare "$directory/graph" --output "$directory/dataset"

export ASAN_OPTIONS=log_path=$directory/report UBSAN_OPTIONS=log_path=$directory/report
export TSAN_OPTIONS=log_path=$directory/report:suppressions=$PWD/tests/thread_sanitizer_suppressions.txt

# A worker that a sanitizer ends looks like a crashed one, and its job recovers. So the reports decide.
check_job() {
  local binary=$1 output_directory=$directory/$2 exit_status=0
  shift 2
  timeout 600 "$binary" train "$directory/dataset" --output "$output_directory" --overwrite "$@" || exit_status=$?
  if compgen -G "$directory/report.*" >/dev/null; then
    cat "$directory"/report.* >&2
    return 1
  fi
  return "$exit_status"
}

build_binary() {
  local build_directory=build/${1%%,*}-sanitizer
  cmake -S . -B "$build_directory" -G Ninja -DCMAKE_CXX_FLAGS='-O1 -g1' -DHALOGRAPH_SANITIZERS="$1" \
    -DHALOGRAPH_BUILD_TESTS=OFF -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --log-level=WARNING
  cmake --build "$build_directory" --parallel $(((${HALOGRAPH_BUILD_JOBS:-$(nproc)} + 1) / 2)) --target halograph -- --quiet
}

# A few kernel files take most of each build's time, so the builds run side by side.
build_binary thread &
build_binary address,undefined
wait $!

for build_directory in build/address-sanitizer build/thread-sanitizer; do
  flags=(--hidden 16 --dropout 0.1 --steps 40 --checkpoint-interval 15)
  check_job "$build_directory/halograph" quorum "${flags[@]}" --workers 4 --threads 1 --precision int8 --quorum 0.5
  check_job "$build_directory/halograph" replay --replay "$directory/quorum"
  check_job "$build_directory/halograph" whitened "${flags[@]}" --workers 2 --threads 2 --optimizer whitened
done
echo "The sanitizers found nothing."
