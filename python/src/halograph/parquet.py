"""Makes datasets from Parquet files. Needs the extra `parquet`."""

import functools
import json
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import numpy as np

from .dataset import Dataset, make_conversion_directory, prepare_files, translate_input_errors
from .errors import InputError, UsageError
from .options import StrPath

if TYPE_CHECKING:
    from .parquet_table import ParquetTable

ParquetPaths: TypeAlias = StrPath | Sequence[StrPath]
MaskColumns: TypeAlias = Mapping[Literal["train", "valid", "test"], str]


def prepare_parquet(
    output_directory: StrPath,
    *,
    edges: ParquetPaths,
    nodes: ParquetPaths | None = None,
    source_column: str = "source",
    destination_column: str = "destination",
    weight_column: str | None = None,
    id_column: str = "id",
    feature_columns: str | Sequence[str] = (),
    label_columns: str | Sequence[str] = (),
    split_column: str | MaskColumns | None = None,
    skip_unknown_edges: bool = False,
    quiet: bool = False,
    **options: object,
) -> Dataset:
    """Prepares a table of edges and a table of nodes. Each is a file, a directory of files or a list.

    Only the named columns are read. IDs and labels are numbers or strings, and a feature or label column may
    hold lists of one length. `split_column` names a column of "train", "valid", "test" or null, or maps these
    names to bool columns.
    """
    from .parquet_table import ParquetTable, translate_locations

    if nodes is None and (feature_columns or label_columns or split_column):
        raise UsageError("feature_columns, label_columns and split_column need a table of nodes")
    edge_columns = [source_column, destination_column, *([weight_column] if weight_column else [])]
    edge_table = ParquetTable(list_parquet_files(edges), edge_columns)
    flags: dict[str, Any] = {
        **options,
        "delimiter": "comma",
        "header": "edges",
        "no_comments": True,
        "text_ids": edge_table.has_text(source_column) or edge_table.has_text(destination_column),
        "skip_unknown_edges": skip_unknown_edges,
    }
    with make_conversion_directory(output_directory, options) as directory:
        tables = {directory / "edges.csv": edge_table}
        if nodes is not None:
            columns = NodeColumns(id_column, feature_columns, label_columns, split_column)
            node_table = ParquetTable(list_parquet_files(nodes), columns.get_names())
            tables[directory / "nodes.csv"] = node_table
            flags |= columns.write_table(node_table, directory / "nodes.csv")
            flags["text_ids"] |= node_table.has_text(id_column)
        header = ["source", "target", "weight"][: len(edge_columns)]
        edge_table.write_csv(directory / "edges.csv", header, id_names=edge_columns[:2])
        with translate_input_errors(lambda message: translate_locations(message, tables)):
            return prepare_files(directory, output_directory, quiet=quiet, **flags)


class NodeColumns:
    """The columns of the table of nodes, in the order ID, features, labels, splits."""

    def __init__(
        self,
        id_name: str,
        features: str | Sequence[str],
        labels: str | Sequence[str],
        splits: str | MaskColumns | None,
    ) -> None:
        self._id_name = id_name
        self._feature_names = [features] if isinstance(features, str) else list(features)
        self._label_names = [labels] if isinstance(labels, str) else list(labels)
        # By the header under which `prepare` recognizes each column.
        self._split_names = {"split": splits} if isinstance(splits, str) else {}
        if isinstance(splits, Mapping):
            if not set(splits) <= {"train", "valid", "test"}:
                raise UsageError(f"split_column has the keys {list(splits)}, expected train, valid or test")
            self._split_names = {f"{split}_mask": name for split, name in splits.items()}
        if shared_names := set(self._feature_names) & set(self._label_names):
            raise UsageError(f"{sorted(shared_names)} are in both feature_columns and label_columns")

    def get_names(self) -> list[str]:
        return [self._id_name, *self._feature_names, *self._label_names, *self._split_names.values()]

    def write_table(self, table: "ParquetTable", path: Path) -> dict[str, object]:
        """Returns the flags with which `prepare` reads the file."""
        # The prefix keeps a feature from being taken for a column with a usual name.
        features = [f"feature {flat}" for name in self._feature_names for flat in table.get_flat_names(name)]
        labels = [flat for name in self._label_names for flat in table.get_flat_names(name)]
        table.write_csv(path, ["id", *features, *labels, *self._split_names], id_names=[self._id_name])
        return {
            "header": "edges,nodes",
            "id_column": "id",
            "feature_columns": format_column_range(2, len(features)),
            "label_columns": format_column_range(2 + len(features), len(labels)),
            "split_column": None if self._split_names else "none",
            "text_labels": any(map(table.has_text, self._label_names)),
        }


