"""Reports files that were renamed into a directory, even if they are gone again. See inotify(7)."""

import contextlib
import ctypes
import os
import struct
from pathlib import Path

IN_MOVED_TO = 0x80
IN_IGNORED = 0x8000
EVENT_HEADER = struct.Struct("iIII")


class RenameWatcher:
    def __init__(self) -> None:
        self._libc = ctypes.CDLL(None, use_errno=True)
        self._descriptor = self._libc.inotify_init1(os.O_NONBLOCK)
        if self._descriptor < 0:
            raise OSError(ctypes.get_errno(), "inotify_init1 failed")
        self._directory_names: dict[int, str] = {}

    def watch_directory(self, directory: Path) -> None:
        """Does nothing if `directory` is already watched or no longer exists."""
        watch = self._libc.inotify_add_watch(self._descriptor, bytes(directory), IN_MOVED_TO)
        self._directory_names[watch] = directory.name

    def read_paths(self) -> set[str]:
        """The new files since the last call, each as its directory's name, a slash and its own name."""
        paths = set()
        with contextlib.suppress(BlockingIOError):
            events = os.read(self._descriptor, 1 << 20)
            offset = 0
            while offset < len(events):
                watch, mask, _, name_size = EVENT_HEADER.unpack_from(events, offset)
                offset += EVENT_HEADER.size + name_size
                if mask & IN_MOVED_TO:
                    name = os.fsdecode(events[offset - name_size : offset].rstrip(b"\0"))
                    paths.add(f"{self._directory_names[watch]}/{name}")
                elif mask & IN_IGNORED:
                    del self._directory_names[watch]
        return paths
