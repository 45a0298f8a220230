#!/usr/bin/env bash
# Installs missing packages, builds, and runs every test. The C++ and Python tests run side by side.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/python.sh

scripts/build.sh all
install_packages iproute2 nftables e2fsprogs nginx-light openssl chromium chromium-driver git dpkg-dev file strace \
  python3-numpy
install_python

core_count=$(nproc)
log_directory=$(mktemp --directory)
trap 'rm -rf "$log_directory"' EXIT
ctest=(ctest --test-dir build/release --output-on-failure --no-tests=error)
"${ctest[@]}" --label-exclude simulation --parallel $(((core_count + 1) / 2)) >"$log_directory/modules" 2>&1 &
ctest_pids=($!)
# A simulation uses every core and reads no real clock, so it takes the time that the other tests leave.
nice -n 10 "${ctest[@]}" --label-regex simulation --parallel 2 >"$log_directory/simulation" 2>&1 &
ctest_pids+=($!)

# A process-level test runs a whole cluster, but spends much of its time in waits.
pytest_flags=(--numprocesses $((core_count < 8 ? core_count / 2 + 1 : core_count / 4 + 4)) --durations 10)
if has_python_packages; then
  pytest_flags+=(--dist worksteal) # Debian's pytest-xdist lacks it.
fi
exit_status=0
"$python" -m pytest "${pytest_flags[@]}" || exit_status=1
for pid in "${ctest_pids[@]}"; do
  wait "$pid" || exit_status=1
done
grep --no-filename -v -E '^ +Start +[0-9]+: |Test +#[0-9]+: .* Passed ' "$log_directory"/*
exit "$exit_status"
