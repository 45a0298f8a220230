"""Which machine held which piece, and when, according to the auditors."""

import bisect
import math
import re
from collections import defaultdict
from dataclasses import dataclass

from ..evidence import Evidence
from ..records import Record

PIECE_PATH = re.compile(r"(.+)/(.+)\.step-(\d+)\.generation-(\d+)\.([0-9a-f]{32})\.piece")


@dataclass
class Holding:
    """An intact piece file, which was gone or damaged by `loss_time`."""

    worker: str
    machine: str
    name: str
    generation: int
    checksum: str
    stored_time: float
    loss_time: float = math.inf
    # The file system's time of the loss if the job's directory went with it, and otherwise `loss_time`.
    removal_time: float = math.inf


class Holdings:
    def __init__(self, evidence: Evidence) -> None:
        self.by_job_and_step: dict[tuple[str, int], list[Holding]] = defaultdict(list)
        # Pairs of an audit record and a piece in it that contradicts its own file name.
        self.damaged_pieces: list[tuple[Record, Record]] = []
        # Files that an auditor could not read in time, with the earliest time at which each was stored.
        self.transient_by_job_and_step: dict[tuple[str, int], list[Holding]] = defaultdict(list)
        for record in evidence.records["transient_piece"]:
            if match := PIECE_PATH.fullmatch(record["path"]):
                holding = Holding(
                    record["worker"],
                    record["machine"],
                    match[2],
                    int(match[4]),
                    match[5],
                    record["earliest_time"],
                )
                self.transient_by_job_and_step[match[1], int(match[3])].append(holding)
        self.last_scan_times: dict[str, float] = defaultdict(float)  # by machine
        self._scans: dict[str, list[tuple[float, float]]] = defaultdict(list)
        for record in evidence.records["scans"]:
            self._scans[record["worker"]] += map(tuple, record["intervals"])
            machine = record["machine"]
            self.last_scan_times[machine] = max(self.last_scan_times[machine], record["intervals"][-1][0])
        current_holdings: dict[str, dict[str, Holding]] = defaultdict(dict)
        for audit in sorted(evidence.records["audit"], key=lambda audit: audit["time"]):
            self._apply_audit(audit, current_holdings[audit["worker"]])

    def _apply_audit(self, audit: Record, current: dict[str, Holding]) -> None:
        intact_paths = set()
        for piece in audit["pieces"]:
            match = PIECE_PATH.fullmatch(piece["path"])
            content = (str(piece["step"]), str(piece["generation"]), piece["checksum"])
            if not match or not piece["is_complete"] or match.groups()[2:] != content:
                self.damaged_pieces.append((audit, piece))
                continue
            intact_paths.add(piece["path"])
            if piece["path"] not in current:
                holding = Holding(
                    audit["worker"],
                    audit["machine"],
                    match[2],
                    piece["generation"],
                    piece["checksum"],
                    piece["stored_time"],
                )
                current[piece["path"]] = holding
                self.by_job_and_step[match[1], piece["step"]].append(holding)
        changed_paths = {*audit["removed_paths"], *(piece["path"] for piece in audit["pieces"])}
        for path in (set(current) if audit["is_first_scan"] else changed_paths & set(current)) - intact_paths:
            holding = current.pop(path)
            holding.loss_time = audit["time"]
            holding.removal_time = audit["directory_removal_times"].get(path.split("/")[0], audit["time"])

    def was_scanned(self, worker: str, start_time: float, end_time: float) -> bool:
        """Whether a whole scan of the worker's directory ran within the interval."""
        scans = self._scans[worker]
        index = bisect.bisect_left(scans, (start_time, start_time))
        return index < len(scans) and scans[index][1] <= end_time
