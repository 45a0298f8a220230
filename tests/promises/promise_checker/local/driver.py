"""Injects a seeded sequence of faults, and waits for the jobs to recover between them."""

import contextlib
import subprocess
import time
from collections.abc import Iterator, Sequence
from typing import Any

from e2e_support import wait_until

from ..recorder import JobRecorder
from .cluster import EXPECTS_GRACEFUL_STOPS, FAILURE_TIMEOUT, Node
from .fault_catalog import ALL_FAULTS
from .faults import Targets

RECOVERY_TIMEOUT = 180
# docs/design/scheduling.md: 43 minutes with a failure timeout of 10 s.
MAX_EXCLUSION_BACKOFF = 256 * FAILURE_TIMEOUT
READMISSION_POLL_INTERVAL = 0.2


class FaultDriver:
    """With `overlap_probability`, a second fault starts during a fault or the recovery from it."""

    def __init__(
        self, targets: Targets, recorders: list[JobRecorder], names: list[str], overlap_probability: float
    ) -> None:
        self._targets = targets
        self._cluster = targets.cluster
        self._random = targets.random
        self._recorders = recorders
        self._names = [
            name for name in names if self._cluster.network or not ALL_FAULTS[name].needs_namespaces
        ]
        self._overlap_probability = overlap_probability
        self._affected_machines: set[str] = set()

    def inject_faults(self, duration: float) -> None:
        """Injects each fault once if `duration` is 0. Stops early if the jobs do not recover."""
        deadline = time.monotonic() + duration
        try:
            self._wait_for_recovery()
            while True:
                for name in self._random.sample(self._names, len(self._names)):
                    self._run_round(name)
                    self._wait_for_recovery()
                    if duration and time.monotonic() >= deadline:
                        return
                if not duration:
                    return
        except (TimeoutError, subprocess.TimeoutExpired) as error:
            progress = [recorder.latest_progress for recorder in self._recorders]
            self._cluster.writer.write_record("incident", message=f"{error}: {progress}")
            self._cluster.start_nodes(self._cluster.nodes)
            for recorder in self._recorders:
                recorder.cancel_request.set()

    def _run_round(self, name: str) -> None:
        candidates = [other for other in self._names if ALL_FAULTS[other].can_overlap]
        has_second_fault = candidates and self._random.random() < self._overlap_probability
        is_nested = self._random.random() < 0.5 and not ALL_FAULTS[name].lasts_until_recovery
        time.sleep(self._random.uniform(0, 1))
        with self._inject_fault(name):
            if has_second_fault and is_nested:
                with self._inject_fault(self._random.choice(candidates)):
                    pass
        if has_second_fault and not is_nested:
            time.sleep(self._random.uniform(0, 0.3))
            with self._inject_fault(self._random.choice(candidates)):
                pass

    @contextlib.contextmanager
    def _inject_fault(self, name: str) -> Iterator[None]:
        """The body runs at a random time within the fault's duration."""
        fault = ALL_FAULTS[name]
        duration = self._random.uniform(*fault.durations)
        delay = self._random.uniform(0, duration)
        start_time = time.time()
        with contextlib.contextmanager(fault.inject)(self._targets) as nodes:
            self._affected_machines.update(node.machine for node in nodes)
            names = " ".join(node.name for node in nodes)
            print(
                f"{time.strftime('%H:%M:%S')} {start_time:.3f} {name} {duration:.1f} s: {names}", flush=True
            )
            time.sleep(delay)
            yield
            time.sleep(duration - delay)
            if fault.lasts_until_recovery:
                self._wait_for_saved_steps(nodes)
        self._cluster.writer.write_record(
            "fault",
            kind=name,
            machines=sorted({node.machine for node in nodes}),
            start_time=start_time,
            end_time=time.time(),
            damages_disk=fault.damages_disk,
            is_graceful=fault.is_graceful and EXPECTS_GRACEFUL_STOPS,
            frozen_workers=[node.name for node in nodes if fault.freezes_disk],
        )

    def _wait_for_recovery(self) -> None:
        self._cluster.start_nodes(self._cluster.nodes)
        self._wait_for_saved_steps()

    def _wait_for_saved_steps(self, faulty_nodes: Sequence[Node] = ()) -> None:
        """The second new saved step began after the fault, so no replica of it is lost yet."""
        expected_counts = [(recorder, recorder.save_count + 2) for recorder in self._recorders]

        def list_delayed_recorders() -> list[JobRecorder]:
            return [recorder for recorder, count in expected_counts if recorder.save_count < count]

        def wait_for_jobs() -> None:
            wait_until(
                lambda: not list_delayed_recorders(), "each job to save two more steps", RECOVERY_TIMEOUT
            )

        try:
            wait_for_jobs()
        except TimeoutError:
            worker_names = self._list_blocking_workers(list_delayed_recorders(), faulty_nodes)
            if not worker_names:
                raise
            self._wait_for_readmission(worker_names)
            wait_for_jobs()

    def _list_workers(self, state: str) -> list[dict[str, Any]]:
        workers = self._cluster.client.retry_request("GET", "/v1/workers").body["workers"]
        return [worker for worker in workers if worker["state"] == state]

    def _list_blocking_workers(
        self, delayed_recorders: list[JobRecorder], faulty_nodes: Sequence[Node]
    ) -> set[str]:
        """The workers whose backoff after an earlier fault keeps a job queued behind a recovered one."""
        if len(delayed_recorders) in (0, len(self._recorders)):
            return set()
        progress = delayed_recorders[0].latest_progress
        if progress.get("state") != "queued":
            return set()
        worker_names = {
            worker["name"]
            for worker in self._list_workers("excluded")
            if worker["machine"] in self._affected_machines
        } - {node.name for node in faulty_nodes}
        missing_count = progress["requested_workers"] - len(self._list_workers("idle"))
        return worker_names if 0 < missing_count <= len(worker_names) else set()

    def _wait_for_readmission(self, worker_names: set[str]) -> None:
        """Every exclusion must end by itself, even if the queued job starts earlier."""
        description = f"the exclusions of {' '.join(sorted(worker_names))} to end"
        print(f"{time.strftime('%H:%M:%S')} waiting for {description}", flush=True)
        excluded_names = set(worker_names)

        def have_exclusions_ended() -> bool:
            time.sleep(READMISSION_POLL_INTERVAL)
            for recorder in self._recorders:
                if recorder.latest_progress.get("state") == "queued":
                    recorder.restart_progress_timeout()
            excluded_names.intersection_update(worker["name"] for worker in self._list_workers("excluded"))
            return not excluded_names

        wait_until(have_exclusions_ended, description, MAX_EXCLUSION_BACKOFF)
