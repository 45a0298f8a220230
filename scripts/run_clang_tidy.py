"""Runs clang-tidy on the given source files, except those that have passed with the same inputs.

The inputs of a file are the version and settings of clang-tidy, the compile command, and the contents of
every file that the compiler has read for it. So the build directory must be up to date.

Most of a file's time is that of its headers. So the files that cmake/modules.cmake compiles together are
first checked as one text, and one by one only if that has findings.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-22"
REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build/release"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "halograph/clang-tidy"


@functools.cache
def read_dependencies() -> dict[Path, tuple[str, ...]]:
    """Maps each source to the files that were compiled with it, as paths relative to BUILD_DIRECTORY."""
    output = subprocess.check_output(["ninja", "-C", BUILD_DIRECTORY, "-t", "deps"], text=True)
    dependencies: defaultdict[Path, tuple[str, ...]] = defaultdict(tuple)
    for record in sorted(output.strip().split("\n\n")):
        paths = tuple(line.strip() for line in record.splitlines()[1:])
        for source in (path for path in paths if path.endswith(".cc")):
            dependencies[(BUILD_DIRECTORY / source).resolve()] += paths
    return dict(dependencies)


@functools.cache
def read_compile_commands() -> dict[Path, str]:
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    return {Path(entry["file"]).resolve(): entry["command"] for entry in entries}


@functools.cache
def hash_file(path: str) -> bytes:
    """The log of ninja may still name a deleted file."""
    file = BUILD_DIRECTORY / path
    return hashlib.sha256(file.read_bytes() if file.exists() else b"").digest()


def compute_input_hashes(sources: list[Path]) -> dict[Path, str]:
    """The hashes are equal in every checkout that has the same contents."""
    version = subprocess.check_output([CLANG_TIDY, "--version"])
    settings = (REPOSITORY / ".clang-tidy").read_bytes()
    dependencies, commands = read_dependencies(), read_compile_commands()
    if missing_sources := set(sources) - (commands.keys() & dependencies.keys()):
        sys.exit(f"{BUILD_DIRECTORY} has not compiled {', '.join(map(str, missing_sources))}")
    return {
        source: hashlib.sha256(
            version
            + settings
            + commands[source].replace(str(REPOSITORY), "").encode()
            + b"".join(map(hash_file, dependencies[source]))
        ).hexdigest()
        for source in sources
    }


def check_source(source: Path) -> bool:
    """Prints the findings in `source`, and returns whether there are none."""
    command = [CLANG_TIDY, "-p", str(BUILD_DIRECTORY), "--quiet", str(source)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", result.stdout), end="", flush=True)
    return result.returncode == 0


def check_concatenation(sources: list[Path]) -> bool:
    """Some checks read only the main file, so that has the text of `sources` and does not include them."""
    arguments = shlex.split(read_compile_commands()[sources[0]])
    with tempfile.NamedTemporaryFile(suffix=".cc") as file:
        file.write(b"".join(source.read_bytes() for source in sources))
        file.flush()
        command = [CLANG_TIDY, f"--config-file={REPOSITORY / '.clang-tidy'}", file.name, "--"]
        return (
            subprocess.run(command + arguments[1 : arguments.index("-o")], capture_output=True).returncode
            == 0
        )


def check_group(sources: list[Path], hashes: dict[Path, str]) -> bool:
    """Records each of `sources` that has no findings in the cache."""
    have_all_passed = len(sources) > 1 and check_concatenation(sources)
    passed_sources = sources if have_all_passed else list(filter(check_source, sources))
    for source in passed_sources:
        (CACHE_DIRECTORY / hashes[source]).touch()
    return passed_sources == sources


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, required=True, help="processes at a time")
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    hashes = compute_input_hashes([source.resolve() for source in arguments.sources])
    sources = [source for source in hashes if not (CACHE_DIRECTORY / hashes[source]).exists()]
    groups = defaultdict(list)
    for source in sources:
        groups[read_dependencies()[source]].append(source)
    # The largest groups start first, so that none of them runs alone at the end.
    sorted_groups = sorted(groups.values(), key=lambda group: -sum(path.stat().st_size for path in group))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda group: check_group(group, hashes), sorted_groups))
    print(f"clang-tidy checked {len(sources)} files, and {len(hashes) - len(sources)} had passed unchanged.")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
