"""Lists the Parquet files of a table, and checks that they hold each of its current rows once."""

import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import pyarrow.parquet as pq

from .binary import run_command
from .dataset import convert_command_errors
from .errors import InputError

# These formats keep the files of deleted and replaced rows. Each pattern matches in a table's root directory.
TABLE_FORMAT_PATTERNS = {
    "Delta Lake": "_delta_log",
    "Hudi": ".hoodie",
    "Iceberg": "metadata/[v0-9]*.metadata.json*",
    "Paimon": "snapshot/snapshot-[0-9]*",
}
# Keeps a command line below the operating system's limit.
DIRECTORIES_PER_COMMAND = 500


def check_no_table_format(path: Path, directories: Iterable[Path]) -> None:
    """Refuses `path` if one of its resolved `directories` is inside a table of TABLE_FORMAT_PATTERNS."""
    for root in sorted({root for directory in directories for root in (directory, *directory.parents)}):
        for format_name, pattern in TABLE_FORMAT_PATTERNS.items():
            if marker := next(root.glob(pattern), None):
                raise InputError(
                    f"{path} may hold deleted rows, because {marker} marks a table in {format_name} format; "
                    "read it with its own library, and pass the resulting Arrow table or the list of its "
                    "current files with skip_part_checks=True"
                )


def check_summary_file(summary_path: Path, files: Sequence[Path]) -> None:
    """Dask and Arrow can describe a write in _metadata, and leave the files of an earlier one beside it."""
    if summary_path.is_file() and (expected_count := pq.read_metadata(summary_path).num_rows):
        row_count = sum(pq.read_metadata(file).num_rows for file in files)
        if row_count != expected_count:
            raise InputError(
                f"{summary_path} describes {expected_count} rows, but the files beside it have {row_count}; "
                "write the table again, or pass skip_part_checks=True if they are exactly its rows"
            )


def check_distinct_files(paths: Sequence[Path]) -> None:
    paths_by_inode: dict[tuple[int, int], Path] = {}
    for path in paths:
        status = path.stat()
        if first_path := paths_by_inode.get((status.st_dev, status.st_ino)):
            raise InputError(
                f"{first_path} and {path} are the same file; list it once, or pass skip_part_checks=True to "
                "read it twice"
            )
        paths_by_inode[status.st_dev, status.st_ino] = path


def check_directories(directories: Sequence[Path], markers_only: bool = False) -> None:
    with convert_command_errors():
        for start in range(0, len(directories), DIRECTORIES_PER_COMMAND):
            run_command(
                "check-parts",
                directories[start : start + DIRECTORIES_PER_COMMAND],
                {"markers_only": markers_only or None},
            )


def check_listed_directories(files: Sequence[Path]) -> None:
    """Looks for markers in each directory of which `files` has every finished part, as a glob does."""
    listed_files = set(files)

    def is_part_or_hidden(entry: Path) -> bool:
        return entry in listed_files or entry.name[0] in "._" or ".parquet" in entry.suffixes[:-1]

    directories = sorted({file.parent for file in files})
    check_directories(
        [directory for directory in directories if all(map(is_part_or_hidden, directory.iterdir()))],
        markers_only=True,
    )


def make_order_key(path: Path) -> tuple[list[tuple[str, int]], str]:
    """As for text tables, part.2 precedes part.10."""
    pieces = re.findall(r"([0-9]+)|([^0-9])", path.name)
    return [("0", int(digits)) if digits else (character, 0) for digits, character in pieces], path.name


def list_parquet_files(path: Path, checks_parts: bool) -> list[Path]:
    """A directory stands for all files below it, without markers such as _SUCCESS.

    Unlike Path.rglob and pyarrow.dataset, this skips no dangling link and reads no directory twice.
    """
    visited_directories: dict[Path, Path] = {}

    def list_files(entry: Path) -> Iterator[Path]:
        if not entry.exists():
            raise InputError(f"cannot read {entry}: it does not exist, or is a dangling link")
        if not entry.is_dir():
            yield entry
            return
        if (first_path := visited_directories.setdefault(entry.resolve(), entry)) != entry:
            raise InputError(
                f"{first_path} and {entry} are the same directory; remove the link, or pass a list of files"
            )
        for child in sorted(entry.iterdir(), key=make_order_key):
            if child.name[0] not in "._" or (child.match("_*=*") and child.is_dir()):
                yield from list_files(child)

    files = list(list_files(path))
    check_no_table_format(path, visited_directories)
    if checks_parts:
        check_directories(list(visited_directories.values()))
        check_summary_file(path / "_metadata", files)
    return files
