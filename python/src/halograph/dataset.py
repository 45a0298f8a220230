"""Prepared datasets, and the steps that all converters share."""

import contextlib
import fcntl
import json
import os
import shutil
import tempfile
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .binary import check_option_names, run_command
from .errors import CommandError, InputError
from .graph_schema import format_key
from .options import StrPath, require_local_path

# The size of one chunk of a conversion, in array elements.
CHUNK_VALUE_COUNT = 1 << 20


class Dataset:
    """A directory that `halograph prepare` wrote. It can be passed wherever a path is expected."""

    def __init__(self, directory: StrPath) -> None:
        self.directory = Path(directory).absolute()
        try:
            manifest = json.loads((self.directory / "dataset.json").read_bytes())
            self.node_count: int = manifest["node_count"]
            self.edge_count: int = manifest["edge_count"]
            self.feature_count: int = manifest["feature_count"]
            self.edge_feature_count: int = manifest.get("edge_feature_count", 0)
            self.pair_count: int = manifest.get("pair_count", 0)
            self.series: dict[str, Any] | None = manifest.get("series")
            # The node types and relations of a typed graph.
            self.schema: dict[str, Any] | None = manifest.get("schema")
            self.output_count: int = manifest["output_count"]
            self.task: str = manifest["task"]
            self.label_names: list[str] = manifest["label_names"]
        except (OSError, ValueError, KeyError) as error:
            raise InputError(f"{self.directory} is not a prepared dataset: {error!r}") from error

    def read_node_ids(self) -> list[str]:
        """Returns the user's ID of each row. Integer IDs are in decimal."""
        if not (self.directory / "node_ids.txt").exists():
            return [str(row) for row in range(self.node_count)]
        return (self.directory / "node_ids.txt").read_bytes().decode().split("\n")[:-1]

    def __fspath__(self) -> str:
        return str(self.directory)

    def __repr__(self) -> str:
        return f"Dataset({str(self.directory)!r})"


def prepare_files(
    input_path: StrPath, output_directory: StrPath, *, quiet: bool = False, **options: object
) -> Dataset:
    """Runs `halograph prepare`. `options` are any of its flags, such as label_columns=["speed"].

    `series` and `append_series` may also be in Parquet or DataFrames.
    """
    from .series_tables import convert_series_tables

    if isinstance(target := options.get("target"), tuple):
        options["target"] = format_key(target)
    with convert_series_tables(options, output_directory) as flags, convert_command_errors():
        run_command("prepare", [input_path], {**flags, "output": output_directory}, quiet=quiet)
    return Dataset(output_directory)


@contextlib.contextmanager
def convert_command_errors() -> Iterator[None]:
    """For a command whose ordinary errors are all caused by its input."""
    try:
        yield
    except CommandError as error:
        if error.exit_status == 1:
            raise InputError(str(error)) from None
        raise


@contextlib.contextmanager
def make_conversion_directory(
    output_directory: StrPath, option_names: Collection[str] = ()
) -> Iterator[Path]:
    """Yields a temporary directory beside the output, because /tmp is often small or in memory.

    Its name depends only on the output, so the next conversion removes what a killed one left.
    `option_names` are checked first, because a conversion may take long.
    """
    check_option_names("prepare", option_names)
    # The binary refuses a URL too, but only after the conversion has created it as a relative path.
    require_local_path("output_directory", output_directory)
    output_path = Path(output_directory).resolve()
    directory = output_path.with_name(f".{output_path.name}.input")
    try:
        with lock_temporary_directory(directory, output_path) as is_exclusive:
            # Without a lock, files that exist may be those of a running conversion.
            files = directory / "files" if is_exclusive else Path(tempfile.mkdtemp(dir=directory))
            try:
                shutil.rmtree(files, ignore_errors=True)
                files.mkdir(mode=0o700)
                yield files
            finally:
                shutil.rmtree(files, ignore_errors=True)
    except OSError as error:
        raise InputError(
            f"cannot convert the input in {directory}, whose disk may be full: {error}"
        ) from error


@contextlib.contextmanager
def lock_temporary_directory(directory: Path, output_path: Path) -> Iterator[bool]:
    """Creates and locks `directory`, and yields whether flock works. Then removes it if it is empty."""
    has_flock = True
    directory.mkdir(parents=True, exist_ok=True)
    lock_path = directory / "lock"
    with lock_path.open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # The previous holder may have unlinked the file after this process opened it.
            is_locked = os.path.samestat(os.fstat(lock_file.fileno()), lock_path.stat())
        except (BlockingIOError, FileNotFoundError):
            is_locked = False
        except OSError:
            # Some cluster file systems are mounted without support for flock.
            is_locked, has_flock = True, False
        if not is_locked:
            raise InputError(f"another process is writing {output_path}")
        try:
            yield has_flock
        finally:
            with contextlib.suppress(OSError):
                lock_path.unlink()
                directory.rmdir()


@contextlib.contextmanager
def translate_input_errors(translate_message: Callable[[str], str]) -> Iterator[None]:
    """Lets an error name the user's input instead of a temporary file."""
    try:
        yield
    except InputError as error:
        raise InputError(translate_message(str(error))) from None


def write_array_chunks(path: Path, row_count: int, chunks: Iterable[NDArray[Any]]) -> None:
    """Writes a .npy file. The chunks have one dtype and row shape, and `row_count` rows in all."""
    with path.open("wb") as file:
        for index, chunk in enumerate(chunks):
            if index == 0:
                shape = (row_count, *chunk.shape[1:])
                header = {"descr": chunk.dtype.str, "fortran_order": False, "shape": shape}
                np.lib.format.write_array_header_1_0(file, header)
            file.write(chunk.tobytes())
