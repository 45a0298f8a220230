# shellcheck shell=bash disable=SC2034
# Sourced by the other scripts, after packages.sh. Provides the Python of the tests and linters.

python_prefix="${HALOGRAPH_PYTHON_PREFIX:-${XDG_CACHE_HOME:-$HOME/.cache}/halograph/python}"
python_packages=(python=3.11 'pytorch=*=cpu*' pytorch_geometric numpy scipy scikit-learn safetensors pyarrow
  pandas python-xxhash matplotlib tensorboardx pytest pytest-xdist pytest-timeout ruff mypy setuptools pip wheel
  auditwheel patchelf)

has_python_packages() {
  local package
  for package in "${python_packages[@]}"; do
    compgen -G "$python_prefix/conda-meta/${package%%=*}-[0-9]*.json" >/dev/null || return 1
  done
}

# Sets $python to an environment from conda-forge in $python_prefix or, without micromamba, to Debian's.
install_python() {
  # Scripts may run side by side.
  {
    flock 9
    install_missing_python
    flock --unlock 9
  } 9<"${BASH_SOURCE[0]}"
}

install_missing_python() {
  python="$python_prefix/bin/python"
  if has_python_packages; then
    return
  fi
  if command -v micromamba >/dev/null; then
    local action=create
    if [[ -d "$python_prefix/conda-meta" ]]; then
      action=install
    fi
    echo "Installing the Python environment in $python_prefix" >&2
    micromamba "$action" --yes --quiet --prefix "$python_prefix" --channel conda-forge "${python_packages[@]}"
    return
  fi
  cat >&2 <<MESSAGE
micromamba is not on PATH, so the tests that need PyTorch, SciPy or Arrow are skipped.
To run them, install micromamba (https://mamba.readthedocs.io, "Micromamba Installation") and run this again.
MESSAGE
  # python3-scipy is left out: it depends on a Boost version that conflicts with that of the build.
  install_packages python3 python3-pytest python3-pytest-xdist python3-pytest-timeout python3-numpy \
    python3-xxhash python3-setuptools python3-pip python3-wheel
  python=/usr/bin/python3
}
