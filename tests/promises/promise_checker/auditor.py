"""Watches one worker's directory, which it only reads, and records its pieces and row traces."""

import contextlib
import ctypes
import os
import struct
import time
from pathlib import Path
from typing import BinaryIO

from .records import Record, RecordWriter, read_records
from .rename_watcher import RenameWatcher

PIECE_HEADER = struct.Struct("<8sIIqQQ")
SCAN_INTERVAL_SECONDS = 0.04
SCANS_PER_RECORD = 10


class Hash128(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


def get_file_identity(status: os.stat_result) -> tuple[int, ...]:
    return status.st_ino, status.st_size, status.st_ctime_ns


class Auditor:
    """A restarted auditor with the same `output_directory` continues each trace where it stopped."""

    def __init__(self, worker_directory: Path, worker: str, machine: str, output_directory: Path) -> None:
        self._jobs_directory = worker_directory / "jobs"
        self._source = {"worker": worker, "machine": machine}
        self._hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
        self._hash_bytes.argtypes = (ctypes.c_char_p, ctypes.c_size_t)
        self._hash_bytes.restype = Hash128
        self._identities: dict[str, tuple[int, ...]] = {}
        self._directory_descriptors: dict[str, int] = {}  # by job ID
        self._is_first_scan = True
        self._rename_watcher = RenameWatcher()
        self._trace_files: dict[str, BinaryIO] = {}
        self._trace_offsets = {
            record["path"]: record["end_offset"]
            for record in read_records(output_directory, f"audit-{worker}.")
            if record["type"] == "trace"
        }
        self._writer = RecordWriter(output_directory, f"audit-{worker}")

    def record_scans(self, scan_count: int) -> None:
        """Also records when each scan ran: only a scan can show that a piece was absent."""
        intervals = []
        for _ in range(scan_count):
            start_time = time.time()
            renames = self._rename_watcher.take_renames()
            new_paths = renames.keys() - self._identities.keys()
            paths = self._list_files()
            for job_id in {os.path.dirname(path) for path in paths}:
                self._rename_watcher.watch_directory(self._jobs_directory / job_id)
            self._record_pieces({path for path in paths if path.endswith(".piece")})
            for path in new_paths - self._identities.keys():
                # The file came and went between two scans, as a manifest does that is revised at once.
                self._writer.write_record(
                    "transient_piece", **self._source, path=path, earliest_time=renames[path]
                )
            intervals.append((round(start_time, 3), round(time.time(), 3)))
            self._open_traces({path for path in paths if path.endswith(".jsonl")})
            time.sleep(SCAN_INTERVAL_SECONDS)
        for path in self._trace_files:
            self._copy_trace(path)
        self._writer.write_record("scans", **self._source, intervals=intervals)

    def _list_files(self) -> list[str]:
        """Paths are relative to jobs/."""
        return [
            f"{os.path.basename(directory)}/{name}"
            for directory, _, names in os.walk(self._jobs_directory)
            for name in names
        ]

    def _record_pieces(self, paths: set[str]) -> None:
        pieces = []
        identities = {}
        for path in paths:
            with contextlib.suppress(FileNotFoundError), (self._jobs_directory / path).open("rb") as file:
                status = os.fstat(file.fileno())
                identities[path] = get_file_identity(status)
                if identities[path] != self._identities.get(path):
                    pieces.append(self._describe_piece(path, file.read(), status))
        removed_paths = sorted(self._identities.keys() - identities.keys())
        directory_removal_times = self._reopen_directories({os.path.dirname(path) for path in identities})
        if pieces or removed_paths or self._is_first_scan:
            self._writer.write_record(
                "audit",
                **self._source,
                time=time.time(),
                is_first_scan=self._is_first_scan,
                pieces=pieces,
                removed_paths=removed_paths,
                directory_removal_times=directory_removal_times,
            )
        self._identities = identities
        self._is_first_scan = False

    def _reopen_directories(self, job_ids: set[str]) -> dict[str, float]:
        """Returns when the previous scan's job directories were removed, perhaps long before this scan."""
        removal_times = {}
        for job_id, descriptor in self._directory_descriptors.items():
            if (status := os.fstat(descriptor)).st_nlink == 0:
                removal_times[job_id] = status.st_ctime
            os.close(descriptor)
        self._directory_descriptors = {}
        for job_id in job_ids:
            with contextlib.suppress(FileNotFoundError):
                self._directory_descriptors[job_id] = os.open(self._jobs_directory / job_id, os.O_PATH)
        return removal_times

    def _describe_piece(self, path: str, content: bytes, status: os.stat_result) -> Record:
        checksum = self._hash_bytes(content, len(content))
        magic, _, header_size, step, generation, payload_size = PIECE_HEADER.unpack_from(
            content[: PIECE_HEADER.size].ljust(PIECE_HEADER.size, b"\0")
        )
        return {
            "path": path,
            "checksum": f"{checksum.high:016x}{checksum.low:016x}",
            "step": step,
            "generation": generation,
            "is_complete": magic == b"HALOPIEC" and header_size + payload_size == len(content),
            # The rename sets ctime. So may an unlink after the open, or whatever restarted this auditor.
            "stored_time": status.st_mtime
            if self._is_first_scan or status.st_nlink == 0
            else status.st_ctime,
        }

    def _open_traces(self, paths: set[str]) -> None:
        """Traces stay open, so that their last lines can be read after they are deleted."""
        for path in self._trace_files.keys() - paths:
            self._copy_trace(path)
            self._trace_files.pop(path).close()
        for path in paths - self._trace_files.keys():
            with contextlib.suppress(FileNotFoundError):
                self._trace_files[path] = (self._jobs_directory / path).open("rb", buffering=0)

    def _copy_trace(self, path: str) -> None:
        offset = self._trace_files[path].seek(self._trace_offsets.get(path, 0))
        content = self._trace_files[path].read()
        content = content[: content.rfind(b"\n") + 1]
        if content:
            self._trace_offsets[path] = end_offset = offset + len(content)
            text = content.decode(errors="replace")
            self._writer.write_record("trace", **self._source, path=path, end_offset=end_offset, text=text)