def format_column_range(first_position: int, column_count: int) -> str:
    return f"{first_position}-{first_position + column_count - 1}" if column_count else "none"


def list_parquet_files(paths: ParquetPaths) -> list[Path]:
    """A directory stands for all files below it, in name order, without markers such as _SUCCESS."""
    files = []
    for path in map(Path, [paths] if isinstance(paths, str | os.PathLike) else paths):
        if not path.is_dir():
            files.append(path)
            continue
        for file in sorted(path.rglob("*")):
            if file.is_file() and not any(part[0] in "._" for part in file.relative_to(path).parts):
                files.append(file)
    if not files:
        raise InputError(f"{paths} has no Parquet files")
    return files


def prepare_dgl_chunks(
    input_path: StrPath, output_directory: StrPath, *, quiet: bool = False, **options: object
) -> Dataset:
    """Prepares DGL's chunked format, from metadata.json or its directory. Chunks may be in Parquet."""
    metadata_path = Path(input_path).absolute()
    if metadata_path.is_dir():
        metadata_path /= "metadata.json"
    with make_conversion_directory(output_directory, options) as directory:
        original_paths = {directory / "metadata.json": metadata_path}
        try:
            metadata = json.loads(metadata_path.read_bytes())
            chunk_lists = find_chunk_lists(metadata)
            for entry, _ in chunk_lists:
                entry["data"] = [str(metadata_path.parent / name) for name in entry["data"]]
            parquet_lists = [item for item in chunk_lists if item[0]["format"]["name"] == "parquet"]
        except (OSError, ValueError, KeyError, TypeError, AttributeError) as error:
            raise InputError(
                f"{metadata_path} is not the metadata of DGL's chunked format: {error!r}"
            ) from None
        for entry, dtype in parquet_lists:
            convert_chunks(entry, dtype, directory, original_paths)
        (directory / "metadata.json").write_text(json.dumps(metadata), encoding="utf-8")
        with translate_input_errors(functools.partial(replace_paths, original_paths)):
            return prepare_files(directory, output_directory, quiet=quiet, **options)


def find_chunk_lists(metadata: Any) -> list[tuple[Any, type[np.generic]]]:
    """Returns each entry that has "format" and "data", and the dtype in which `prepare` reads it."""
    chunk_lists: list[tuple[Any, type[np.generic]]] = [
        (entry, np.int64) for entry in metadata["edges"].values()
    ]
    for key in ("node_data", "edge_data"):
        for arrays in metadata.get(key, {}).values():
            chunk_lists += [(entry, np.float32) for entry in arrays.values()]
    return chunk_lists


def convert_chunks(
    entry: Any, dtype: type[np.generic], directory: Path, original_paths: dict[Path, Path]
) -> None:
    """Rewrites a list of Parquet chunks as NumPy chunks in `directory`, and records their origins."""
    from .parquet_table import ParquetTable, open_file

    paths = [path for path in map(Path, entry["data"]) if open_file(path).metadata.num_rows > 0]
    entry.update(format={"name": "numpy"}, data=[])
    for path in paths:
        converted_path = directory / f"{len(original_paths)}.npy"
        ParquetTable([path]).write_npy(converted_path, dtype)
        original_paths[converted_path] = path
        entry["data"].append(str(converted_path))


def replace_paths(original_paths: Mapping[Path, Path], message: str) -> str:
    for temporary_path, original_path in original_paths.items():
        message = message.replace(str(temporary_path), str(original_path))
    return message
