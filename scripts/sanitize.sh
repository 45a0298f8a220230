#!/usr/bin/env bash
# Builds the binary with each set of sanitizers, and runs short jobs and mutated requests under them.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/python.sh

prepare_build
scratch_directory=$(mktemp --directory)
trap 'rm -rf "$scratch_directory"' EXIT

# A worker that a sanitizer ends looks like a crashed one, and its job recovers. So the reports in $directory
# decide, beside $expected_status.
check_process() {
  local exit_status=0
  timeout 600 "$@" || exit_status=$?
  if compgen -G "$directory/report.*" >/dev/null; then
    cat "$directory"/report.* >&2
    exit_status=1
  fi
  if ((exit_status != ${expected_status:-0})); then
    echo "Failed: $*, with exit status $exit_status" >&2
    return 1
  fi
}

check_command() {
  check_process "$binary" "$@"
}

# $1 is the value of -fsanitize=.
check_sanitizers() {
  local build_directory=build/${1%%,*}-sanitizer directory=$scratch_directory/${1%%,*}
  local binary=$build_directory/halograph
  # With -O1, the instrumented kernels take three times as long to compile.
  cmake -S . -B "$build_directory" -G Ninja -DCMAKE_CXX_FLAGS='-Og -g1' -DHALOGRAPH_SANITIZERS="$1" \
    -DHALOGRAPH_BUILD_TESTS=OFF -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold \
    --log-level=WARNING
  # In CI, this takes the time that the tests leave.
  chrt --idle 0 cmake --build "$build_directory" --parallel $(((${HALOGRAPH_BUILD_JOBS:-$(nproc)} + 1) / 2)) \
    --target halograph -- --quiet

  mkdir "$directory"
  export ASAN_OPTIONS=log_path=$directory/report UBSAN_OPTIONS=log_path=$directory/report
  export TSAN_OPTIONS=log_path=$directory/report:suppressions=$PWD/tests/thread_sanitizer_suppressions.txt
  check_command generate road-sensor --nodes 2000 --output "$directory/graph"
  check_command prepare "$directory/graph" --output "$directory/dataset"
  local train=(train "$directory/dataset" --hidden 16 --dropout 0.1 --steps 40 --synchronous-steps 8
    --checkpoint-interval 15)
  check_command "${train[@]}" --workers 4 --threads 1 --precision int16 --guard off \
    --output "$directory/int16"
  check_command train "$directory/dataset" --replay "$directory/int16" --output "$directory/replay"
  check_command "${train[@]}" --workers 2 --threads 2 --optimizer whitened --precision mixed \
    --output "$directory/whitened"
  check_command train "$directory/dataset" --model gatv2 --heads 2 --hidden 16 --layers 2 --dropout 0.1 \
    --steps 4 --guard off --workers 2 --threads 3 --output "$directory/program"
  # The first evaluation has scores that are not finite.
  expected_status=3 check_command "${train[@]}" --workers 2 --threads 1 --learning-rate 1e30 \
    --evaluation-interval 1 --output "$directory/diverged"
  if [[ $1 == address* ]]; then
    install_python
    HALOGRAPH_BINARY=$PWD/$binary HALOGRAPH_TEST_TIMEOUT_FACTOR=4 check_process "$python" -m pytest --quiet \
      --numprocesses 4 --basetemp "$directory/tests" -k mutated tests/e2e/access
  fi
}

check_sanitizers thread &
thread_pid=$!
check_sanitizers address,undefined &
exit_status=0
wait $! || exit_status=1
wait "$thread_pid" || exit_status=1
if ((exit_status == 0)); then
  echo "The sanitizers found nothing."
fi
exit "$exit_status"
