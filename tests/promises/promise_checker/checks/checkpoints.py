"""Compares the checkpoints that the API reported with the files that the auditors saw."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report
from .holdings import Holding, Holdings
from .replies import get_saved_step
from .results import find_restore_time, was_cache_lost

# In failure timeouts. It is several times the longest outage of a worker in a run on one host.
DELETION_TIMEOUT = 20
FINAL_MACHINE_COUNT = 5


@dataclass
class SavedCheckpoint:
    """It was saved before `first_time`, and was still the latest saved one after `last_time`."""

    job_id: str
    manifests: list[Record]
    first_time: float
    last_time: float

    @property
    def step(self) -> int:
        return int(self.manifests[0]["step"])

    def get_listed_workers(self, name: str) -> dict[str, str]:
        """Maps each worker that a manifest names as a replica to its machine. Any may hold "manifest"."""
        return {
            replica["worker"]: replica["machine"]
            for manifest in self.manifests
            for piece in manifest["pieces"] + manifest["history_pieces"]
            for replica in piece["replicas"]
            if name in (piece["name"], "manifest")
        }


def find_checkpoints(job: JobEvidence, tolerance: float) -> list[SavedCheckpoint]:
    """A job that is resumed at its last step saves that step again, as a final checkpoint."""
    replies_by_key: dict[tuple[int, int], list[Record]] = defaultdict(list)
    is_resumed = any(r["path"].endswith("/resume") and r["status"] in (0, 200, 503) for r in job.requests)
    cancelled_steps = {
        get_saved_step(reply)
        for reply in job.get_replies("progress")
        if reply["body"]["state"] == "cancelled"
    }
    for reply in job.get_replies("checkpoint"):
        manifest = reply["body"]
        may_repeat_step = manifest["is_final"] and is_resumed and manifest["step"] in cancelled_steps
        replies_by_key[manifest["step"], manifest["generation"] if may_repeat_step else 0].append(reply)
    progress_by_step: dict[int, list[Record]] = defaultdict(list)
    for reply in job.get_replies("progress"):
        progress_by_step[get_saved_step(reply)].append(reply)
    checkpoints = []
    for key, replies in replies_by_key.items():
        # The progress does not say which of a step's checkpoints is the saved one.
        keys = [other for other in replies_by_key if other[0] == key[0]]
        first_replies = replies + progress_by_step[key[0]] * (key == min(keys))
        last_replies = replies + progress_by_step[key[0]] * (key == max(keys))
        first_time = min(reply["reply_time"] for reply in first_replies) + tolerance
        last_time = max(reply["request_time"] for reply in last_replies) - tolerance
        checkpoints.append(
            SavedCheckpoint(job.job_id, [reply["body"] for reply in replies], first_time, last_time)
        )
    return checkpoints


def check_manifests(checkpoint: SavedCheckpoint, config: Record, report: Report) -> None:
    """No run gives a job more workers than its `blocks`, so that setting fixes the number of pieces."""
    contents = {
        (manifest["generation"], *sorted((p["name"], p["step"], p["checksum"]) for p in pieces))
        for manifest in checkpoint.manifests
        for pieces in [manifest["pieces"] + manifest["history_pieces"]]
    }
    pieces = checkpoint.manifests[0]["pieces"]
    names = {piece["name"] for piece in pieces}
    expected_names = {"model"}
    piece_counts = Counter(name.partition("-")[0] for name in names)
    block_count = config.get("blocks") or max(piece_counts.values())
    kinds = [kind for kind in ("cache", "results") if piece_counts[kind]]
    kinds += ["embeddings"] if config.get("node_embeddings") else []
    expected_names |= {f"{kind}-{index}" for kind in kinds for index in range(block_count)}
    report.check_promise(
        Promise.CONSISTENT_MANIFEST,
        len(contents) == 1
        and names == expected_names
        and checkpoint.manifests[0]["is_final"] == ("results-0" in names)
        and all(piece["step"] == checkpoint.step for piece in pieces)
        and all(piece["step"] <= checkpoint.step for piece in checkpoint.manifests[0]["history_pieces"]),
        f"{checkpoint.job_id} has these manifests of step {checkpoint.step}: {contents}",
    )


def list_cache_copies(holdings: Holdings, checkpoint: SavedCheckpoint) -> list[Holding]:
    """Those that were stored by `first_time`, whether or not an auditor could read them."""
    return [
        copy
        for source in (holdings.by_job_and_step, holdings.transient_by_job_and_step)
        for copy in source[checkpoint.job_id, checkpoint.step]
        if copy.name.startswith("cache-")
        and copy.generation == checkpoint.manifests[0]["generation"]
        and copy.stored_time <= checkpoint.first_time
    ]


def was_cache_lost_before_save(
    evidence: Evidence, holdings: Holdings, job: JobEvidence, checkpoint: SavedCheckpoint
) -> bool:
    """Whether each cache reached two machines, and faults took every replica of one, by `first_time`."""
    generation = checkpoint.manifests[0]["generation"]
    machines_by_name: dict[str, set[str]] = defaultdict(set)
    for copy in list_cache_copies(holdings, checkpoint):
        machines_by_name[copy.name].add(copy.machine)
    # A disk fault may remove every replica of a cache before an auditor can read one.
    audited_names = {copy.name for copy in holdings.by_job_and_step[job.job_id, checkpoint.step]}
    is_lost_before_audit = any(
        all(evidence.is_disk_damaged(machine, 0, checkpoint.first_time) for machine in machines)
        for name, machines in machines_by_name.items()
        if name not in audited_names
    )
    return min(map(len, machines_by_name.values()), default=0) >= 2 and (
        is_lost_before_audit
        or was_cache_lost(evidence, holdings, job, checkpoint.step, generation + 1, checkpoint.first_time)
    )


def find_cache_loss_time(holdings: Holdings, checkpoint: SavedCheckpoint) -> float:
    """When no generation could restore the caches any more: one had no replica, or they were dropped."""
    loss_times: dict[str, float] = defaultdict(float)  # by name
    for copy in list_cache_copies(holdings, checkpoint):
        loss_times[copy.name] = max(loss_times[copy.name], copy.loss_time)
    return min([checkpoint.first_time, *loss_times.values()])


def check_survivor_checkpoint(
    evidence: Evidence, holdings: Holdings, job: JobEvidence, checkpoint: SavedCheckpoint, report: Report
) -> None:
    manifest = checkpoint.manifests[0]
    if not job.result or any(piece["name"].startswith("cache-") for piece in manifest["pieces"]):
        return
    history = job.result["history"]
    saved_entries = history[checkpoint.step - 1 : checkpoint.step]
    next_entries = history[checkpoint.step : checkpoint.step + 1]
    is_from_survivors = any(entry["generation"] < manifest["generation"] for entry in saved_entries)

    def is_valid_next_entry(entry: Record) -> bool:
        generation = entry["generation"]
        # Caches that are dropped after the commit may be in the memory of a generation that began earlier.
        may_have_caches = not is_from_survivors and (
            generation == manifest["generation"]
            or find_restore_time(job, generation)
            <= find_cache_loss_time(holdings, checkpoint) + evidence.clock_tolerance
        )
        return bool(generation >= manifest["generation"] and (entry["max_staleness"] == 0 or may_have_caches))

    report.check_promise(
        Promise.SURVIVOR_CHECKPOINT,
        (is_from_survivors or was_cache_lost_before_save(evidence, holdings, job, checkpoint))
        and all(map(is_valid_next_entry, next_entries)),
        f"{job.job_id} saved step {checkpoint.step} without caches in generation {manifest['generation']},",
        f"and its history has {saved_entries + next_entries}",
    )


def select_copies(
    holdings: dict[tuple[str, int], list[Holding]], job_id: str, piece: Record
) -> list[Holding]:
    """A `piece` without a checksum is a manifest, of which any revision will do."""
    return [
        holding
        for holding in holdings[job_id, piece["step"]]
        if (holding.name, holding.generation) == (piece["name"], piece["generation"])
        and holding.checksum == piece.get("checksum", holding.checksum)
    ]


class ReplicaChecker:
    def __init__(self, evidence: Evidence, holdings: Holdings, report: Report) -> None:
        self._evidence = evidence
        self._holdings = holdings
        self._report = report

    def check_checkpoint(self, checkpoint: SavedCheckpoint) -> None:
        manifest = checkpoint.manifests[0]
        for piece in manifest["pieces"] + manifest["history_pieces"]:
            copies = select_copies(self._holdings.by_job_and_step, checkpoint.job_id, piece)
            self._check_replica_count(checkpoint, piece, copies)
            self._check_retention(checkpoint, piece["name"], copies)
            self._check_rack_count(checkpoint, piece, copies)
        piece = {"name": "manifest", "step": checkpoint.step, "generation": manifest["generation"]}
        copies = select_copies(self._holdings.by_job_and_step, checkpoint.job_id, piece)
        self._check_replica_count(checkpoint, piece, copies)

    def _find_unobserved_machines(
        self, checkpoint: SavedCheckpoint, piece: Record, copies: list[Holding]
    ) -> set[str]:
        """Machines that may have held the piece in time, although no auditor could verify it there."""
        late_machines = {copy.machine for copy in copies}
        transient_copies = select_copies(self._holdings.transient_by_job_and_step, checkpoint.job_id, piece)
        return {copy.machine for copy in transient_copies if copy.stored_time <= checkpoint.first_time} | {
            machine
            for worker, machine in checkpoint.get_listed_workers(piece["name"]).items()
            if self._evidence.is_disk_damaged(machine, checkpoint.first_time - 60, checkpoint.last_time + 1)
            or (
                machine not in late_machines
                and not self._holdings.was_scanned(worker, checkpoint.first_time, checkpoint.last_time)
            )
        }

    def _check_replica_count(self, checkpoint: SavedCheckpoint, piece: Record, copies: list[Holding]) -> None:
        name = piece["name"]
        machines = {copy.machine for copy in copies if copy.stored_time <= checkpoint.first_time}
        if len(machines) < 2 <= len(machines | self._find_unobserved_machines(checkpoint, piece, copies)):
            self._report.undecided_counts[Promise.TWO_REPLICAS] += 1
            return
        self._report.check_promise(
            Promise.TWO_REPLICAS,
            len(machines) >= 2,
            f"{checkpoint.job_id} reported step {checkpoint.step} as saved by {checkpoint.first_time:.3f}, "
            f"but {name} was stored at {[(copy.machine, round(copy.stored_time, 3)) for copy in copies]}",
        )

    def _check_rack_count(self, checkpoint: SavedCheckpoint, piece: Record, copies: list[Holding]) -> None:
        if not (racks := self._evidence.racks):
            return
        machines = {copy.machine for copy in copies if copy.stored_time <= checkpoint.first_time}
        possible_machines = machines | self._find_unobserved_machines(checkpoint, piece, copies)
        rack_count, possible_rack_count = (len(set(map(racks.get, m))) for m in (machines, possible_machines))
        if rack_count < 2 <= possible_rack_count:
            self._report.undecided_counts[Promise.TWO_RACKS] += 1
            return
        message = f"{checkpoint.job_id} saved step {checkpoint.step} by {checkpoint.first_time:.3f} with"
        self._report.check_promise(Promise.TWO_RACKS, rack_count >= 2, message, piece["name"], "on", machines)

    def _check_retention(self, checkpoint: SavedCheckpoint, name: str, copies: list[Holding]) -> None:
        """Only an injected fault may reduce a piece of the latest saved step to fewer than two machines."""
        deleted_copies = [
            copy
            for copy in copies
            if copy.loss_time < checkpoint.last_time
            and not self._evidence.is_disk_damaged(copy.machine, copy.stored_time, copy.loss_time)
        ]
        machines = {copy.machine for copy in copies if copy not in deleted_copies}
        self._report.check_promise(
            Promise.REPLICAS_RETAINED,
            not deleted_copies or len(machines) >= 2,
            f"{checkpoint.job_id} still had saved step {checkpoint.step} at {checkpoint.last_time:.3f}, "
            f"but {name} was left on {machines} after the loss of {deleted_copies}",
        )


def compute_deletion_deadline(job: JobEvidence, copy: Holding, freezes: list[Record]) -> float:
    """An old directory brings files back, so the timeout also starts when a file appears. It does not run
    while the file's disk is frozen, which permits no removal and lasts until the jobs recover."""
    start_time = max(job.deletion_time, copy.stored_time)
    deadline: float = start_time + DELETION_TIMEOUT * job.submission["failure_timeout"]
    for freeze in freezes:
        if copy.worker in freeze["frozen_workers"] and freeze["start_time"] < deadline:
            deadline += max(0, freeze["end_time"] - max(start_time, freeze["start_time"]))
    return deadline


