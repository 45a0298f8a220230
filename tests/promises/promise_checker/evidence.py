"""Groups the records of one run by what they describe."""

import gc
import math
import os
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from .records import Record, list_record_files, read_record_file

MAX_PROCESS_COUNT = 12


def create_process_pool(task_count: int) -> ProcessPoolExecutor:
    """Records have no reference cycles, and the garbage collector would traverse gigabytes of them."""
    process_count = max(1, min(task_count, len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT))
    return ProcessPoolExecutor(process_count, initializer=gc.disable)


def compress_lines(text: str) -> bytes:
    return zlib.compress(text.encode(), 1)


def load_record_file(path: Path) -> list[Record]:
    return [
        record | {"text": compress_lines(record["text"])} if record["type"] == "trace" else record
        for record in read_record_file(path)
    ]


def load_records(directory: Path) -> list[Record]:
    """Reads the record files in parallel, and compresses the text of each trace as Evidence expects."""
    paths = list_record_files(directory)
    with create_process_pool(len(paths)) as executor:
        return [record for records in executor.map(load_record_file, paths) for record in records]


@dataclass
class TraceLog:
    """The text of one row trace. It stays compressed, because a wide job writes gigabytes."""

    chunks: list[bytes] = field(default_factory=list)

    def read_lines(self) -> Iterator[str]:
        for chunk in self.chunks:
            yield from zlib.decompress(chunk).decode().splitlines()


@dataclass
class JobEvidence:
    """`submission` is the recorder's "job" record, and `traces` has each log by worker and path."""

    job_id: str
    submission: Record
    result: Record | None = None
    replay: Record | None = None
    # The summary.json of `predict --model best`, for a job that is replayed.
    best_model_summary: Record = field(default_factory=dict)
    requests: list[Record] = field(default_factory=list)
    archive_listings: list[Record] = field(default_factory=list)
    traces: dict[tuple[str, str], TraceLog] = field(default_factory=lambda: defaultdict(TraceLog))

    @property
    def staleness_bound(self) -> int:
        return int(self.submission["config"].get("staleness", 8))

    @cached_property
    def deletion_time(self) -> float:
        """When a coordinator confirmed the job's deletion, or infinity."""
        deletions = (request for request in self.requests if request["method"] == "DELETE")
        return min((r["reply_time"] for r in deletions if r["status"] in (200, 404)), default=math.inf)

    @cached_property
    def first_deletion_request_time(self) -> float:
        return min((r["request_time"] for r in self.requests if r["method"] == "DELETE"), default=math.inf)

    def get_replies(self, route: str) -> list[Record]:
        """The successful requests to /v1/jobs/{id}/`route`, by reply time."""
        path = f"/v1/jobs/{self.job_id}/{route}"
        replies = [
            request for request in self.requests if request["path"] == path and request["status"] == 200
        ]
        return sorted(replies, key=lambda request: request["reply_time"])


class Evidence:
    """Times from two machines differ by at most `clock_tolerance` seconds."""

    def __init__(self, records: Iterable[Record], clock_tolerance: float) -> None:
        self.clock_tolerance = clock_tolerance
        self.records: dict[str, list[Record]] = defaultdict(list)
        traces: dict[tuple[str, str], TraceLog] = defaultdict(TraceLog)
        for record in records:
            if record["type"] == "trace":
                traces[record["worker"], record["path"]].chunks.append(record["text"])
            else:
                self.records[record["type"]].append(record)
        self.jobs = {
            record["job_id"]: JobEvidence(record["job_id"], record) for record in self.records["job"]
        }
        for record in self.records["result"]:
            self.jobs[record["job_id"]].result = record
        for record in self.records["replay"]:
            self.jobs[record["job_id"]].replay = record
        for record in self.records["best_model"]:
            self.jobs[record["job_id"]].best_model_summary = record["summary"]
        for record in self.records["archive"]:
            self.jobs[record["job_id"]].archive_listings.append(record)
        for record in self.records["request"]:
            if job := self.jobs.get(record["path"].removeprefix("/v1/jobs/").split("/")[0]):
                job.requests.append(record)
        for (worker, path), trace in traces.items():
            if job := self.jobs.get(path.split("/")[0]):
                job.traces[worker, path] = trace

    @property
    def racks(self) -> dict[str, str]:
        """By machine. Empty without racks."""
        return {
            machine: rack for record in self.records["racks"] for machine, rack in record["racks"].items()
        }

    def list_replies(self, method: str, path: str) -> list[Record]:
        """The successful requests."""
        expected = (method, path, 200)
        return [r for r in self.records["request"] if (r["method"], r["path"], r["status"]) == expected]

    def find_result(self, label: str, role: str) -> Record | None:
        for job in self.jobs.values():
            if (job.submission["label"], job.submission["role"]) == (label, role) and job.result:
                return job.result
        return None

    def find_faults(self, machine: str, start_time: float, end_time: float) -> list[Record]:
        """The faults that affected `machine` at some time in the interval."""
        return [
            fault
            for fault in self.records["fault"]
            if machine in fault["machines"]
            and fault["start_time"] <= end_time + self.clock_tolerance
            and fault["end_time"] >= start_time - self.clock_tolerance
        ]

    def is_disk_damaged(self, machine: str, start_time: float, end_time: float) -> bool:
        return any(fault["damages_disk"] for fault in self.find_faults(machine, start_time, end_time))
