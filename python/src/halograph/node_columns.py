"""The roles of a node table's columns. The binary assigns them, by its rules for text tables."""

import csv
import json
import numbers
import re
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from .binary import run_command
from .dataset import convert_command_errors, translate_input_errors
from .errors import InputError, UsageError
from .parquet_table import ParquetTable, is_text_type
from .table_parts import TablePart, find_first_part

SAMPLE_ROW_COUNT = 256
NUMBER_PATTERN = re.compile(r"[\s\[(]*[-+]?\.?\d.*|true|false|nan|inf", re.IGNORECASE)


@dataclass(frozen=True)
class NodeColumns:
    id_name: str
    feature_names: list[str]
    label_names: list[str]
    # By the header under which `prepare` recognizes each column.
    split_names: dict[str, str]

    def list_text_names(self) -> list[str]:
        """Returns the columns that `write_text_table` needs."""
        return [self.id_name, *self.label_names, *self.split_names.values()]

    def write_text_table(self, table: ParquetTable, path: Path) -> dict[str, object]:
        """Writes the IDs, labels and splits, and returns the flags with which `prepare` reads them."""
        labels = [flat for name in self.label_names for flat in table.get_flat_names(name)]
        table.write_csv(path, ["id", *labels, *self.split_names], id_names=[self.id_name])
        return {
            "header": "edges,nodes",
            "id_column": "id",
            "label_columns": f"2-{1 + len(labels)}" if labels else "none",
            "split_column": None if self.split_names else "none",
            "text_labels": any(map(table.has_text, self.label_names)),
        }

    def write_features(
        self, parts: Sequence[TablePart], directory: Path, allows_missing: bool
    ) -> dict[str, object]:
        """Writes the features as an array, and returns the flags with which `prepare` reads it."""
        if not self.feature_names:
            return {"feature_columns": "none"}
        table = ParquetTable(parts, self.feature_names)
        table.write_npy(directory / "features.npy", np.float32, allows_missing)
        names = (flat for name in self.feature_names for flat in table.get_flat_names(name))
        (directory / "names").write_text("".join(f"{join_lines(name)}\n" for name in names), encoding="utf-8")
        return {
            "features": directory / "features.npy",
            "feature_names": directory / "names",
            "array_rows": "table",
        }


def join_lines(text: str) -> str:
    return " ".join(text.replace("\0", " ").split())


def format_sample_value(value: Any) -> str:
    """A list is represented by its first element. Text stays text, even if it consists of digits."""
    if isinstance(value, list):
        return format_sample_value(value[0] if value else None)
    if value is None:
        return ""
    if isinstance(value, numbers.Number):
        return str(value)
    text = join_lines(value.decode(errors="replace") if isinstance(value, bytes) else str(value))[:200]
    return f"text {text}" if NUMBER_PATTERN.fullmatch(text) else text


def write_sample(part: TablePart, headers: Mapping[str, str], path: Path) -> None:
    batch = next(part.read_batches(SAMPLE_ROW_COUNT, list(headers)))
    columns = []
    for name in headers:
        values = [format_sample_value(value) for value in batch[name].to_pylist()]
        # The type tells what a column holds that is null in the whole sample.
        if not any(values) and not pa.types.is_null(batch[name].type):
            values[0] = "text" if is_text_type(batch[name].type) else "0.5"
        columns.append([headers[name], *values])
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows(zip(*columns, strict=True))


def select_columns(
    parts: Sequence[TablePart], selections: Mapping[str, Any], directory: Path, quiet: bool
) -> NodeColumns:
    """`selections` are the column flags of `halograph columns`. `split_column` may map splits to masks."""
    part = find_first_part(parts)
    names = [name for name in part.schema.names if not re.fullmatch(r"__index_level_\d+__", name)]
    if len(set(names)) < len(names):
        raise InputError(f"{part.name} has several columns of the same name: {names}")
    # A flag would read a name such as "7" as a position.
    headers = {name: join_lines(f"column {name}" if name.isdigit() else name) for name in names}
    flags: dict[str, object] = {"delimiter": "comma", "header": "nodes", "no_comments": True}
    for flag, selection in selections.items():
        if isinstance(selection, Mapping):
            if not set(selection) <= {"train", "valid", "test"} or not set(selection.values()) <= set(names):
                raise UsageError(
                    f"{flag} is {selection}, expected train, valid or test as keys and columns as values"
                )
            headers |= {name: f"{split}_mask" for split, name in selection.items()}
        elif selection is not None:
            items = [selection] if isinstance(selection, str | int) else list(selection)
            flags[flag] = [
                names.index(item) + 1 if item in names else item for item in map(str, items)
            ] or "none"
    path = directory / "sample"
    write_sample(part, headers, path)
    with (
        translate_input_errors(lambda message: message.replace(str(path), part.name)),
        convert_command_errors(),
    ):
        result = json.loads(run_command("columns", [path], flags))
    path.unlink()
    if not quiet:
        for note in result["notes"]:
            print(note.replace(str(path), part.name), file=sys.stderr)

    def get_names(role: str) -> list[str]:
        return [names[position - 1] for position in result["roles"].get(role, [])]

    if not get_names("id"):
        raise InputError(f"{part.name} has no ID column; pass id_column, or give a DataFrame's index a name")
    split_roles = ("split", "train_mask", "valid_mask", "test_mask")
    split_names = {role: name for role in split_roles for name in get_names(role)}
    return NodeColumns(get_names("id")[0], get_names("features"), get_names("labels"), split_names)
