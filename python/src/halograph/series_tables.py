"""Converts a table of readings in Parquet or in a DataFrame to a file that `prepare --series` reads."""

import contextlib
import itertools
import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from .dataset import make_conversion_directory, translate_input_errors
from .errors import InputError
from .options import StrPath

SERIES_OPTIONS = ("series", "append_series")


def needs_arrow(table: object) -> bool:
    """Whether `table` is a DataFrame or in Parquet, which the binary does not read."""
    if not isinstance(table, str | os.PathLike):
        return True
    return any(path.suffix.lower() in (".parquet", ".pq") for path in [Path(table), *Path(table).rglob("*")])


def name_time_index(table: Any) -> Any:
    """Only an index with a name becomes a column, and pandas leaves one of times without."""
    index = getattr(table, "index", None)
    is_unnamed_time_index = type(index).__name__ == "DatetimeIndex" and getattr(index, "name", "") is None
    return table.rename_axis("time") if is_unnamed_time_index else table


def check_time_type(field: Any, part_name: str) -> None:
    """Refuses periods and durations, whose integer storage would be read as Unix seconds or as readings."""
    # Arrow leaves the name of an extension type in the metadata until pandas has registered it.
    type_name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode() or str(field.type)
    if "pandas.period" in type_name:
        remedy = "periods; convert them with to_timestamp()"
    elif type_name.startswith("duration"):
        remedy = "durations; convert them with total_seconds()"
    else:
        return
    raise InputError(f"column {field.name!r} of {part_name} has {remedy}, or drop the column")


@contextlib.contextmanager
def convert_series_tables(options: Mapping[str, Any], output_directory: StrPath) -> Iterator[dict[str, Any]]:
    """Yields `options` with a temporary file for each such table. An error names the user's row.

    The columns keep their names and their order, so the binary gives them their roles as in a text table.
    """
    names = [name for name in SERIES_OPTIONS if options.get(name) is not None and needs_arrow(options[name])]
    if not names:
        yield dict(options)
        return

    import pyarrow as pa

    from .parquet_table import ParquetTable, Role, is_unnamed_index, translate_locations
    from .table_parts import find_column_types, open_parts

    # The conversion of the graph may hold the directory of `output_directory` itself.
    with make_conversion_directory(f"{os.fspath(output_directory).rstrip('/')}.series") as directory:
        paths = {name: directory / f"{name}.columns" for name in names}
        tables = {}
        for name, path in paths.items():
            parts = open_parts(name_time_index(options[name]), name, not options.get("skip_part_checks"))
            columns = [
                (column, Role.CATEGORY)
                for column, column_type in find_column_types(parts).items()
                if not is_unnamed_index(column) or pa.types.is_temporal(column_type)
            ]
            table = tables[path] = ParquetTable(parts, columns)
            for part, column in itertools.product(table.parts, table.column_names):
                check_time_type(part.schema.field(column), part.name)
            table.write_table(path, table.column_names, options.get("missing_reading"))
        with translate_input_errors(lambda message: translate_locations(message, tables)):
            yield {**options, **paths}
