"""Prints where a job's time went, from the workers' logs of the build that journal/time-breakdown.md names.

Usage: python -m bench.phase_times JOB_ID WORKER_LOG...

A round is the time between two points at which all workers meet, such as two all-reduces. Each worker times
it with its own clock, so the machines' clocks need not agree. The job must have run in one generation.
"""

from __future__ import annotations

import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

TICK_SECONDS = 0.01
WALL, THREAD_CPU, PROCESS_CPU, IDLE, IOWAIT, STEAL = range(6)
Counters = NDArray[np.float64]


@dataclass(frozen=True)
class Event:
    name: str
    step: int
    counters: Counters


def read_events(log_path: Path, job_id: str) -> list[Event]:
    events = []
    is_selected = False
    for line in log_path.read_text().splitlines():
        if "starting generation" in line:
            is_selected = job_id in line
        elif is_selected and " trace " in line:
            name, step, *values = line.split(" trace ")[1].split()
            counters = np.array(values, dtype=float)
            counters[IDLE:] *= TICK_SECONDS
            events.append(Event(name, int(step), counters))
    return events


def collect_rounds(workers: list[list[Event]]) -> dict[str, list[Counters]]:
    """Returns the changes of the counters in each round of each phase, with one row per worker."""
    threads = [[event for event in events if event.name != "receipt"] for events in workers]
    changes = np.diff([[event.counters for event in events] for events in threads], axis=1)
    rounds = defaultdict(list)
    pending = np.zeros_like(changes[:, 0])
    for index, event in enumerate(threads[0][1:]):
        pending = pending + changes[:, index]
        # No worker waits for another at these events.
        if event.name not in ("update", "snapshot", "setup"):
            rounds[event.name].append(pending)
            pending = np.zeros_like(pending)
    return rounds


def extract_all_reduces(rounds: dict[str, list[Counters]], workers: list[list[Event]]) -> dict[str, Counters]:
    """Returns the all-reduce's duration for the last worker to enter it, by the kind of pass."""
    kinds = [event.name for event in workers[0] if event.name.endswith("_pass")]
    durations = np.array([changes[:, WALL].min() for changes in rounds.pop("all_reduce")])
    return {kind: durations[np.array(kinds) == kind] for kind in set(kinds)}


def split_time(changes: Counters, end_seconds: float) -> Counters:
    """Divides the mean worker's time until `end_seconds`. A later worker's shares are taken as uniform."""
    scaled = changes * np.minimum(1, end_seconds / changes[:, WALL])[:, None]
    wall, thread_cpu, process_cpu, idle, iowait, steal = scaled.mean(axis=0)
    other_cpu = wall - process_cpu - idle - iowait - steal
    return np.array(
        [thread_cpu, process_cpu - thread_cpu, other_cpu, iowait, steal, idle, end_seconds - wall]
    )


def print_phase(name: str, phase_rounds: list[Counters]) -> None:
    quantiles = np.array([np.quantile(changes[:, WALL], [0.5, 0.9, 1]) for changes in phase_rounds])
    times = sum(split_time(changes, end) for changes, end in zip(phase_rounds, quantiles[:, 1], strict=True))
    labels = ("computing", "other threads", "other processes", "disk", "steal", "idle", "finished")
    shares = np.asarray(times) / quantiles[:, 1].sum()
    print(f"{name}, {len(phase_rounds)} rounds: 50%, 90% and last at {quantiles.sum(axis=0).round(1)} s")
    print("  to 90%:", ", ".join(f"{label} {share:.1%}" for label, share in zip(labels, shares, strict=True)))
    last_indices = [int(changes[:, WALL].argmax()) for changes in phase_rounds]
    excess = sum(
        split_time(changes[[index]], changes[index, WALL]) - split_time(changes, changes[index, WALL])
        for changes, index in zip(phase_rounds, last_indices, strict=True)
    )
    excess_by_label = zip(labels[:-1], np.asarray(excess)[:-1], strict=True)
    print("  last minus mean:", ", ".join(f"{label} {seconds:.1f} s" for label, seconds in excess_by_label))
    counts = Counter(last_indices)
    print(f"  {len(counts)} workers were last; (index, rounds): {counts.most_common(3)}")
    cpu_seconds = np.sum(phase_rounds, axis=0)[:, THREAD_CPU]
    print(
        f"  CPU seconds of the fastest, median and slowest: {np.quantile(cpu_seconds, [0, 0.5, 1]).round(1)}"
    )


def print_checkpoints(workers: list[list[Event]]) -> None:
    delays: dict[int, list[float]] = defaultdict(list)
    for events in workers:
        start_times = {e.step: e.counters[WALL] for e in events if e.name in ("snapshot", "results")}
        for event in events:
            if event.name == "receipt" and event.step in start_times:
                delays[event.step].append(event.counters[WALL] - start_times.pop(event.step))
    for step, seconds in sorted(delays.items()):
        quantiles = np.quantile(seconds, [0.5, 0.9, 1]).round(2)
        print(f"receipts of step {step}: 50%, 90% and last after {quantiles} s")


def main() -> None:
    job_id, *log_paths = sys.argv[1:]
    workers = [read_events(Path(path), job_id) for path in log_paths]
    rounds = collect_rounds(workers)
    all_reduces = extract_all_reduces(rounds, workers)
    for name, phase_rounds in rounds.items():
        print_phase(name, phase_rounds)
    for kind, durations in sorted(all_reduces.items()):
        print(f"all-reduce after the last {kind}: {durations.sum():.1f} s")
    print_checkpoints(workers)


if __name__ == "__main__":
    main()
