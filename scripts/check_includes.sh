#!/usr/bin/env bash
# Fails if the directories below src/ include each other in a cycle, or if a module includes one that follows it
# in CMakeLists.txt. The argument is the root of the source tree, by default this one.
set -euo pipefail
cd "${1:-$(dirname "$0")/..}"

# Prints "INCLUDED INCLUDER" for each pair of directories, and for each pair of their modules.
list_include_edges() {
  grep --recursive --only-matching --extended-regexp '^#include "[a-z_/]+/' src |
    sed -E 's|^src/(.*)/[^/]*:#include "(.*)/$|\2 \1|' |
    sed -E 'p; s|/[^ ]*||g' | sort --unique
}

# Prints "EARLIER LATER" for each pair of adjacent modules.
list_module_edges() {
  local modules index
  read -r -a modules < <(sed -n -E 's/^foreach\(module (.*)\)$/\1/p' CMakeLists.txt)
  for ((index = 1; index < ${#modules[@]}; ++index)); do
    echo "${modules[index - 1]} ${modules[index]}"
  done
}

if ! { list_include_edges && list_module_edges; } | tsort >/dev/null; then
  echo "The directories listed above depend on each other; move the shared code into the lowest of them." >&2
  exit 1
fi