def check_deletions(evidence: Evidence, holdings: Holdings, report: Report) -> None:
    freezes = [fault for fault in evidence.records["fault"] if fault.get("frozen_workers")]
    for (job_id, _), copies in holdings.by_job_and_step.items():
        job = evidence.jobs.get(job_id)
        if job is None or job.deletion_time == math.inf:
            continue
        for copy in copies:
            deadline = compute_deletion_deadline(job, copy, freezes)
            if copy.loss_time == math.inf and holdings.last_scan_times[copy.machine] <= deadline:
                report.undecided_counts[Promise.FILES_DELETED] += 1
            else:
                report.check_promise(
                    Promise.FILES_DELETED, copy.removal_time <= deadline, job_id, "left", copy
                )


def find_usable_workers(evidence: Evidence, start_time: float, end_time: float) -> dict[str, str]:
    """Maps to their machines those that no fault affects, and that each list in the interval shows usable."""
    worker_sets = [
        {(w["name"], w["machine"]) for w in reply["body"]["workers"] if w["state"] in ("idle", "busy")}
        for reply in evidence.list_replies("GET", "/v1/workers")
        if start_time <= reply["request_time"] <= end_time
    ]
    workers = set.intersection(*worker_sets) if worker_sets else set()
    return {
        name: machine for name, machine in workers if not evidence.find_faults(machine, start_time, end_time)
    }


