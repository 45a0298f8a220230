#!/usr/bin/env bash
# Usage: scripts/build_wheel.sh PYTHON BINARY OUTPUT_DIRECTORY
# Builds a wheel of the Python package with BINARY, etcd and their libraries. PYTHON is that of python.sh.
set -euo pipefail
python=$1
binary=$2
output_directory=$3
PATH=$PATH:$(dirname "$python") # for patchelf

temporary_directory=$(mktemp --directory)
trap 'rm -r "$temporary_directory"' EXIT

# setuptools writes into its source directory.
cp --recursive "$(dirname "$0")/../python" "$temporary_directory/source"
"$python" -m pip wheel --quiet --no-build-isolation --no-deps --no-index --wheel-dir "$temporary_directory/pure" \
  "$temporary_directory/source"
"$python" -m wheel unpack --dest "$temporary_directory" "$temporary_directory"/pure/*.whl
root=$(echo "$temporary_directory"/halograph-*)
metadata_directory=$(echo "$root"/*.dist-info)

programs=("$binary" "$(command -v etcd)")
install -D --strip --target-directory "$root/halograph/bin" "${programs[@]}"
printf '[console_scripts]\nhalograph = halograph.binary:execute_bundled_binary\n' >"$metadata_directory/entry_points.txt"
sed --in-place 's/^Root-Is-Purelib:.*/Root-Is-Purelib: false/; s/^Tag:.*/Tag: py3-none-linux_x86_64/' \
  "$metadata_directory/WHEEL"

# The licenses of etcd and of the libraries.
ldd "$binary" | awk '/=>/ { print "*/" $1 }' | xargs dpkg-query --search "${programs[1]}" | cut -d: -f1 | sort -u |
  while read -r package; do
    install -D --mode 644 "/usr/share/doc/$package/copyright" "$metadata_directory/licenses/$package"
  done

"$python" -m wheel pack --dest-dir "$temporary_directory" "$root"
"$python" -m auditwheel repair --wheel-dir "$output_directory" "$temporary_directory"/*.whl
