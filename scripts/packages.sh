# shellcheck shell=bash
# Sourced by the other scripts.

# Installs those of the given Debian packages that are missing.
install_packages() (
  # Scripts may run side by side, and apt-get fails instead of waiting for another one.
  exec {lock_descriptor}<"${BASH_SOURCE[0]}"
  flock "$lock_descriptor"
  trap 'flock --unlock "$lock_descriptor"' EXIT
  local missing=() package
  for package in "$@"; do
    if [[ "$(dpkg-query -W -f='${db:Status-Status}' "$package" 2>/dev/null)" != installed ]]; then
      missing+=("$package")
    fi
  done
  if ((${#missing[@]} == 0)); then
    return
  fi
  local as_root=()
  if ((EUID != 0)); then
    as_root=(sudo)
  fi
  # These packages start a system service with an open port, whereas Halograph and its tests run their own
  # processes. A program that was already installed keeps its service.
  local new_services=()
  if [[ " ${missing[*]} " == *" etcd-server "* && ! -e /usr/bin/etcd ]]; then
    new_services+=(etcd)
  fi
  if [[ " ${missing[*]} " == *" nginx-light "* && ! -e /usr/sbin/nginx ]]; then
    new_services+=(nginx)
  fi
  echo "Installing ${missing[*]}" >&2
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
  if ((${#new_services[@]} > 0)) && [[ -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable --now "${new_services[@]}"
  fi
)

# Installs the compiler and the libraries, and lets all checkouts share the compiler cache.
prepare_build() {
  install_packages g++ cmake ninja-build ccache mold pkg-config etcd-server libboost-iostreams1.81-dev \
    libboost1.81-dev libprotobuf-dev protobuf-compiler libhwy-dev libmetis-dev libtbb-dev libssl-dev \
    libcurl4-openssl-dev libxxhash-dev zlib1g-dev libzip-dev libunistring-dev nlohmann-json3-dev libcli11-dev \
    libspdlog-dev libfmt-dev libtomlplusplus-dev libgtest-dev libgmock-dev librapidcheck-dev libbenchmark-dev
  export CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1
}
