"""Stops one thread of a child process, which no signal can do."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
# __WALL, without which waitpid ignores threads.
WAIT_FOR_THREADS = 0x40000000


def call_ptrace(request: int, thread_id: int) -> None:
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} failed for thread {thread_id}")


@contextlib.contextmanager
def suspend_thread(pid: int, name: str, index: int = 0) -> Iterator[None]:
    """`index` selects among the threads of that name, in the order of their start."""
    paths = Path(f"/proc/{pid}/task").glob("*/comm")
    thread_id = [int(path.parent.name) for path in paths if read_thread_name(path) == name][index]
    call_ptrace(PTRACE_SEIZE, thread_id)
    call_ptrace(PTRACE_INTERRUPT, thread_id)
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        call_ptrace(PTRACE_DETACH, thread_id)


def read_thread_name(path: Path) -> str:
    """Empty if the thread has ended."""
    with contextlib.suppress(OSError):
        return path.read_text().strip()
    return ""
