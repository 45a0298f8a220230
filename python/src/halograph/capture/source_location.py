"""Names the user's source line in an error message."""

import contextlib
import traceback
from collections.abc import Iterable
from pathlib import Path

import torch
import torch_geometric


def describe_location(stack: Iterable[traceback.FrameSummary]) -> str:
    """Names the innermost line of the user's code, and that of PyTorch Geometric if it is deeper."""
    internal_directories = (
        f"{Path(torch.__file__).parent}/",
        f"{Path(__file__).parent}/",
        contextlib.__file__,
    )
    lines: list[str] = []
    for frame in reversed(list(stack)):
        if frame.filename.startswith(internal_directories):
            continue
        # PyTorch Geometric generates the source of `propagate` in a temporary file.
        is_library = frame.filename.startswith(f"{Path(torch_geometric.__file__).parent}/") or Path(
            frame.filename
        ).name.startswith("torch_geometric.")
        if not is_library or not lines:
            lines.insert(0, f"\n  {frame.filename}:{frame.lineno}: {frame.line}")
        if not is_library:
            break
    return "".join(lines)
