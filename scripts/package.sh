#!/usr/bin/env bash
# Builds the Debian package into dist/.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

scripts/build.sh
install_packages dpkg-dev file
cpack --config build/release/CPackConfig.cmake -B dist
rm -r dist/_CPack_Packages
