"""Reports files that were renamed into a directory, even if they are gone again. See inotify(7)."""

import ctypes
import os
import select
import struct
import threading
import time
from pathlib import Path

IN_MOVED_TO = 0x80
IN_IGNORED = 0x8000
EVENT_HEADER = struct.Struct("iIII")
POLL_TIMEOUT_SECONDS = 0.002


class RenameWatcher:
    """An event has no timestamp, so a thread notes when it last found the queue empty."""

    def __init__(self) -> None:
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._descriptor = self._libc.inotify_init1(os.O_NONBLOCK)
        if self._descriptor < 0:
            raise OSError(ctypes.get_errno(), "inotify_init1 failed")
        self._directory_names: dict[int, str] = {}
        self._earliest_times: dict[str, float] = {}
        self._lock = threading.Lock()
        threading.Thread(target=self._read_events, daemon=True).start()

    def watch_directory(self, directory: Path) -> None:
        """Does nothing if `directory` is already watched or no longer exists."""
        with self._lock:
            watch = self._libc.inotify_add_watch(self._descriptor, bytes(directory), IN_MOVED_TO)
            self._directory_names[watch] = directory.name

    def take_renames(self) -> dict[str, float]:
        """Maps each new "directory name/file name" since the last call to a time just before its rename."""
        with self._lock:
            renames, self._earliest_times = self._earliest_times, {}
        return renames

    def _read_events(self) -> None:
        empty_time = 0.0
        while True:
            read_time = time.time()
            try:
                self._parse_events(os.read(self._descriptor, 1 << 16), empty_time)
            except BlockingIOError:
                empty_time = read_time
                select.select([self._descriptor], [], [], POLL_TIMEOUT_SECONDS)

    def _parse_events(self, events: bytes, earliest_time: float) -> None:
        offset = 0
        with self._lock:
            while offset < len(events):
                watch, mask, _, name_size = EVENT_HEADER.unpack_from(events, offset)
                offset += EVENT_HEADER.size + name_size
                if mask & IN_MOVED_TO:
                    name = os.fsdecode(events[offset - name_size : offset].rstrip(b"\0"))
                    self._earliest_times.setdefault(f"{self._directory_names[watch]}/{name}", earliest_time)
                elif mask & IN_IGNORED:
                    del self._directory_names[watch]
