"""Record files: gzip-compressed JSON lines that stay readable if their writer is killed."""

import gzip
import io
import json
import threading
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Record = dict[str, Any]
RECORD_SUFFIX = ".records.gz"


class RecordWriter:
    """Writes a new file whose name starts with `prefix`. Thread-safe."""

    def __init__(self, output_directory: Path, prefix: str) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        self._file = gzip.GzipFile(output_directory / f"{prefix}.{time.time_ns()}{RECORD_SUFFIX}", "xb", 6)
        self._lock = threading.Lock()

    def write_record(self, record_type: str, **fields: object) -> None:
        line = json.dumps({"type": record_type, **fields}, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line.encode())
            self._file.flush()


def list_record_files(directory: Path, prefix: str = "") -> list[Path]:
    return sorted(directory.rglob(f"{prefix}*{RECORD_SUFFIX}"), key=lambda path: path.name)


def read_record_file(path: Path) -> Iterator[Record]:
    """Yields the file's complete lines."""
    text = zlib.decompressobj(zlib.MAX_WBITS | 16).decompress(path.read_bytes())
    return (json.loads(line) for line in io.BytesIO(text) if line.endswith(b"\n"))


def read_records(directory: Path, prefix: str = "") -> Iterator[Record]:
    """Yields the records of every record file below `directory`, each file in order."""
    for path in list_record_files(directory, prefix):
        yield from read_record_file(path)


def correct_clock(record: Record, clock_offsets: dict[str, float]) -> Record:
    """Converts an auditor's times. `clock_offsets` says how far each machine is ahead of the recorder."""
    if offset := clock_offsets.get(record.get("machine", "")):
        for key in record.keys() & {"time", "earliest_time"}:
            record[key] -= offset
        for piece in record.get("pieces", []):
            piece["stored_time"] -= offset
        for job_id in record.get("directory_removal_times", {}):
            record["directory_removal_times"][job_id] -= offset
        for interval in record.get("intervals", []):
            interval[:] = [endpoint - offset for endpoint in interval]
    return record
