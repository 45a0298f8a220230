# shellcheck shell=bash
# Sourced by the other scripts.

# Installs those of the given Debian packages that are missing.
install_packages() {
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
}