def check_final_replicas(evidence: Evidence, holdings: Holdings, job: JobEvidence, report: Report) -> None:
    """Only the administrator's lists of workers show all changes of their states."""
    success = next((r for r in job.get_replies("progress") if r["body"]["state"] == "succeeded"), None)
    manifests = [reply["body"] for reply in job.get_replies("checkpoint") if reply["body"]["is_final"]]
    if not (success and manifests and evidence.list_replies("GET", "/v1/users")):
        return
    time, timeout = success["reply_time"] + evidence.clock_tolerance, job.submission["failure_timeout"]
    workers = find_usable_workers(evidence, time - timeout, time + 1)
    expected_count = min(FINAL_MACHINE_COUNT, len(set(workers.values())))
    unscanned_machines = {
        machine
        for worker, machine in workers.items()
        if not holdings.was_scanned(worker, time, job.first_deletion_request_time)
    }
    manifest = manifests[0]
    pieces = [piece for piece in manifest["pieces"] if piece["name"] == "model"] + manifest["history_pieces"]
    pieces.append({"name": "manifest", "step": manifest["step"], "generation": manifest["generation"]})
    for piece in pieces:
        machines = {
            copy.machine
            for source in (holdings.by_job_and_step, holdings.transient_by_job_and_step)
            for copy in select_copies(source, job.job_id, piece)
            if copy.stored_time <= time
        }
        if expected_count <= 2 or len(machines) < expected_count <= len(machines | unscanned_machines):
            report.undecided_counts[Promise.FIVE_REPLICAS] += 1
            continue
        message = f"{job.job_id} succeeded by {time:.3f} with {piece['name']} on {machines}, expected"
        report.check_promise(Promise.FIVE_REPLICAS, len(machines) >= expected_count, message, expected_count)


def check_checkpoints(evidence: Evidence, holdings: Holdings, report: Report) -> None:
    check_deletions(evidence, holdings, report)
    replica_checker = ReplicaChecker(evidence, holdings, report)
    for job in evidence.jobs.values():
        check_final_replicas(evidence, holdings, job, report)
        for checkpoint in find_checkpoints(job, evidence.clock_tolerance):
            check_manifests(checkpoint, job.submission["config"], report)
            check_survivor_checkpoint(evidence, holdings, job, checkpoint, report)
            if job.submission["role"] == "disturbed":
                replica_checker.check_checkpoint(checkpoint)
    for audit, piece in holdings.damaged_pieces:
        report.check_promise(
            Promise.REPLICAS_RETAINED,
            evidence.is_disk_damaged(audit["machine"], piece["stored_time"], audit["time"]),
            f"{audit['worker']} has a piece that contradicts its name, without an injected fault: {piece}",
        )
