"""Observes processes and waits for conditions."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

Result = TypeVar("Result")
# Lengthens the waits for conditions and commands, for a binary that a sanitizer slows down.
TIMEOUT_FACTOR = float(os.environ.get("HALOGRAPH_TEST_TIMEOUT_FACTOR", "1"))


def wait_until(get_result: Callable[[], Result | None], description: str, timeout: float = 120) -> Result:
    """Polls `get_result` and returns its first true value."""
    timeout *= TIMEOUT_FACTOR
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s waiting for {description}")
        time.sleep(0.02)
    return result


def is_process_running(pid: int) -> bool:
    """A zombie counts as ended once its last thread, and with it every file and socket, is gone."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return not ("\nState:\tZ" in status and "\nThreads:\t1\n" in status)


def find_processes_using(directory: Path) -> list[int]:
    """The pids of the processes whose arguments name a path below `directory`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.fsencode(f"{directory}/") in (path / "cmdline").read_bytes():
                pids.append(int(path.name))
    return pids


@contextlib.contextmanager
def freeze_file_system(mount_point: Path) -> Iterator[None]:
    """Blocks all writes. A separate process thaws the file system, also if this one is killed."""
    assert mount_point.is_mount(), f"{mount_point} is not a mount point"
    script = 'fsfreeze --freeze "$0" && echo frozen && { cat; fsfreeze --unfreeze "$0"; }'
    with subprocess.Popen(
        ["sh", "-c", script, mount_point],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    ) as process:
        assert process.stdout and process.stdout.readline(), f"cannot freeze {mount_point}"
        yield
