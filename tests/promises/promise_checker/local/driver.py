"""Injects a seeded sequence of faults, and waits for the jobs to recover between them."""

import contextlib
import time
from collections.abc import Iterator

from e2e_support import wait_until

from ..recorder import JobRecorder
from .faults import FAULTS, Targets

RECOVERY_TIMEOUT = 180


class FaultDriver:
    """With `overlap_probability`, a second fault starts during a fault or the recovery from it."""

    def __init__(
        self, targets: Targets, recorders: list[JobRecorder], names: list[str], overlap_probability: float
    ) -> None:
        self._targets = targets
        self._cluster = targets.cluster
        self._random = targets.random
        self._recorders = recorders
        self._names = [name for name in names if self._cluster.network or not FAULTS[name].needs_namespaces]
        self._overlap_probability = overlap_probability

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
        except TimeoutError as error:
            progress = [recorder.latest_progress for recorder in self._recorders]
            self._cluster.writer.write_record("incident", message=f"{error}: {progress}")
            for recorder in self._recorders:
                recorder.cancel_request.set()

    def _run_round(self, name: str) -> None:
        candidates = [other for other in self._names if FAULTS[other].can_overlap]
        has_second_fault = candidates and self._random.random() < self._overlap_probability
        is_nested = self._random.random() < 0.5 and not FAULTS[name].lasts_until_recovery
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
        fault = FAULTS[name]
        duration = self._random.uniform(*fault.durations)
        delay = self._random.uniform(0, duration)
        start_time = time.time()
        with contextlib.contextmanager(fault.inject)(self._targets) as nodes:
            names = " ".join(node.name for node in nodes)
            print(
                f"{time.strftime('%H:%M:%S')} {start_time:.3f} {name} {duration:.1f} s: {names}", flush=True
            )
            time.sleep(delay)
            yield
            time.sleep(duration - delay)
            if fault.lasts_until_recovery:
                self._wait_for_saved_steps()
        self._cluster.writer.write_record(
            "fault",
            kind=name,
            machines=sorted({node.machine for node in nodes}),
            start_time=start_time,
            end_time=time.time(),
            damages_disk=fault.damages_disk,
            frozen_workers=[node.name for node in nodes if fault.freezes_disk],
        )

    def _wait_for_recovery(self) -> None:
        self._cluster.start_nodes(self._cluster.nodes)
        self._wait_for_saved_steps()

    def _wait_for_saved_steps(self) -> None:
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
            if not self._end_blocking_exclusions(list_delayed_recorders()):
                raise
            wait_for_jobs()

    def _end_blocking_exclusions(self, delayed_recorders: list[JobRecorder]) -> bool:
        """Acts only if a job is queued behind a recovered one because workers are in their backoff."""
        progress = delayed_recorders[0].latest_progress
        if len(delayed_recorders) == len(self._recorders) or progress.get("state") != "queued":
            return False
        workers = self._cluster.client.retry_request("GET", "/v1/workers").body["workers"]
        machines = [worker["machine"] for worker in workers if worker["state"] == "excluded"]
        missing_count = progress["requested_workers"] - sum(worker["state"] == "idle" for worker in workers)
        if not 0 < missing_count <= len(machines):
            return False
        for machine in machines:
            print(f"{time.strftime('%H:%M:%S')} ending the exclusions of {machine}", flush=True)
            self._cluster.client.retry_request("DELETE", f"/v1/machines/{machine}/drain")
        return True
