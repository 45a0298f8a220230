#!/usr/bin/env bash
# Builds the Debian package and the wheel into dist/.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/python.sh

scripts/build.sh
install_packages dpkg-dev file
cpack --config build/release/CPackConfig.cmake -B dist
rm -r dist/_CPack_Packages

install_python
if ! has_python_packages; then
  echo "dist/ has the Debian package, but no wheel, because its tools need micromamba." >&2
  exit
fi
scripts/build_wheel.sh "$python" build/release/halograph dist
