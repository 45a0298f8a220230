#!/usr/bin/env bash
# Installs missing packages and builds build/release/halograph. Arguments name other CMake targets.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

prepare_build

if [[ ! -f build/release/build.ninja ]]; then
  cmake -S . -B build/release -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
    -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold
fi
cmake --build build/release --parallel "${HALOGRAPH_BUILD_JOBS:-$(nproc)}" --target "${@:-halograph}"
