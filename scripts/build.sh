#!/usr/bin/env bash
# Installs missing packages and builds build/release/halograph. Arguments name other CMake targets.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

install_packages g++ cmake ninja-build ccache mold pkg-config etcd-server \
  libboost1.81-dev libprotobuf-dev protobuf-compiler libhwy-dev libmetis-dev libtbb-dev libssl-dev \
  libcurl4-openssl-dev libxxhash-dev zlib1g-dev libzip-dev libunistring-dev nlohmann-json3-dev libcli11-dev \
  libspdlog-dev libfmt-dev libtomlplusplus-dev libgtest-dev libgmock-dev librapidcheck-dev libbenchmark-dev

if [[ ! -f build/release/build.ninja ]]; then
  cmake -S . -B build/release -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
    -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold
fi
cmake --build build/release --parallel "${HALOGRAPH_BUILD_JOBS:-$(nproc)}" --target "${@:-halograph}"
