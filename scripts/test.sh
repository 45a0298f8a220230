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

# A process-level test runs a whole cluster, but spends much of its time in waits.
core_count=$(nproc)
ctest_log=build/release/ctest.log
ctest --test-dir build/release --parallel $(((core_count + 1) / 2)) --output-on-failure --no-tests=error \
  >"$ctest_log" 2>&1 &
ctest_pid=$!

pytest_flags=(--numprocesses $((core_count < 8 ? core_count / 2 + 1 : core_count / 4 + 4)) --durations 10)
if has_python_packages; then
  pytest_flags+=(--dist worksteal) # Debian's pytest-xdist lacks it.
fi
exit_status=0
"$python" -m pytest "${pytest_flags[@]}" || exit_status=1
wait "$ctest_pid" || exit_status=1
grep -v -E '^ +Start +[0-9]+: |Test +#[0-9]+: .* Passed ' "$ctest_log"
exit "$exit_status"
