"""Slows worker processes down from outside, for the rebalancing benchmark and tests."""

from __future__ import annotations

import os
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

PERIOD_SECONDS = 0.01
# A worker that is stopped for a failure timeout is lost, not slow.
MAX_STOP_SECONDS = 1.0


def read_thread_name(path: Path) -> str:
    """Empty for a thread that has ended."""
    with suppress(OSError):
        return path.read_text().strip()
    return ""


def find_training_thread(pid: int) -> int:
    (thread_id,) = (
        int(path.parent.name)
        for path in Path(f"/proc/{pid}/task").glob("*/comm")
        if read_thread_name(path) == "training"
    )
    return thread_id


@contextmanager
def stop_periodically(pids: Sequence[int], slowdown: float) -> Iterator[None]:
    """Lets the processes run for 1/`slowdown` of the time, with SIGSTOP and SIGCONT.

    A sleep lasts longer than requested, by much on a loaded host, so each stop is sized by measured times.
    """
    # The receiving thread stops the others. A sleeping one would first wait for the busy one's time slice.
    thread_ids = [find_training_thread(pid) for pid in pids]
    is_finished = threading.Event()

    def signal_and_sleep(signal_number: int, seconds: float) -> float:
        start_time = time.monotonic()
        for thread_id in thread_ids:
            os.kill(thread_id, signal_number)
        time.sleep(seconds)
        return time.monotonic() - start_time

    def run_duty_cycle() -> None:
        due_stop_seconds = 0.0
        while not is_finished.is_set():
            if due_stop_seconds > 0:
                due_stop_seconds -= signal_and_sleep(signal.SIGSTOP, due_stop_seconds)
            due_stop_seconds += (slowdown - 1) * signal_and_sleep(signal.SIGCONT, PERIOD_SECONDS / slowdown)
            due_stop_seconds = min(due_stop_seconds, MAX_STOP_SECONDS)

    thread = threading.Thread(target=run_duty_cycle)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
