"""Times a training step of each model against PyTorch Geometric, alternately and on the same cores.

Usage: PYTHONPATH=python/src python -m bench.models.speed GRAPH_DIRECTORY [--cores 0-3] [job flags]

GRAPH_DIRECTORY has the NumPy layout and class labels. The peer needs libjemalloc2.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from bench.models.accuracy import run_halograph
from bench.peers import ALLOCATOR_ENVIRONMENT

MODEL_FLAGS = {"sage": [], "gcn": [], "gin": ["--layer-norm=off"], "gat": ["--heads", "4"]}


def measure_peer(options: argparse.Namespace, run_directory: Path, thread_count: int) -> float:
    command = [sys.executable, "-m", "bench.models.peer_step", str(options.graph), str(run_directory)]
    command += [f"--threads={thread_count}", f"--steps={options.peer_steps}", f"--clock={options.clock}"]
    return float(subprocess.check_output(command, env=os.environ | ALLOCATOR_ENVIRONMENT))


def measure_cpu_seconds(*arguments: object) -> float:
    """Runs halograph, and returns the CPU time of all of its processes."""
    start = os.times()
    run_halograph(*arguments)
    end = os.times()
    return end.children_user + end.children_system - start.children_user - start.children_system


def measure_halograph(
    options: argparse.Namespace, dataset: Path, run_directory: Path, *flags: object
) -> float:
    command = ["train", dataset, "--workers", 1, "--evaluation-interval", options.steps, *flags]
    cpu_seconds = measure_cpu_seconds(*command, "--output", run_directory, "--steps", options.steps)
    if options.clock == "wall":
        return float(json.loads((run_directory / "summary.json").read_text())["step_seconds_median"])
    fixed_seconds = measure_cpu_seconds(*command, "--output", f"{run_directory}-one-step", "--steps", 1)
    return (cpu_seconds - fixed_seconds) / int(options.steps - 1)


def describe_seconds(seconds: list[float]) -> str:
    return f"{1e3 * statistics.median(seconds):.4g} ({1e3 * min(seconds):.4g}-{1e3 * max(seconds):.4g})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("graph", type=Path)
    parser.add_argument("--cores", default="0-0", help="the first and last core")
    parser.add_argument("--models", nargs="+", choices=MODEL_FLAGS, default=list(MODEL_FLAGS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--clock", choices=["wall", "cpu"], default="wall", help="cpu suits one core of a busy machine"
    )
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--peer-steps", type=int, default=3)
    options, job_flags = parser.parse_known_args()
    first_core, last_core = map(int, options.cores.split("-"))
    thread_count = last_core - first_core + 1
    with tempfile.TemporaryDirectory() as directory:
        dataset = Path(directory) / "dataset"
        run_halograph("prepare", options.graph, "--output", dataset)
        os.sched_setaffinity(0, range(first_core, last_core + 1))
        for model in options.models:
            flags = ["--model", model, *MODEL_FLAGS[model], "--threads", thread_count, *job_flags]
            seconds: dict[str, list[float]] = {"halograph": [], "peer": []}
            for round_index in range(options.rounds):
                run = Path(directory) / f"{model}-{round_index}"
                seconds["halograph"].append(measure_halograph(options, dataset, run, *flags))
                seconds["peer"].append(measure_peer(options, run, thread_count))
            figures = " ".join(f"{name} {describe_seconds(values)}" for name, values in seconds.items())
            print(f"{options.graph.name} threads={thread_count} {model} ms: {figures}", flush=True)


if __name__ == "__main__":
    main()
