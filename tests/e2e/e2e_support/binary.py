"""Runs the binary under test: HALOGRAPH_BINARY, or the release build of this checkout."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .processes import TIMEOUT_FACTOR

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("HALOGRAPH_BINARY", REPOSITORY / "build/release/halograph"))
# Public graphs, which are not part of the repository. Tests skip where they are absent.
SHARED_DATA = REPOSITORY.parent / "shared/data"


def run_halograph(
    *arguments: object, exit_status: int | None = 0, timeout: float = 300, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs a command to its end and asserts its `exit_status`, unless that is None."""
    command = [str(BINARY), *map(str, arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout * TIMEOUT_FACTOR, **options
    )
    assert exit_status in (None, result.returncode), (
        f"{' '.join(command)} exited with {result.returncode}, expected {exit_status}:\n{result.stderr}"
    )
    return result


@contextlib.contextmanager
def start_halograph(*arguments: object, log_path: Path, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    """Runs a command in its own process group, and kills it on exit. Its output is appended to `log_path`."""
    command = [str(BINARY), *map(str, arguments)]
    with log_path.open("ab") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, **options
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()
