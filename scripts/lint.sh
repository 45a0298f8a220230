#!/usr/bin/env bash
# Checks the format of all sources and runs the static analyzers. Reports every failure before it exits.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/python.sh

# clang-tidy needs the compilation database and the generated headers.
scripts/build.sh all
install_packages clang-format-19 clang-tidy-22 shellcheck git
install_python

list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
}

check_cpp_format() {
  list_files '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run -Werror
}

# In CI, this takes the time that the tests leave.
run_clang_tidy() {
  list_files '*.cc' |
    xargs -0 chrt --idle 0 "$python" scripts/run_clang_tidy.py --jobs "${HALOGRAPH_BUILD_JOBS:-$(nproc)}"
}

check_shell_scripts() {
  list_files '*.sh' '*.sbatch' .ci/run | xargs -0 shellcheck --external-sources
}

run_ruff() {
  "$python_prefix/bin/ruff" check --quiet && "$python_prefix/bin/ruff" format --check --quiet
}

run_mypy() {
  list_files '*.py' ':!:tests' ':!:*/tests/*' | xargs -0 -r "$python" -m mypy
}

failed_checks=()
check_cpp_format || failed_checks+=(clang-format)
scripts/check_includes.sh || failed_checks+=(includes)
"$python" scripts/check_private_names.py || failed_checks+=(names)
check_shell_scripts || failed_checks+=(shellcheck)
if has_python_packages; then
  run_ruff || failed_checks+=(ruff)
  run_mypy || failed_checks+=(mypy)
else
  echo "ruff and mypy come from conda-forge; without micromamba they are skipped." >&2
fi
run_clang_tidy || failed_checks+=(clang-tidy)

if ((${#failed_checks[@]} > 0)); then
  echo "Failed: ${failed_checks[*]}" >&2
  exit 1
fi
echo "The linters found nothing."
