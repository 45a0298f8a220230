"""Keyword options. Each is the flag of the same name; only the binary lists and validates them."""

import datetime
import difflib
import json
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal, TypeAlias

from .errors import InputError

StrPath: TypeAlias = str | os.PathLike[str]
ModelChoice: TypeAlias = Literal["final", "best"]


def require_local_path(name: str, path: StrPath) -> None:
    """A URL would become a relative path. pathlib leaves only one of its slashes."""
    if re.match(r"[A-Za-z][-+.A-Za-z0-9]*:/", os.fspath(path)):
        raise InputError(f"{name} is the URL '{os.fspath(path)}', expected a path on a mounted file system")


def format_flags(options: Mapping[str, object]) -> list[str]:
    """Returns one `--name=value` argument per option. None and empty values select the default."""
    values = {name.replace("_", "-"): format_flag_value(value) for name, value in options.items()}
    flags = [f"--{name}={value}" for name, value in values.items() if value]
    # An empty value turns these off, also if a checkpoint or a TOML file sets them.
    for name in ("archive_directory", "class_weights"):
        if options.get(name) is not None and not format_flag_value(options[name]):
            flags += [f"--{name.replace('_', '-')}", ""]
    return flags


def format_flag_value(value: object) -> str:
    if hasattr(value, "tolist"):  # NumPy and PyTorch scalars and arrays
        value = value.tolist()
    if isinstance(value, datetime.timedelta):
        value = value.total_seconds()
    if isinstance(value, bool):
        return "on" if value else "off"
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    if isinstance(value, Sequence) and not isinstance(value, str):
        return ",".join(map(format_flag_value, value))
    return "" if value is None else str(value)


def format_toml_settings(settings: Mapping[str, object]) -> str:
    return "".join(
        f"{format_toml_value(name)} = {format_toml_value(value)}\n" for name, value in settings.items()
    )


def format_toml_value(value: object) -> str:
    if hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, Sequence) and not isinstance(value, str):
        return f"[{', '.join(map(format_toml_value, value))}]"
    return json.dumps(
        value if isinstance(value, int | float) else format_flag_value(value), ensure_ascii=False
    )


def describe_unknown_options(names: Iterable[str], help_text: str) -> str:
    """Returns an error message for the `names` that are not flags in a command's `help_text`, or ""."""
    declarations = " ".join(re.findall(r"^  (-\S+)", help_text, re.MULTILINE))
    known_names = [flag.replace("-", "_") for flag in re.findall(r"--([\w-]+)", declarations)]
    messages = []
    for name in names:
        if name not in known_names:
            matches = difflib.get_close_matches(name, known_names, n=1)
            suggestion = f" (did you mean {matches[0]!r}?)" if matches else ""
            messages.append(f"unexpected keyword argument {name!r}{suggestion}")
    return "; ".join(messages)
