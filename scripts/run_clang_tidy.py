"""Runs clang-tidy on the given source files, except those that have passed with the same inputs.

The inputs of a file are the version and settings of clang-tidy, the compile command, and the contents of
every file that the compiler has read for it. So the build directory must be up to date.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-22"
REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build/release"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "halograph/clang-tidy"


def read_dependencies() -> dict[Path, list[str]]:
    """Maps each source to the files that were compiled with it, as paths relative to BUILD_DIRECTORY."""
    output = subprocess.check_output(["ninja", "-C", BUILD_DIRECTORY, "-t", "deps"], text=True)
    dependencies: defaultdict[Path, list[str]] = defaultdict(list)
    for record in sorted(output.strip().split("\n\n")):
        paths = [line.strip() for line in record.splitlines()[1:]]
        for source in (path for path in paths if path.endswith(".cc")):
            dependencies[(BUILD_DIRECTORY / source).resolve()] += paths
    return dict(dependencies)


@functools.cache
def hash_file(path: str) -> bytes:
    """The log of ninja may still name a deleted file."""
    file = BUILD_DIRECTORY / path
    return hashlib.sha256(file.read_bytes() if file.exists() else b"").digest()


def compute_input_hashes(sources: list[Path]) -> dict[Path, str]:
    """The hashes are equal in every checkout that has the same contents."""
    version = subprocess.check_output([CLANG_TIDY, "--version"])
    settings = (REPOSITORY / ".clang-tidy").read_bytes()
    dependencies = read_dependencies()
    digests = {source: hashlib.sha256(version + settings) for source in sources}
    compiled_sources = set()
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        if (source := Path(entry["file"]).resolve()) in digests:
            compiled_sources.add(source)
            digests[source].update(entry["command"].replace(str(REPOSITORY), "").encode())
            digests[source].update(b"".join(map(hash_file, dependencies[source])))
    if missing_sources := digests.keys() - compiled_sources:
        sys.exit(f"{BUILD_DIRECTORY} has no compile command for {', '.join(map(str, missing_sources))}")
    return {source: digest.hexdigest() for source, digest in digests.items()}


def check_source(source: Path, marker: Path) -> bool:
    """Prints the findings in `source`, and creates `marker` if there are none."""
    command = [CLANG_TIDY, "-p", str(BUILD_DIRECTORY), "--quiet", str(source)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(re.sub(r"(?m)^\d+ warnings? generated\.\n", "", result.stdout), end="", flush=True)
    if result.returncode == 0:
        marker.touch()
    return result.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, required=True, help="processes at a time")
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    hashes = compute_input_hashes([source.resolve() for source in arguments.sources])
    sources = [source for source in hashes if not (CACHE_DIRECTORY / hashes[source]).exists()]
    # The largest files start first, so that none of them runs alone at the end.
    sources.sort(key=lambda source: -source.stat().st_size)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda path: check_source(path, CACHE_DIRECTORY / hashes[path]), sources))
    print(f"clang-tidy checked {len(sources)} files, and {len(hashes) - len(sources)} had passed unchanged.")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
